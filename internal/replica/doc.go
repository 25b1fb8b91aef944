// Package replica runs one replica of a cell: it drives the Raft library, and
// connects it to a log, a store, a state machine and a network. It does not
// interpret the data that it replicates.
//
// # Writes
//
// The log carries effects. The leader evaluates each Command once, in log
// order, against the store plus its own unapplied entries, and replicates the
// resulting key-value batch. It evaluates only after it has applied an entry of
// its own term. Followers apply batches without reading. Effects can name table
// files, which each member fetches before it appends the entry.
//
// # Reads
//
// Any replica reads its store, and then has ConfirmRead exchange a round with a
// majority. The answers give a barrier: an entry at or after every write that anyone
// could have observed when the read began. The read is valid unless an entry between
// its view and the barrier affects it. Only then does it wait for a commit.
//
// A leader applies a write before it acknowledges it or tells followers of the commit.
// Its own store is therefore the barrier, unless a newer leader exists, and its reads
// wait for no write. A client can exclude a newer leader itself, by the TermState of a
// majority. No clock is involved.
//
// # Parts
//
// Replica holds the parts and routes events to them, in messages.go and events.go.
// The struct of a part lists its dependencies and then its own state. wiring.go
// connects the parts; none refers to the Replica.
//
//	executor           the mutex, tasks, goroutines and failures
//	localState         ID, descriptor, TermState, ticks and counters
//	outbox             peer addresses
//	raftNode           the Raft library and its mirrored state
//	logView            the library's Storage, without I/O
//	readQuorum         rounds with the other members, and their barriers
//
//	role               the beginning and end of a leadership
//	leadership         one term's proposalQueue and peerSet
//	follower           answers to the rounds of other members
//	readQueue          the callers of ConfirmRead and AwaitBarrier
//	speedMonitor       the delay that this replica adds to a call
//	roundTripMonitor   the round trip that extends the timeouts on a slow network
//	election           campaigns and votes
//	transferrer        leadership transfers
//	transferPolicy     the rule by which a faulty leader leaves
//	leaderReports      followers' reports of an unreachable leader
//
//	logWriter          appends and syncs, mostly in commits of the node's journal
//	logTruncator       retention of entries
//	entryPartSender    large entries to other members, in parts
//	entryAssembler     the parts of a large entry from the leader
//	catchUpReader      old entries for lagging members
//	historyChecker     detection of replicas that have lost synced entries
//	markReporter       the synced entries of each voter, for witnesses
//	tableReplicator    the files of ingested tables
//	snapshotSender     outgoing snapshots
//	snapshotReceiver   incoming snapshots
//	scrubber           digests and verification of files
//
//	descriptorChanger  one change of the descriptor at a time
//	reconciler         the steps of a replacement, by the rules of package membership
//
//	proposer           from commands to log entries
//	applyQueue         committed entries that wait
//	applier            from committed entries to the store
//	machineTerm        the leader-only state of the StateMachine
//	machineWorker      the order of applies and evaluations
//
// # Concurrency
//
// There is no Raft goroutine. One mutex, under which no I/O happens, guards all
// parts, and the goroutine that has an event processes it: see executor.runEvent.
// The logWriter, the logTruncator, the machineWorker and the Ticker run as tasks of the node's
// scheduling.Loop, so a replica at rest has no goroutine. Transfers of files, scrubs,
// catch-up reads and membership changes each get a goroutine while they last.
//
// In a part that also runs without the mutex, the suffix Locked marks the methods
// that need it. The methods of the other parts all need it, unless they say otherwise.
//
// # Failures
//
// An I/O error, a violated invariant or a panic stops this replica and no other.
// Done and Err report it.
//
// # Departures from the Raft library's contract
//
// Check each of these when upgrading go.etcd.io/raft. The tests that cover it follow each.
//
// Storage:
//
//   - A leader applies its committed entries before its own sync, and so before the
//     library releases them (applyQueue.addUnsyncedCommits). Start therefore resets a log
//     that ends before the store, and derives the HardState from both (alignLogWithStore).
//     TestLeaderRestartsWithStoreAheadOfItsLog.
//   - A HardState in which only the commit index has changed is acknowledged without
//     being written (logWriter.queueWriteLocked).
//     TestWriteTakesFourMessagesAndOneSyncPerReplica, TestAcknowledgedWritesSurvivePowerLoss.
//   - Storage.Entries must return at least one entry, but logView.Entries returns none
//     if they are not cached. Once they are read, a synthetic heartbeat response makes
//     the library ask again (catchUpReader.startReadLocked).
//     TestLogIsRetainedForLaggingFollower.
//   - Storage.FirstIndex skips entries whose tables are gone
//     (catchUpReader.hideReleasedEntriesLocked).
//     TestLeaderSendsSnapshotForAnEntryWhoseTableIsGone.
//   - Storage.Snapshot returns a placeholder, and the library's MsgSnap is never sent. The
//     recipient builds one for a checkpoint at a later index (snapshotReceiver.installSnapshot).
//     TestSnapshotIsRetriedAndCatchesUpWithConcurrentWrites.
//   - A snapshot and its HardState are persisted in two steps, and Start resets the log
//     (snapshotReceiver.persistSnapshot).
//     TestPowerLossAtEachOperationOfSnapshotInstallation, with the build tag "long".
//
// Replication:
//
//   - An append that only announces a commit is dropped (Replica.isCommitNoticeLocked).
//     TestWriteTakesFourMessagesAndOneSyncPerReplica.
//   - The commit index of an append or heartbeat is lowered to the leader's applied
//     index (Replica.annotateLeaderMessageLocked).
//     TestFollowerWaitsForTheEntryThatItsLeaderIsApplying.
//   - A heartbeat's Index and LogTerm, which the library leaves unused, hold the last entry
//     that no member needs and the term of the committed entry (Replica.annotateLeaderMessageLocked).
//     TestHeartbeatDescribesTheCommittedAndTheReplicatedEntry.
//   - A received append is cut before the first entry whose table is missing
//     (tableReplicator.admitEntriesLocked).
//     TestEntryCommitsOnlyOnceAMajorityHasItsTable.
//   - The append of a large entry is sent in parts, and later appends to that member wait for them
//     (entryPartSender.interceptAppend).
//     TestLargeEntryOnSlowLinksCausesNoElection, TestTransferOfALargeEntrySurvivesMessageFaults.
//   - After a system entry, the local message MsgBeat is stepped as if the log writer had
//     sent it (raftNode.broadcastHeartbeat).
//     TestFollowersApplyASystemEntryBeforeTheNextTick.
//   - Reads do not use the library's ReadIndex, but rounds of their own (readQuorum).
//     TestReplayedResponsesDoNotConfirmReadOfDeposedLeader, TestReadNeedsAnAnswerOfItsOwnRoundAndTerm.
//   - A follower steps its leader's applied index as a synthetic empty append
//     (readQueue.learnCommit).
//     TestBlockedReadCommitsItsEntryBeforeTheNextTick.
//
// Elections:
//
//   - Only a leader calls Tick. The others call ForgetLeader and Campaign by timeouts of
//     their own (election).
//     TestVotersLeadInDescriptorOrderWithOneElectionEach, TestPartialPartitionsKeepLeader.
//   - On a slow network, a leader replaces most calls of Tick by MsgBeat, which lengthens the quorum check
//     (Replica.sendHeartbeatLocked).
//     TestFailoverWithLongRoundTripsTakesOneElection.
//   - A pre-candidate that has granted one to a lower ID withholds pre-votes from the library (election.isDeferring).
//     TestCrossingPreVotesDoNotSplitTheVote.
//   - A candidate sends the pre-votes of its next campaign itself, and calls Campaign at the first response
//     (election.requestPreVotes). A voter withholds pre-votes while votes are being synced (election.awaitsVoteSyncs).
//     TestElectionOnSlowDisksTakesOneTerm, TestLateVoterDoesNotEndAnElectionOnSlowDisks.
//   - An empty replica withholds vote requests from the library (election.receiveVoteRequest).
//     TestWipedReplicaDoesNotVote.
//   - A refused pre-vote carries the voter's applied entry. The candidate commits it
//     through a synthetic heartbeat from that voter (election.learnCommitFromVoter).
//     TestElectionSucceedsWhenOnlyDemotedMemberKnowsLastCommit, TestRefusedPreVoteCommitsOnlyTheSameEntry.
//   - MsgTimeoutNow is stepped again after each apply (election.followTransferOrder).
//     TestTransferSucceedsWhileSuccessorAppliesSystemEntry.
//   - A leader sends MsgTimeoutNow before its successor has acknowledged all entries
//     (transferrer.orderEarlyCampaignLocked).
//     TestLeaderWithRoundTripsAboveTheTransferTimeoutLeaves.
//   - A synthetic MsgForgetLeader raises the term without an election (raftNode.adoptTerm).
//     TestAdoptedTermDeposesTheLeaderAndIsDurable, TestLeaderThatHasForgottenEntriesOfItsTermIsDeposed.
//
// Membership:
//
//   - Every system entry is an empty ConfChangeV2, which to the library means leaving a joint
//     configuration. ApplyConfChange gets the difference between two descriptors instead, in
//     any number of calls (descriptorChanger.applyDescriptorLocked).
//     TestReplacementResumesAfterFailureAtEachStep.
//   - The library's validation of configuration changes is off. A semaphore allows one
//     change at a time (descriptorChanger.commitEdit).
//     TestOnlyOneOfTwoConcurrentPermitsIsGranted, TestOneReplacementAtATime.
//   - A removed member gets a last append that the library has not produced
//     (descriptorChanger.notifyRemovedMembersLocked).
//     TestReplaceMember.
package replica
