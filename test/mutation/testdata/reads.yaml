# Reads on the leader and on followers.

LeaderSkipsConfirmation:
  package: internal/cell
  original: 'l.getReplica().ConfirmRead(replica.ReadStart{LeaderTerm: term.Term}, unconfirmed.completeList)'
  replacement: 'unconfirmed.completeList(nil, nil)'
  verify: --faults=depose
  violation: linearizability

FollowerSkipsConfirmation:
  package: internal/cell
  original: 'batch.running.ConfirmRead(start, batch.handleBarrier)'
  replacement: '_ = start; batch.handleBarrier(nil, nil)'
  tests: TestFollowerReadIncludesEveryAcknowledgedWrite

FollowerIgnoresBarrier:
  package: internal/cell
  original: 'if changesOwnership || barrier.Affects(call.dependencies) {'
  replacement: 'if changesOwnership {'
  tests: TestFollowerReadIncludesEveryAcknowledgedWrite

EarlierExchangeConfirmsRead:
  package: internal/cell
  original: 'c.exchanges.lastStarted.Load() + 1'
  replacement: 'c.exchanges.lastStarted.Load()'
  tests: TestExchangeConfirmsExactlyTheReadsThatArrivedBeforeIt

UnappliedExchangeConfirmsRead:
  package: internal/cell
  original: 'r.unconfirmed = affected'
  replacement: 'r.unconfirmed = affected; r.cell.exchanges.recordApplied(r.exchange)'
  tests: TestFollowerDoesNotReadASpanWhoseHandoffIsPending

FailedExchangeConfirmsRead:
  package: internal/cell
  original: 'failCalls(r.unconfirmed, ConvertError(err))'
  replacement: 'r.cell.exchanges.recordApplied(r.exchange); failCalls(r.unconfirmed, ConvertError(err))'
  tests: TestExchangeConfirmsExactlyTheReadsThatArrivedBeforeIt

ArrivalSurvivesItsReplica:
  package: internal/cell
  original: 'call.arrival.exchanges != &c.exchanges'
  replacement: 'call.arrival.exchanges == nil'
  tests: TestArrivalAtAnotherReplicaConfirmsNoRead

FollowerIgnoresPendingHandoff:
  package: internal/cell
  original: 'barrier.Affects(ownershipDependencies)'
  replacement: 'false'
  tests: TestFollowerDoesNotReadASpanWhoseHandoffIsPending

AbsentKeyIgnoresPendingMarker:
  package: internal/cell/index
  original: 'reads.AddKey(encodeHistoryKey(b.routingKey, key, latestMarkerSlot))'
  replacement: '_ = reads'
  tests: TestGetOfAbsentKeyDependsOnlyOnThatKeyAndTheBucketHeader

ListingIgnoresTheKeyAfterItsPage:
  package: internal/base/kv
  original: scanned.End = i.set.copySuccessor(i.Key())
  replacement: scanned.End = slices.Clone(i.Key())
  test_package: internal/cell/index
  tests: TestReadThatAMutationChangesIsAffectedByIt

AbsentKeyIgnoresPendingBucketDeletion:
  package: internal/base/kv
  original: ' || !bytes.HasPrefix(write.Value, read.valuePrefix)'
  replacement: ' || bytes.Equal(write.Key, nil)'
  tests: TestWriteSet_AffectsANarrowedReadUnlessEveryValueKeepsThePrefix

ConfirmationIgnoresTerm:
  package: internal/replica
  original: 'read.LeaderTerm != 0 && !q.role.servesInTermLocked(read.LeaderTerm)'
  replacement: 'read.LeaderTerm != 0 && q.role.leading == nil'
  tests: TestReadOfEarlierTermIsNotConfirmed

ReadJoinsRoundInFlight:
  package: internal/replica
  original: 'return q.requestedRound'
  replacement: 'return q.confirmedRound + 1'
  tests: TestReadNeedsAnAnswerOfItsOwnRoundAndTerm

TwoOfFiveConfirmRead:
  package: internal/replica
  original: 'count <= len(voters)/2'
  replacement: 'count <= min(len(voters)/2, 1)'
  tests: TestReadNeedsMajorityOfFive

JointConfigurationNeedsOneHalf:
  package: internal/replica
  original: 'for _, voters := range q.voters {'
  replacement: 'for _, voters := range q.voters[:1] {'
  tests: TestReadQuorum_NeedsBothHalvesOfAJointConfiguration

LearnerCountsItself:
  package: internal/replica
  original: '_, isVoter := voters[q.local.id]; isVoter && includesSelf'
  replacement: 'includesSelf'
  tests: TestReadQuorum_NeedsBothHalvesOfAJointConfiguration

