SegmentsLinkByIndexAlone:
  package: internal/cell/backup
  original: 'case writer == Layout1Writer: return f.last,'
  replacement: 'case true: return f.last,'
  tests: TestChainDoesNotMixTheEntriesOfTwoCopiesOfACell
GapNeedsNoAcceptance:
  package: internal/cell/backup
  original: isRefused || !loss.isLastSegment
  replacement: 'false'
  tests: TestDamagedSegmentIsANamedLoss
CloneAcceptsLaterEntriesOfItsOriginal:
  package: internal/cell/backup/upload
  original: record.LastIndex == 0 || index <= record.LastIndex
  replacement: 'true'
  tests: TestWriterHistoryRecognizesOtherCopiesOfTheCell
HighWaterMarkIsIgnored:
  package: internal/cell/backup
  original: if found.mark.IsAfter(found.LastListed.Position) {
  replacement: if false {
  tests: TestMarkShowsMissingLastSegments
MergeCrossesABranch:
  package: internal/cell/backup
  original: '!isVolumeStart[previous.next()] &&'
  replacement: ''
  tests: TestMergeKeepsEveryBranchOfTheLog
CopyOfDirectoriesClaimsTheBackup:
  package: internal/cell/backup/upload
  original: return isCopy && !t.hasFollowed(last)
  replacement: return isCopy && t.hasFollowed(last)
  tests: TestCellIsACopyOnlyIfNoKnownMemberHasKeptItsDirectory

NewLeaderFetchesNoEntryFromAMember:
  package: internal/cell/backup/upload
  original: 'err := s.copyFromMember(ctx, next, lastIndex)'
  replacement: 'err := errGap'
  tests: TestRebuiltMemberThatLeadsLeavesNoGap
  test_package: test/backup
  uses_processes: true
