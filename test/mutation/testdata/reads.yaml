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
  original: r.leading.peers.findMajorityValue(func(p *peer) uint64 { return p.answeredRound })
  replacement: >-
    slices.MaxFunc(r.leading.peers.otherVoters,
    func(a, b *peer) int { return cmp.Compare(a.answeredRound, b.answeredRound) }).answeredRound
  tests: TestReadNeedsMajorityOfFive

LaterTermAnswersTermCheck:
  package: internal/replica
  original: check.Term < r.hardState.GetTerm()
  replacement: 'false'
  tests: TestVoterOfALaterTermAnswersNoTermCheck

ResponseOfOtherTermCounts:
  package: internal/replica
  original: r.leading == nil || r.leading.term != response.Term
  replacement: r.leading == nil
  tests: TestReadNeedsAnAnswerOfItsOwnRoundAndTerm

ResponseCarriesRoundOfOtherTerm:
  package: internal/replica
  original: message.Term == r.following.readTerm && message.Term == r.hardState.GetTerm()
  replacement: 'true'
  tests: TestResponseThatOutlivesItsTermConfirmsNoRound

LeaderServesBeforeEntryOfItsTerm:
  package: internal/replica
  original: lead == r.machine.term || last.GetTerm() != lead.term
  replacement: lead == r.machine.term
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
  original: request.ReadRound, r.machine.lastQueuedIndex
  replacement: request.ReadRound, r.log.appliedIndex
  tests: TestFollowerWaitsForTheEntryThatItsLeaderIsApplying

ReadIndexIsSentBeforeItIsApplied:
  package: internal/replica
  original: '&& peer.readIndexRequests[0].index <= r.log.appliedIndex'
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
  original: lead == nil || lead.hasOrderedTakeover
  replacement: lead == nil
  tests: TestTransferEndsTheLeaseBeforeTheSuccessorLeads

VoteBreaksPromise:
  package: internal/replica
  original: r.lease.getRemainingPromise() > 0 && string(message.Context) != transferContext
  replacement: 'false'
  tests: TestNoTermBeginsDuringALease

PreCandidateBreaksPromise:
  package: internal/replica
  original: r.lease.getRemainingPromise() <= 0
  replacement: 'true'
  tests: TestEachGrantOfALeaseExcludesAVote

RestartForgetsPromise:
  package: internal/replica
  original: if config.Node.GrantLeases {
  replacement: if false {
  tests: TestNoTermBeginsDuringALease

TermCheckGrantsLeaseWithoutPromise:
  package: internal/replica
  original: if r.config.Node.GrantLeases { r.lease
  replacement: if false { r.lease
  tests: TestEachGrantOfALeaseExcludesAVote

HeartbeatGrantsLeaseWithoutPromise:
  package: internal/replica
  original: r.config.Node.GrantLeases && message.Term >= r.hardState.GetTerm()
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