LaterTermAnswersLeader:
  package: internal/replica
  original: 'isFromLeader && check.Term < own.term'
  replacement: 'isFromLeader && false'
  tests: TestVoterOfALaterTermAnswersNoLeader

AnswerOfLaterTermConfirmsLeader:
  package: internal/replica
  original: '&& r.answer.term <= leader.term'
  replacement: ''
  tests: TestDeposedLeaderGivesNoBarrier

OwnLaterTermConfirmsLeader:
  package: internal/replica
  original: 'own.term <= leader.term'
  replacement: 'true'
  tests: TestVoterOfALaterTermRejectsTheBarrierOfAnEarlierLeader

LeaderBarrierIsAppliedIndex:
  package: internal/replica
  original: 'logPosition{lead.term, q.committed.lastQueuedIndex}'
  replacement: 'logPosition{lead.term, q.log.appliedIndex}'
  tests: TestFollowerWaitsForTheEntryThatItsLeaderIsApplying

AnswerCommitsUnappliedEntry:
  package: internal/replica
  original: 'answer.appliedIndex = q.log.appliedIndex'
  replacement: 'answer.appliedIndex = answer.position.index'
  tests: TestFollowerWaitsForTheEntryThatItsLeaderIsApplying

NewLeaderGivesBarrierEarly:
  package: internal/replica
  original: 'case lead != nil && lead.serving:'
  replacement: 'case lead != nil:'
  tests: TestNoReadSucceedsBeforeTheLeaderHasCommittedInItsTerm

BarrierIgnoresLogsOfOthers:
  package: internal/replica
  original: 'barrier = voter.answer.position'
  replacement: '_ = voter'
  tests: TestFollowerThatLacksAnEntryOfTheMajorityDoesNotRead

ReadIgnoresMissingEntries:
  package: internal/replica
  original: 'case q.log.getLastPosition().isBefore(read.barrier):'
  replacement: 'case false:'
  tests: TestFollowerThatLacksAnEntryOfTheMajorityDoesNotRead

RestartedLogCounts:
  package: internal/replica
  original: 'case q.follower.isLogVerified(q.log.getLastPosition()):'
  replacement: 'default:'
  tests: TestLogOfARestartedReplicaCountsOnlyAfterALeaderHasAnswered

RevertedLogCounts:
  package: internal/replica
  original: '&& !logEnd.isBefore(f.requiredLogEnd)'
  replacement: ''
  tests: TestLogThatLacksAnAcknowledgedEntryConfirmsNoRead

LogNeedsOnlyCommittedEntries:
  package: internal/replica
  original: 'answer.lastSentIndex = q.writer.lastQueuedIndex'
  replacement: 'answer.lastSentIndex = answer.position.index'
  tests: TestLogThatLacksAnAcknowledgedEntryConfirmsNoRead

DeposedLeaderVerifiesLog:
  package: internal/replica
  original: '&& answer.term >= f.raft.term()'
  replacement: ''
  tests: TestLeaderOfAnEarlierTermVerifiesNoLog

ReadOutlivesMembership:
  package: internal/replica
  original: 'case read.descriptor != q.local.descriptor.Load():'
  replacement: 'case false:'
  tests: TestPendingSystemEntryAffectsEveryRead

FollowerReadsBeforeApplying:
  package: internal/replica
  original: 'read.barrier.index <= q.log.appliedIndex'
  replacement: 'true'
  tests: TestCounterIsLinearizableUnderRandomFaults

RestartReusesRounds:
  package: internal/replica
  original: 'firstRound := rand.Uint64() >> 16'
  replacement: 'firstRound := rand.Uint64() & 0'
  tests: TestAnswerFromBeforeARestartIsIgnored

ScanOmitsItsEnd:
  package: internal/base/kv
  original: 'scanned := Range{Start: i.start, End: i.end}'
  replacement: 'scanned := Range{Start: i.start, End: i.start}'
  tests: TestWriteSet_AffectsOnlyTheKeysThatAReadDependsOn

RangeDeletionAffectsNoRead:
  package: internal/base/kv
  original: 'set.ranges = append(set.ranges, Range{Start: operation.Key, End: operation.End})'
  replacement: ''
  tests: TestWriteSet_AffectsOnlyTheKeysThatAReadDependsOn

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

LaterRoundGetsAnEarlierBarrier:
  package: internal/replica
  original: logPosition{response.LogTerm, response.Index}
  replacement: cmp.Or(sender.answer.position, logPosition{response.LogTerm, response.Index})
  tests: TestLaterRoundDoesNotGetTheBarrierOfAnEarlierOne

LeaderReadsASpanThatItHasDeleted:
  package: internal/cell
  original: 'if current := l.applied.Load(); current != state {'
  replacement: 'if current := l.applied.Load(); false {'
  tests: TestReadIsRedirectedIfItsSpanIsDeletedBeforeItOpensItsView
