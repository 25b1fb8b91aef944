# Reads on the leader, under a lease, and on followers.

LeaderSkipsConfirmation:
  package: internal/cell
  original: l.getReplica().ConfirmRead(term.Term, unconfirmed.completeList)
  replacement: unconfirmed.completeList(nil)
  verify: --faults=depose
  violation: linearizability

ConfirmationIgnoresTerm:
  package: internal/replica
  original: lead != nil && lead.serving && lead.term == term
  replacement: lead != nil && lead.serving
  tests: TestReadOfEarlierTermIsNotConfirmed

ReadJoinsRoundInFlight:
  package: internal/replica
  original: 'round: q.sentRound + 1,'
  replacement: 'round: q.answeredRound + 1,'
  tests: TestReadNeedsAnAnswerOfItsOwnRoundAndTerm

OneAnswerConfirmsRead:
  package: internal/replica
  original: r.peers.findMajorityValue(func(p *peer) uint64 { return p.answeredRound })
  replacement: >-
    slices.MaxFunc(r.peers.otherVoters,
    func(a, b *peer) int { return cmp.Compare(a.answeredRound, b.answeredRound) }).answeredRound
  tests: TestReadNeedsMajorityOfFive

LaterTermAnswersTermCheck:
  package: internal/replica
  original: check.Term < f.raft.term()
  replacement: 'false'
  tests: TestVoterOfALaterTermAnswersNoTermCheck

ResponseOfOtherTermCounts:
  package: internal/replica
  original: '!r.leadsInTermLocked(response.Term)'
  replacement: r.leading == nil
  tests: TestReadNeedsAnAnswerOfItsOwnRoundAndTerm

ResponseCarriesRoundOfOtherTerm:
  package: internal/replica
  original: response.Term == f.readTerm && response.Term == f.raft.term()
  replacement: 'true'
  tests: TestResponseThatOutlivesItsTermConfirmsNoRound

LeaderServesBeforeEntryOfItsTerm:
  package: internal/replica
  original: lead == a.term.lead || last.GetTerm() != lead.term
  replacement: lead == a.term.lead
  tests: TestNoReadSucceedsBeforeTheLeaderHasCommittedInItsTerm

CommitIndexExceedsAppliedIndex:
  package: internal/replica
  original: message.Commit = min(message.Commit, r.log.appliedIndex)
  replacement: ''
  tests: TestFollowerWaitsForTheEntryThatItsLeaderIsApplying

FollowerSkipsReadIndex:
  package: internal/cell
  original: running.AwaitReadIndex(func(err error) {
  replacement: func(complete func(error)) { complete(nil) }(func(err error) {
  verify: --faults=kill
  violation: linearizability

FollowerIgnoresFailedReadIndex:
  package: internal/cell
  original: err == nil && call.Request.IsObjectRead()
  replacement: call.Request.IsObjectRead()
  tests: TestFollowerReadsOnlyWithTheReadIndexOfItsLeader

ReadIndexIsAppliedIndex:
  package: internal/replica
  original: request, r.committed.lastQueuedIndex
  replacement: request, r.log.appliedIndex
  tests: TestFollowerWaitsForTheEntryThatItsLeaderIsApplying

ReadIndexIsSentBeforeItIsApplied:
  package: internal/replica
  original: '&& peer.readIndexRequests[0].index <= appliedIndex'
  replacement: ''
  tests: TestFollowerWaitsForTheEntryThatItsLeaderIsApplying

FollowerReadsWithFiveVoters:
  package: internal/replica
  original: len(voters) <= 3 &&
  replacement: ''
  tests: TestFollowerOfFiveVotersDoesNotRead

LearnerReads:
  package: internal/replica
  original: '&& slices.Contains(voters, followerID)'
  replacement: '&& slices.Max(voters) > 0'
  tests: TestLeaderGivesItsReadIndexOnlyToAVoterOfItsTerm

DeposedLeaderAnswersReadIndex:
  package: internal/replica
  original: '|| lead.term != request.Term'
  replacement: ''
  tests: TestLeaderGivesItsReadIndexOnlyToAVoterOfItsTerm

NewLeaderAnswersReadIndexEarly:
  package: internal/replica
  original: '!lead.serving || lead.term != request.Term'
  replacement: lead.term != request.Term
  tests: TestNoReadSucceedsBeforeTheLeaderHasCommittedInItsTerm

FollowerReadsBeforeApplying:
  package: internal/replica
  original: '&& read.index <= appliedIndex'
  replacement: ''
  tests: TestCounterIsLinearizableUnderRandomFaults

FollowerReusesRounds:
  package: internal/replica
  original: rand.Uint64() >> 1
  replacement: rand.Uint64() & 0
  tests: TestReadIndexFromBeforeARestartIsIgnored

LeaseNeverExpires:
  package: internal/replica
  original: '&& startTime.After(earliestStart)'
  replacement: ''
  tests: TestLeaseCoversOnlyItsTermAndPeriod

LeaseCoversOtherTerm:
  package: internal/replica
  original: '&& r.TermState().Term == term'
  replacement: ''
  tests: TestLeaseCoversOnlyItsTermAndPeriod

LeaseOutlivesTransfer:
  package: internal/replica
  original: l.ended || l.hasOrderedTakeover
  replacement: l.ended
  tests: TestTransferEndsTheLeaseBeforeTheSuccessorLeads

VoteBreaksPromise:
  package: internal/replica
  original: e.lease.getRemainingPromise() > 0 && string(message.Context) != transferContext
  replacement: 'false'
  tests: TestNoTermBeginsDuringALease

PreCandidateBreaksPromise:
  package: internal/replica
  original: e.lease.getRemainingPromise() <= 0
  replacement: 'true'
  tests: TestEachGrantOfALeaseExcludesAVote

RestartForgetsPromise:
  package: internal/replica
  original: l.renewPromise()
  replacement: ''
  tests: TestNoTermBeginsDuringALease

TermCheckGrantsLeaseWithoutPromise:
  package: internal/replica
  original: f.lease.renewPromise() f.outbox
  replacement: f.outbox
  tests: TestEachGrantOfALeaseExcludesAVote

HeartbeatGrantsLeaseWithoutPromise:
  package: internal/replica
  original: message.Term >= f.raft.term()
  replacement: 'false'
  tests: TestEachGrantOfALeaseExcludesAVote

LeaseIgnoresClientClock:
  package: internal/node/callserver
  original: '&& sendTime-reading.sendTime < usableLeaseDuration'
  replacement: ''
  tests: TestClientClock_LeaseCoversAReadOnlyByBothClocks

LeaseIgnoresNodeClock:
  package: internal/node/callserver
  original: now.Sub(reading.arrivalTime) < usableLeaseDuration
  replacement: 'true'
  tests: TestClientClock_LeaseCoversAReadOnlyByBothClocks

LeaseStartsAtTheAnswer:
  package: internal/replica
  original: return l.timedSendTime
  replacement: return now
  tests: TestLeaseStartsWhenItsRoundWasSent

LaterRoundGetsAnEarlierReadIndex:
  package: internal/replica
  original: latest, peer.readIndexRequests = peer.readIndexRequests[0], peer.readIndexRequests[1:]
  replacement: |
    if latest.index == 0 { latest.index = peer.readIndexRequests[0].index }
    latest.round, peer.readIndexRequests = peer.readIndexRequests[0].round, peer.readIndexRequests[1:]
  tests: TestLaterRoundDoesNotGetTheReadIndexOfAnEarlierOne
