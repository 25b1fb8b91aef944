# The change feed: no change is omitted, repeated or reordered without an explicit error.

EntriesShareASpanTime:
  package: internal/cell
  original: 'if l.readClock() == e.time {'
  replacement: 'if false {'
  tests: TestCursorPassesNoLaterEntryOfTheSameInstant

RecentChangesIgnoreAMove:
  package: internal/cell
  original: 'l.changes.forgetBefore(e.time)'
  replacement: ''
  tests: TestCursorSurvivesAPowerLossAndAMove

RecentChangesIgnoreEarlierTerms:
  package: internal/cell
  original: 'l.changes.forgetBefore(logged.time)'
  replacement: ''
  tests: TestReaderOfASpanGetsTheChangesOfAnEarlierTerm

RecentChangesIgnoreAnEviction:
  package: internal/cell
  original: 'r.knownSince.Store(max(r.knownSince.Load(), int64(evicted.cellTime)))'
  replacement: ''
  tests: TestRecentChangesListNothingForATimeWhoseBucketsTheyHaveEvicted

WaitingReaderStartsAtALaterEnd:
  package: internal/cell
  original: '&& !request.StartAtEnd &&'
  replacement: '&& request != nil &&'
  tests: TestReaderThatStartsAtTheEndMissesNoChangeDuringItsCall

ChangeWakesNoReader:
  package: internal/cell
  original: 'l.changes.repeatDueCalls(cellTime)'
  replacement: ''
  tests: TestWaitingReaderIsAnsweredByTheNextChangeOfItsBuckets

ChangesHaveNoSizeLimit:
  package: internal/cell
  original: 'isDue := t.estimatedSize.Load() > maxSize ||'
  replacement: 'isDue := maxSize < 0 ||'
  tests: TestSizeLimitShortensOnlyTheLargestFeed

ChangesNeverExpire:
  package: internal/cell/index
  original: 'isDue := chunk.elapsedTime <= dueTime ||'
  replacement: 'isDue := chunk.elapsedTime <= dueTime-time.Hour ||'
  test_package: internal/cell
  tests: TestChangesExpireWithoutAReader

ReaderPassesAFloor:
  package: internal/cell/index
  original: 'hasLoss := segment.GetRequiredPosition().IsBefore(floor); hasLoss'
  replacement: 'hasLoss := false; hasLoss'
  tests: TestTrimFailsOnlyTheReadersThatAreBehindIt

CursorOfAnotherHistoryIsAccepted:
  package: internal/cell/index
  original: 'case isValid && !end.IsBefore(segment.GetRequiredPosition()):'
  replacement: 'case (isValid || true) && !end.IsBefore(segment.GetRequiredPosition()):'
  tests: TestCursorOfAnotherHistoryIsRefused

CursorOfALaterTimeIsAccepted:
  package: internal/cell/index
  original: 'case isValid && !end.IsBefore(segment.GetRequiredPosition()):'
  replacement: 'case isValid:'
  tests: TestCursorOfAnotherHistoryIsRefused

ImportBypassesTheFeed:
  package: internal/cell/index
  original: 'case causeImport: b.discardChanges()'
  replacement: 'case causeImport:'
  tests: TestImportInvalidatesEveryCursor

RestoreBypassesTheFeed:
  package: internal/cell/index
  original: 'case causeSupersession, causePromotion: //'
  replacement: 'case causeSupersession, causePromotion, causeRestore: //'
  tests: TestRestoreAppearsAsChangesAndKeepsTheFeed

FeedOfABucketWithVersionsHasNoFloor:
  package: internal/cell/index
  original: 'if b.feed.hasBeenEnabled || b.usage.countVersions() > 0 {'
  replacement: 'if b.feed.hasBeenEnabled {'
  tests: TestNoCursorPassesUnrecordedWrites

RepeatedFeedHasNoFloor:
  package: internal/cell/index
  original: 'if b.feed.hasBeenEnabled || b.usage.countVersions() > 0 {'
  replacement: 'if b.usage.countVersions() > 0 {'
  tests: TestNoCursorPassesUnrecordedWrites

RepairKeepsTheChanges:
  package: internal/cell/index
  original: 'bucket.discardRepairedChanges()'
  replacement: ''
  tests: TestRepairInvalidatesEveryCursor

PartitionIgnoresTheFeedSetting:
  package: internal/cell/index
  original: 'b.setChangeFeed(next.ChangeFeedEnabled)'
  replacement: ''
  tests: TestFeedContinuesAcrossTheDeletionOfItsBucket

