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

SettingsAreSpreadWithoutAQuorum:
  package: internal/control/backup
  original: spread = o.findAppliedRetention()
  replacement: spread = o.FindRetention()
  test_package: internal/testing/simulation
  tests: TestChangeReachesNoCellBeforeMostNodesHaveStoredIt

SettingsAreChangedWithoutAQuorum:
  package: internal/control/backup
  original: err != nil || o.QuorumErr == nil
  replacement: err != nil || o.Map != nil
  test_package: internal/testing/simulation
  tests: TestControlCellWithoutMostNodesStartsNoBackup

PauseSpreadsAChangeWithoutAQuorum:
  package: internal/control/backup
  original: cmp.Or(o.findAppliedRetention(), o.newInitialRetention())
  replacement: o.describeRetention()
  test_package: internal/testing/simulation
  tests: TestChangeReachesNoCellBeforeMostNodesHaveStoredIt

ResumeUndoesAnUnseenPause:
  package: internal/cell
  original: '!slices.Contains(later.seen, earlier.revision):'
  replacement: 'false:'
  tests: TestGarbageIsPausedUntilAResumeHasSeenEveryPause

RevisionPrecedesThatOfItsResume:
  package: internal/cell/backup
  original: ', cell.GetPauseRevision(previous)+1'
  replacement: ''
  tests: TestPauseOfProtocolV4PrevailsOverTheResumeOfAFasterClocksPause

DiscardedControlCellPrevails:
  package: internal/cell
  original: cmp.Compare(a.GetControlEpoch(), b.GetControlEpoch()),
  replacement: ''
  test_package: internal/cell/backup
  tests: TestLaterControlCellPrevailsOverAHigherRevision

UnretiredBackupReleasesGarbage:
  package: internal/cell
  original: ' || len(ListUnretiredURLs(settings)) > 0'
  replacement: ''
  test_package: internal/testing/simulation
  tests: TestUnretiredBackupOfProtocolV4WithholdsGarbageUntilItIsRetiredOrAbandoned
