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
