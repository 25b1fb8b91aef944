DeadlineOfAnotherHistoryIsAccepted:
  package: internal/cell
  original: 'case m.hasForeignDeadline():'
  replacement: 'case false:'
  tests: TestExpiredWriteDoesNotCommitAfterSpanTimeHasGoneBack

HistoryIDIsNotRandom:
  package: internal/cell/ownership
  original: HistoryID(1 + rand.Uint64N(math.MaxUint64))
  replacement: HistoryID(1 + rand.Uint64N(math.MaxUint64)*0)
  test_package: internal/cell
  tests: TestTwoRecoveriesOfOneStateHaveDifferentHistories

HistoryIDIsNotStored:
  package: internal/cell/ownership
  original: uint64(record.HistoryID)
  replacement: '0'
  test_package: internal/cell
  tests: TestMoveKeepsTheHistory

OmittedHistoryIDEndsAWrite:
  package: internal/cell/index
  original: 's.HistoryID == 0 || request.HistoryId == 0 ||'
  replacement: 's.HistoryID == 0 ||'
  tests: TestOmittedHistoryIDShortensNoDeadline

RecoveredSpanMovesToProtocolV4:
  package: internal/cell
  original: 'SourceProtocolVersion: v.reader.getReplica().Descriptor().GetProtocolVersion(),'
  replacement: ''
  tests: TestRecoveredSpanDoesNotMoveToACellWithProtocolV4

UnfinishedImportReleasesAnOrphan:
  package: internal/cell/index
  original: hasIncompleteImport(view, bucket.getStart()); isHeld || err != nil
  replacement: hasIncompleteImport(view, bucket.getStart()); isHeld && err != nil
  tests: TestIncompleteImportKeepsALocationPending

DataPlaneIgnoresTheOwner:
  package: internal/testing/verify/dataplane
  original: stored.label.Owner != actual
  replacement: 'false'
  test_package: internal/testing/simulation
  tests: TestLocationOfTwoKeysIsFreedOnlyByItsOwner

DataPlaneReusesALocation:
  package: internal/testing/verify/dataplane
  original: s.extents[address].generation + 1
  replacement: '1'
  test_package: internal/testing/simulation
  tests: TestLocationThatIsOfferedAfterItsAcknowledgementFreesNoLaterBytes

GatewayIgnoresTheOwner:
  package: examples/s3gateway
  original: 'return nil, fmt.Errorf("%q: %w", location, errOtherOwner)'
  replacement: return nil, nil
  tests: TestGarbageRecordFreesOnlyABlobOfItsOwner
