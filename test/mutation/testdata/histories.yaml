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
  original: request.HistoryId == 0 ||
  replacement: ''
  test_package: internal/cell
  tests: TestWriteOfALostHistoryIsResolvedAfterTheGracePeriod

RecoveredSpanMovesToProtocolV4:
  package: internal/cell
  original: return record.HistoryID != 0
  replacement: return false
  tests: TestRecoveredSpanDoesNotMoveToACellWithProtocolV4
