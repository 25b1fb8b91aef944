# Each mutant disables one of the departures from the Raft library's contract that internal/replica/doc.go lists.

LeaderWaitsForItsOwnSync:
  package: internal/replica
  original: r.writer.queuedSize <= maxUnsyncedSize
  replacement: 'false'
  tests: TestLeaderRestartsWithStoreAheadOfItsLog

LoadedEntriesAreNotOffered:
  package: internal/replica
  original: c.log.loaded = entries
  replacement: ''
  tests: TestLogIsRetainedForLaggingFollower

EntryWithoutTableStaysVisible:
  package: internal/replica
  original: c.log.hideEntries(index)
  replacement: ''
  tests: TestLeaderSendsSnapshotForAnEntryWhoseTableIsGone

CommitNoticeIsSent:
  package: internal/replica
  original: return peer == nil || !peer.probeAllowed
  replacement: return peer == nil
  tests: TestWriteTakesFourMessagesAndOneSyncPerReplica

HeartbeatOmitsReplicatedIndex:
  package: internal/replica
  original: message.Index = r.truncator.getReplicatedIndexLocked()
  replacement: ''
  tests: TestHeartbeatDescribesTheCommittedAndTheReplicatedEntry

HeartbeatOmitsCommitSummary:
  package: internal/replica
  original: r.history.summarizeCommit(message)
  replacement: ''
  tests: TestHeartbeatDescribesTheCommittedAndTheReplicatedEntry

SystemEntryWaitsForHeartbeat:
  package: internal/replica
  original: a.raft.broadcastHeartbeat()
  replacement: ''
  tests: TestFollowersApplyASystemEntryBeforeTheNextTick

BlockedReadCommitsNothing:
  package: internal/replica
  original: applied.index > q.raft.commitIndex()
  replacement: 'false'
  tests: TestBlockedReadCommitsItsEntryBeforeTheNextTick

RefusedPreVoteCommitsNothing:
  package: internal/replica
  original: e.learnCommitFromVoter(response)
  replacement: ''
  tests: TestElectionSucceedsWhenOnlyDemotedMemberKnowsLastCommit

TransferOrderIsNotRepeated:
  package: internal/replica
  original: a.election.followTransferOrder()
  replacement: ''
  tests: TestTransferSucceedsWhileSuccessorAppliesSystemEntry

TermIsNotAdopted:
  package: internal/replica
  original: if term > n.term() {
  replacement: if false {
  tests: TestAdoptedTermDeposesTheLeaderAndIsDurable

DescriptorChangesOverlap:
  package: internal/replica
  original: 'descriptorSlot: semaphore.NewWeighted(1)'
  replacement: 'descriptorSlot: semaphore.NewWeighted(2)'
  tests: TestOnlyOneOfTwoConcurrentPermitsIsGranted

RemovedMemberIsNotNotified:
  package: internal/replica
  original: d.notifyRemovedMembersLocked(lead, index, next)
  replacement: ''
  tests: TestReplaceMember$
