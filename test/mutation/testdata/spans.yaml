MoveTakesPartOfAPartition:
  package: internal/cell/ownership
  original: 'bound.IsInsideBucket() && record != nil && record.Span.Start() != bound'
  replacement: 'bound.IsInsideBucket() && record != nil && false'
  tests: TestMoveOfPartOfAPartitionIsRefused

BoundaryChangesDuringAMove:
  package: internal/cell/ownership
  original: 'if move.Span.Overlaps(span) { return newRefusal("%v must end first", move)'
  replacement: 'if false { return newRefusal("%v must end first", move)'
  tests: TestBoundariesDoNotChangeDuringAMove

RecoveryJoinsEqualPartitions:
  package: internal/cell/ownership
  original: 'func(f *fragment) { f.partition = span }'
  replacement: 'func(*fragment) {}'
  tests: TestRecoveryKeepsTheBoundariesOfTheSurvivor

MergeLowersAnEpoch:
  package: internal/cell/ownership
  original: 'Epoch: max(a.Epoch, b.Epoch)'
  replacement: 'Epoch: min(a.Epoch, b.Epoch)'
  tests: TestMergeOpensNoDeadlineAndShortensNoDelay

MergeTurnsSpanTimeBack:
  package: internal/cell/ownership
  original: 'TimeOffset: max(a.TimeOffset, b.TimeOffset)'
  replacement: 'TimeOffset: a.TimeOffset'
  tests: TestMergeOpensNoDeadlineAndShortensNoDelay

MergeShortensAGracePeriod:
  package: internal/cell/ownership
  original: 'min(a.GetElapsedTimeOffset(), b.GetElapsedTimeOffset())'
  replacement: 'max(a.GetElapsedTimeOffset(), b.GetElapsedTimeOffset())'
  tests: TestMergeOpensNoDeadlineAndShortensNoDelay

FirstPartitionServesEveryKey:
  package: internal/cell
  original: 'if record != nil && (record.Span.EndKey == "" || record.Span.Last != call.Key) {'
  replacement: 'if record != nil {'
  test_package: internal/testing/simulation
  tests: TestSplitsAndMergesFailNoCall

RestoreHoldsOnlyTheFirstPartition:
  package: internal/cell/index
  original: 'b.writer.Set(restoreHoldLayout.encodePartitionKey(b.getStart()), nil)'
  replacement: ''
  test_package: internal/testing/simulation
  tests: TestInterruptedRestoreKeepsTheGarbageAndBoundariesOfEveryPartition

RestoreReadsOneEarlierPartition:
  package: internal/cell/index
  original: 'return missing, len(r.earlier) == 0 || missing.StartKey != missing.EndKey'
  replacement: 'return missing, len(r.earlier) == 0'
  test_package: internal/testing/simulation
  tests: TestBucketIsRestoredAcrossASplitAndAMerge

AscendingKeysAreSplit:
  package: internal/cell
  original: 'loadSample{sample.partition, periods[0], periods[1]}'
  replacement: 'loadSample{sample.partition, periods[0], periods[0]}'
  test_package: internal/testing/simulation
  tests: TestBusyBucketIsSplitOnlyWhereItsLoadDivides

EarlierClientGetsOnePartition:
  package: internal/cell
  original: 'case call.LacksPartitionSupport &&'
  replacement: 'case false &&'
  tests: TestClientWithoutPartitionSupportIsRefusedOnASplitBucket

RecoveredPartitionHidesItsUnfinishedRestore:
  package: internal/cell/index
  original: 'case b.exists && (isMixed || previous.lacksFinishedRestore(finished, own.getAppliedID())):'
  replacement: 'case false && isMixed:'
  test_package: internal/testing/simulation
  tests: TestPartitionThatLosesItsShareOfARestoreIsReported

IneffectiveSplitIsRepeated:
  package: internal/control
  original: 'return isKnown && callRate <= maxCallRate'
  replacement: 'return isKnown && callRate <= maxCallRate && false'
  test_package: internal/testing/simulation
  tests: TestKeysWithAnAdvancingPrefixAreNotSplitRepeatedly
