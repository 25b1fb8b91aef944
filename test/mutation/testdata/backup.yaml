UncommittedEntriesAreShipped:
  package: internal/replica
  original: lastIndex = min(r.log.appliedIndex, r.log.lastIndex)
  replacement: lastIndex = r.log.lastIndex
  tests: TestReadEffectsOmitsUncommittedEntries

GarbageIgnoresTheRestoreWindow:
  package: internal/cell
  original: max(cellTime-backupTime, 0) + settings.RestoreWindow.AsDuration()
  replacement: max(cellTime-backupTime, 0) + settings.RestoreWindow.AsDuration()*7/8
  tests: TestOrphansAreWithheldForAsLongAsARestoreCanReferenceThem

LogIsNotRetainedForTheBackup:
  package: internal/replica
  original: func (r *Replica) RetainLog(firstIndex uint64) {
  replacement: func (r *Replica) RetainLog(firstIndex uint64) { firstIndex = 0
  tests: TestLeaderRetainsItsLogWhileAMemberIsTooFarBehind
