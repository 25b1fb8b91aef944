# The journal that the logs of a node share.

OpenIgnoresTheJournal:
  package: internal/storage/raftlog
  original: return slices.Clone(found.operations), nil
  replacement: return slices.Clone(found.operations[:0]), nil
  tests: TestJournal_SyncsDoNotGrowWithTheLogs

MissingStreamCountsAsEmpty:
  package: internal/storage/raftlog
  original: 'case found == nil:'
  replacement: 'case found == nil: return nil, nil; case false:'
  tests: TestJournal_DamageNeverShortensALog

StreamCompletesAnOlderLog:
  package: internal/storage/raftlog
  original: 'case found.recordNumber > link.recordNumber:'
  replacement: 'case false:'
  tests: TestJournal_DoesNotCompleteAnOldCopyOfALog

ObsoleteOperationsAreReplayed:
  package: internal/storage/raftlog
  original: 'case found.recordNumber < link.recordNumber:'
  replacement: 'case false:'
  tests: TestJournal_FailureStopsNoLog

StreamFollowsASingleLink:
  package: internal/storage/raftlog
  original: minLinkedRecordCount = 2
  replacement: minLinkedRecordCount = 1
  tests: TestJournal_LossOfTheLastRecordOfALogIsCorruption

RecordNamesAnUnsyncedStream:
  package: internal/storage/raftlog
  original: if !source.isDurable {
  replacement: if false {
  tests: TestJournal_IsNamedByNoLogBeforeItIsDurable

FailedCommitIsAcknowledged:
  package: internal/storage/raftlog
  original: writer.FinishCommit(err == nil && source.publishJournaled() == nil)
  replacement: writer.FinishCommit(source.publishJournaled() == nil)
  tests: TestJournal_FailureStopsNoLog

JournalIsTruncatedPastItsSnapshots:
  package: internal/storage/raftlog
  original: 'c.obsoleteIndex = c.lastIndex j.queueAllSnapshotsLocked()'
  replacement: 'c.obsoleteIndex = c.lastIndex'
  tests: TestJournal_StaysSmallBesideIdleStalledAndDeletedLogs

UnreadableJournalIsDiscarded:
  package: internal/storage/raftlog
  original: if errors.Is(err, kv.ErrCorruption) || errors.Is(err, os.ErrNotExist) { j.config
  replacement: if err != nil { j.config
  tests: TestJournal_IsKeptWhileItIsUnreadableAndNeeded

RebuildDiscardsANeededJournal:
  package: internal/storage/raftlog
  original: return !j.hasStreamLocked(path)
  replacement: return false
  tests: TestJournal_IsKeptWhileItIsUnreadableAndNeeded

RebuildDropsTheStreamsOfClosedLogs:
  package: internal/storage/raftlog
  original: 'if _, err := fs.Stat(path); errors.Is(err, os.ErrNotExist) { j.mu.Lock()'
  replacement: 'if _ = path; true { j.mu.Lock()'
  tests: TestJournal_KeepsTheStreamOfALogThatIsNotOpened

RebuiltJournalIsNotSynced:
  package: internal/storage/raftlog
  original: 'if err := atomicfile.SyncDirectory(fs, j.config.Directory); err != nil { return err } return j.removeVersionsExcept(fs.PathBase(log.directory))'
  replacement: return nil
  tests: TestJournal_SyncsDoNotGrowWithTheLogs

DisabledJournalIsUsed:
  package: internal/storage/raftlog
  original: '|| !j.config.IsEnabled() { return nil } link :='
  replacement: '{ return nil }; link :='
  tests: TestJournal_LeavesNoTraceWhileItIsDisabled

CopiedJournalIsTrusted:
  package: internal/node/replicahost
  original: isJournalCopy := config.Journal.IsCopy()
  replacement: isJournalCopy := false
  test_package: internal/node
  tests: TestOldCopyOfOnlyTheJournalWaitsForASilentReplica

RestartForgetsACopiedJournal:
  package: internal/node/replicahost
  original: r.writeStorageID(actual ^ 1)
  replacement: ''
  test_package: internal/node
  tests: TestOldCopyOfOnlyTheJournalWaitsForASilentReplica

ArchiveDependsOnTheJournal:
  package: internal/node/replicahost
  original: r.getDirectory().CompleteLog(r.host.config.Journal, r.logger)
  replacement: ''
  test_package: internal/node
  tests: TestArchiveOfAReplicaThatNeverReopenedNeedsNoJournal

StartLeavesAnArchiveIncomplete:
  package: internal/node/replicadir
  original: archiveErr := completeArchives(directory, logger)
  replacement: archiveErr := error(nil)
  test_package: internal/node
  tests: TestReplicaThatAnOperatorArchivesAfterACrashSurvivesTheNextStart

UnreadableArchiveLosesItsStream:
  package: internal/node/replicadir
  original: return journal.SaveTo(d.joinPath(logName))
  replacement: return nil
  test_package: internal/node
  tests: TestReplicaThatIsArchivedDuringReadErrorsStaysReadable

ArchiveWithoutACopyLosesItsStream:
  package: internal/node/replicadir
  original: journal.PinStream(d.joinPath(logName))
  replacement: ''
  test_package: internal/node
  tests: TestReplicaThatIsArchivedDuringReadErrorsStaysReadable

JournalChangesWhileAnArchiveNeedsIt:
  package: internal/node/replicadir
  original: return archiveErr == nil }
  replacement: return true }
  test_package: internal/node
  tests: TestReplicaThatIsArchivedDuringReadErrorsStaysReadable

SavedJournalOutlivesOpen:
  package: internal/storage/raftlog
  original: err := l.removeSavedJournal();
  replacement: err := error(nil);
  tests: TestJournal_SavedInALogSurvivesPowerLossAndServesOneOpen

FailedCommitCountsAsSynced:
  package: internal/replica
  original: if isSynced {
  replacement: if true {
  test_package: internal/node
  tests: TestFailingJournalsFailNoReplicaAndNoCall

UnsyncedStreamIsContinued:
  package: internal/storage/raftlog
  original: '|| !found.isDurable'
  replacement: ''
  tests: TestJournal_OpenAfterAFailedCommitPresentsADurableState

StreamOfAFailedCommitIsContinued:
  package: internal/storage/raftlog
  original: '|| !found.canReopen'
  replacement: ''
  tests: TestJournal_OpenAfterAFailedCommitPresentsADurableState

ContinuedStreamKeepsObsoleteOperations:
  package: internal/storage/raftlog
  original: found.journalLink, found.operations = link, nil
  replacement: ''
  tests: TestJournal_RestartContinuesAStreamWithoutAWriteOfItsLog
