# The memtable, its flush, and lookups in tables.

FrozenMemtableIsDroppedBeforeItsFlushEnds:
  package: internal/storage
  original: if s.unflushed.getLastFlush().isDone() { s.frozen.table.Release()
  replacement: if true { s.frozen.table.Release()
  tests: TestMemtableIsReadAndLogIsNeededUntilTheFlushEnds

RunningFlushCountsAsDurable:
  package: internal/storage
  original: return mark.before
  replacement: return flushProgress{mark.before.size, mark.after.index}
  tests: TestMemtableIsReadAndLogIsNeededUntilTheFlushEnds

MemtableHidesAnIngestedTable:
  package: internal/storage
  original: '|| s.hasUnflushedWrites(bounds)'
  replacement: ''
  tests: TestIngestedKeysReplaceUnflushedDeletions

PanicLeavesPartOfAnEntry:
  package: internal/storage
  original: err = errWriteAborted
  replacement: ''
  tests: TestPanicDuringApplyFailsTheStore

LookupIgnoresTheDeletedRangesOfATable:
  package: internal/storage
  original: '|| table.isInDeletedRange(key)'
  replacement: ''
  tests: TestViewsAreExactDuringFlushesAndCompactions

LookupBeginsWithTheOldestTable:
  package: internal/storage
  original: slices.Reverse(runs)
  replacement: ''
  tests: TestViewsAreExactDuringFlushesAndCompactions

IndexSkipsTheEntriesBeforeARestart:
  package: internal/storage
  original: 'getOffset(nextRestart - 1)'
  replacement: 'getOffset(min(nextRestart, len(restarts)/restartSize-1))'
  tests: TestLookupsFindEveryKeyOfATableWithTwoIndexLevels

SnapshotSeesLaterVersions:
  package: internal/storage/memtable
  original: for version >= end {
  replacement: for false {
  tests: TestEachSnapshotEqualsTheWritesBeforeIt

RangeDeletionHidesLaterWrites:
  package: internal/storage/memtable
  original: deleted != nil && version < deleted.end
  replacement: deleted != nil
  tests: TestEachSnapshotEqualsTheWritesBeforeIt

EarlierViewSeesACachedIngestedRow:
  package: internal/storage/rowcache
  original: p.rangeDeletions.findLastStamp(key), p.lastIngestion.Load())
  replacement: p.rangeDeletions.findLastStamp(key), p.findMinStamp(row))
  test_package: internal/storage
  tests: TestCachedRowOfAnIngestedKeyIsVisibleOnlyToLaterViews

SortIgnoresTrailingZeros:
  package: internal/storage/memtable
  original: '!hasDigits { s.sortByComparison(group)'
  replacement: '!hasDigits {'
  tests: TestSortKeysEqualsAComparisonSort

ScanIgnoresWritesWithThePrefixOfItsEnd:
  package: internal/base/kv
  original: p.low > other.low
  replacement: p.low >= other.low
  tests: TestWriteSet_AffectsExactlyTheRangesThatContainAWrite

RestartCompactsTheL0OfALargeStore:
  package: internal/storage
  original: return storeSize
  replacement: return 0
  tests: TestLargeStoreCompactsADeeperL0

OldEffectsStayUnflushed:
  package: internal/storage
  original: '|| s.memtables.isTooOld(added.Size)'
  replacement: ''
  tests: TestUnflushedEffectsAreBoundedPerStoreAndNode

EachStoreKeepsTheOldEffectsOfANode:
  package: internal/storage
  original: maxOldUnflushedSize/s.budget.storeCount.Load()
  replacement: maxOldUnflushedSize
  tests: TestActiveMemtablesStayWithinTheLimitOfTheNode

StagingLeavesTheFlushToApply:
  package: internal/replica
  original: t.store.PrepareIngestion(ctx, table)
  replacement: ''
  tests: TestStagingFlushesALargeMemtableOnlyIfItOverlapsTheTable

FollowerConfirmsATableDuringItsFlush:
  package: internal/replica
  original: 'isReserved && !slices.Contains(t.fetching, table)'
  replacement: isReserved
  tests: TestStagingFlushesALargeMemtableOnlyIfItOverlapsTheTable

FirstFillOfAKeyspaceIgnoresSkippedWrites:
  package: internal/storage/rowcache
  original: lastSkipped.Store(stamp)
  replacement: ''
  tests: TestFillIsRefusedAfterALaterWrite
