ReferencedLocationIsDelivered:
  package: internal/cell/index
  original: s.isReferenced || s.lastRelease.isAfter(record)
  replacement: s.lastRelease.isAfter(record)
  tests: TestReferencedLocationIsNeverDelivered

DeliveryIsNotStored:
  package: internal/cell/index
  original: appendInteger(r.delivered.encode(buffer),
  replacement: appendInteger(new(deliveredRange).encode(buffer),
  test_package: internal/cell
  tests: TestDeliveredLocationStaysRejectedAfterAPowerLossAndAMove

DeliveryIsNotStoredBeforeProtocolV4:
  package: internal/cell/index
  original: return r.delivered.encode(buffer)
  replacement: return buffer
  tests: TestBucketRecordOfProtocolV3KeepsItsDeliveredRange

FetchIgnoresConcurrentOffer:
  package: internal/cell/index
  original: record.isObsolete || record.isOffered
  replacement: record.isObsolete
  tests: TestFetchWithholdsALocationThatAnUncommittedWriteOffers

KeylessSearchIgnoresOffers:
  package: internal/cell/index
  original: location.isOffered.Store(true)
  replacement: ''
  tests: TestKeylessSearchSeesWritesBetweenItsCalls

HistorySearchIgnoresOffers:
  package: internal/cell/index
  original: record.isOffered = found.isOffered.Load()
  replacement: ''
  tests: TestHistorySearchSeesWritesBetweenItsCalls

HistorySearchReadsTheCurrentVersionOnce:
  package: internal/cell/index
  original: s.stage <= versionStage {
  replacement: s.stage == uploadStage {
  tests: TestHistorySearchSeesWritesBetweenItsCalls

HistorySearchOutlastsAReordering:
  package: internal/cell/index
  original: b.offers.removeSearches(b.routingKey, b.revision)
  replacement: ''
  tests: TestHistorySearchSeesANullVersionThatChangesItsSlot

HistorySearchOutlastsARestore:
  package: internal/cell/index
  original: 'changes[0].cause == causeRestore || (last.cause'
  replacement: '(last.cause'
  tests: TestHistorySearchEndsWithARestore
