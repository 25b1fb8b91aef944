UncommittedEntriesAreShipped:
  package: internal/replica
  original: lastIndex = min(r.log.appliedIndex, r.log.lastIndex)
  replacement: lastIndex = r.log.lastIndex
  tests: TestReadEffectsOmitsUncommittedEntries

GarbageIgnoresTheRestoreWindow:
  package: internal/cell
  original: min(cellTime, progress.CellTime) - settings.RestoreWindow.AsDuration()
  replacement: min(cellTime, progress.CellTime) - settings.RestoreWindow.AsDuration()*7/8
  tests: TestOrphansAreWithheldForAsLongAsARestoreCanReferenceThem

GarbageIgnoresTheHighWaterMark:
  package: internal/cell
  original: min(windowStart, *progress.ReleasedTime)
  replacement: windowStart
  tests: TestOrphansAreWithheldForAsLongAsARestoreCanReferenceThem

LogIsNotRetainedForTheBackup:
  package: internal/replica
  original: func (r *Replica) RetainLog(firstIndex uint64) {
  replacement: func (r *Replica) RetainLog(firstIndex uint64) { firstIndex = 0
  tests: TestLeaderRetainsItsLogWhileAMemberIsTooFarBehind

MoveStopsWaitingForTheBackup:
  package: internal/cell/move
  original: if err := t.leader.Retention.WaitForOwnershipBackup(ctx); err != nil {
  replacement: if err := t.leader.Retention.WaitForOwnershipBackup(ctx); err != nil && ctx.Err() == nil {
  tests: TestRegionRestoreKeepsABucketWhoseDestinationCouldNotUploadForLong
  test_package: internal/testing/simulation