MergeForgetsTheUpperFloor:
  package: internal/cell/index
  original: 'floors.ranges = append(floors.ranges, upperFloors.ranges...)'
  replacement: ''
  tests: TestMergeKeepsTheFloorOfEachSide

MergeLeavesTheUpperChanges:
  package: internal/cell/index
  original: 'upper.usage.garbage.count > 0 || upper.feed.size > 0'
  replacement: 'upper.usage.garbage.count > 0'
  tests: TestPageDoesNotEndBetweenChangesWithOnePosition

PageEndsBetweenChangesWithOnePosition:
  package: internal/cell/index
  original: 'case position != reached && r.isFull()'
  replacement: 'case r.isFull()'
  tests: TestPageDoesNotEndBetweenChangesWithOnePosition

ReaderIgnoresTheSecondStream:
  package: internal/cell/index
  original: 'if b.feed.secondSize == 0 {'
  replacement: 'if true {'
  tests: TestReaderMergesBothStreamsOfATransfer

SplitLeavesThePendingChanges:
  package: internal/cell/index
  original: 'lower.flushChanges()'
  replacement: ''
  tests: TestReaderMergesBothStreamsOfATransfer

OutdatedTrimApplies:
  package: internal/cell/index
  original: '!bytes.Equal(encodedFloors, trim.encodedFloors)'
  replacement: 'len(encodedFloors) < 0'
  tests: TestTrimFromBeforeAMergeIsOutdated

TrimIgnoresChunksThatMovedAfterItsPlan:
  package: internal/cell/index
  original: 'chunk.start.IsBefore(passedStart) ||'
  replacement: 'true || chunk.start.IsBefore(passedStart) ||'
  tests: TestTrimDuringASplitAccountsForChunksThatMoveAfterItsPlan

FormerHistorySurvivesARecovery:
  package: internal/cell/index
  original: 'return f.historyID == currentID'
  replacement: 'return true'
  tests: TestCursorSurvivesMergesOfHistoriesButNoRecovery

UnreachedSegmentHasNoStartTime:
  package: internal/base/changecursor
  original: 'Segment{Span: segment.Span, StartTime: segment.Position.Time}'
  replacement: 'Segment{Span: segment.Span}'
  test_package: internal/testing/simulation
  tests: TestFirstCursorReportsTheLossOfALaterChangeInEachPartition

SpanIgnoresTheLimitOfAccounts:
  package: internal/base/changecursor
  original: 'case message.Account != "" || message.Bucket != "" || keys != nil:'
  replacement: 'case keys != nil:'
  test_package: internal/cell/index
  tests: TestInvalidReadOfChangesIsRefused

DeletedBucketHidesItsUnreadPartitions:
  package: internal/cell/index
  original: '&& len(r.changes) == 0 && isComplete &&'
  replacement: '&& len(r.changes) == 0 &&'
  tests: TestDeletedPartitionNamesTheUnreadKeys

EmptyPageOmitsALostCell:
  package: client
  original: 'if len(p.response.Changes) == 0 && p.failure != nil {'
  replacement: 'if false {'
  test_package: internal/testing/simulation
  tests: TestLostCellDelaysOnlyItsOwnChanges

VerifyMissesAnOmittedChange:
  package: internal/cell/index
  original: 'case causeSupersession, causePromotion: //'
  replacement: 'case causeSupersession, causePromotion, causeDelete: //'
  verify: --faults=move
  violation: change-feed

WaitingReadersFillTheWindowOfTheirAccount:
  package: client
  original: 'isAdded := w.counts[cell] < maxChangeWaitCount'
  replacement: 'isAdded := true'
  test_package: internal/testing/simulation
  tests: TestGreedyReadersOfAnAccountFailNoneOfItsWrites

FollowerStartsWithoutALostCell:
  package: client
  original: 'err = reader.waitForStart(ctx)'
  replacement: 'err = nil'
  test_package: internal/testing/simulation
  tests: TestCursorFromStartAtEndMissesNoLaterChangeOfALostCell

SpanCursorIsValidInEveryRegion:
  package: internal/base/changecursor
  original: 'routing.Key(body[1:]) != regionKey {'
  replacement: 'false {'
  test_package: internal/testing/simulation
  tests: TestSpanCursorOfAnotherRegionIsRejected

ImportTakesItsPositionFromTheClock:
  package: internal/cell
  original: 'Time: cellTime + partition.TimeOffset'
  replacement: 'Time: i.readClock() + partition.TimeOffset'
  test_package: test/interfaces
  tests: TestReaderOfASpanGetsAGapAfterAnImport
  uses_processes: true
