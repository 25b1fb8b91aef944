GarbageIgnoresTheReleaseLimit:
  package: internal/cell
  original: return max(delay, cellTime-l.Limiter.getLimit())
  replacement: return delay
  tests: TestDiscardedMajorityDeliversNoLocationOfItsSuccessor
  test_package: internal/testing/simulation

UnreferencedIgnoresTheReleaseLimit:
  package: internal/cell
  original: l.getReleaseDelay(record, loggedTime)
  replacement: l.Retention.getGarbageDelay(record, loggedTime)
  tests: TestLocationIsUnreferencedOnlyUpToTheLimit

CellAcceptsTheLimitOfAReplacedControlCell:
  package: internal/cell
  original: current.GetEffectiveControlEpoch()
  replacement: new(peerpb.ReleaseLimit).GetEffectiveControlEpoch()
  tests: TestStateThatKnowsTheRecoveredControlCellCarriesTheEarlierLimit
  test_package: internal/cell/locationcheck

NewIncarnationKeepsTheLimitOfItsSource:
  package: internal/cell
  original: effects.Delete(releaseLimitKey)
  replacement: ''
  tests: TestNewIncarnationHasNoLimit
  test_package: internal/cell/locationcheck

ClosedIncarnationGetsALimit:
  package: internal/control
  original: grant.Incarnation < max(record.MinIncarnation, record.Incarnation)
  replacement: grant.Incarnation < record.Incarnation
  tests: TestClosedIncarnationGetsNoFurtherLimit

RecordedLimitFalls:
  package: internal/control
  original: max(record.CellTime, *limit)
  replacement: '*limit'
  tests: TestClosedIncarnationGetsNoFurtherLimit

MinorityGrantsLimits:
  package: internal/control
  original: len(requesting) == 0 || r.mapQuorumErr != nil
  replacement: len(requesting) == 0
  tests: TestDiscardedMajorityDeliversNoLocationOfItsSuccessor
  test_package: internal/testing/simulation

LimitAtTheStateIsSafe:
  package: internal/cell/locationcheck
  original: '*limit >= stateTime'
  replacement: '*limit > stateTime'
  tests: TestOnlyALimitBeforeTheStateProvesItSafe

LaterIncarnationIsIgnored:
  package: internal/cell/locationcheck
  original: 'case record.Incarnation > state.Incarnation:'
  replacement: 'case false:'
  tests: TestOnlyALimitBeforeTheStateProvesItSafe

RecoveredControlCellProvesAnEarlierState:
  package: internal/cell/locationcheck
  original: committed.Limit.GetEffectiveControlEpoch() != record.ControlEpoch
  replacement: routing.FirstControlEpoch > record.ControlEpoch
  tests: TestRollbackOfTheStoreHidesNoRelease
  test_package: internal/testing/simulation

StateOfProtocolVersion4IsVerified:
  package: internal/cell/locationcheck
  original: committed.ProtocolVersion < peerpb.ProtocolV5
  replacement: committed.ProtocolVersion < peerpb.ProtocolV4
  tests: TestStateThatAnUnlimitedLeaderCanFollowIsUnverified

MovedSpanIsDatedByItsEarlierOwner:
  package: internal/cell/ownership
  original: outdated.Union(replacing).Union(moved)
  replacement: outdated.Union(replacing).Union(moved[:0])
  tests: TestUndatedCopiesOfARecovery

ResumptionWithoutAProofKeepsTheLineage:
  package: internal/cell/ownership
  original: if r.LineageResumeTime == r.ResumeTime {
  replacement: if true {
  tests: TestBucketRestoreNeedsAFlagOnlyAcrossAnUnverifiedRecovery
  test_package: internal/testing/simulation

ProofCoversASpanThatTheStateLacked:
  package: internal/cell/ownership
  original: len(routing.SpanSet{resumed.Span}.Subtract(provenSpans)) > 0
  replacement: len(provenSpans) == 0
  tests: TestEarlierCopyNeedsAProofOfEachLaterRecovery
  test_package: internal/cell/locationcheck

NewLeaderUsesTheLimitOfAnEarlierTerm:
  package: internal/cell
  original: limit != nil && r.isGranted.Load()
  replacement: limit != nil
  tests: TestGarbageIsDeliveredOnlyUpToTheLimit

UncommittedWritesIgnoreALaterLeader:
  package: internal/control/recovery
  original: state.UncommittedTerm = source.LastTerm
  replacement: state.UncommittedTerm = 0
  tests: TestUncommittedOfferOfAReleasedLocationIsUnverifiedAfterAnElection
  test_package: internal/testing/simulation

SuccessorCountsAsALostHistory:
  package: internal/cell
  original: l.Limiter.histories.recordRequest(historyID, now) + record.TimeOffset
  replacement: min(l.Limiter.histories.recordRequest(historyID, now), 0) + record.ResumeTime
  tests: TestWriteOfALostHistoryIsResolvedAfterTheGracePeriod

WallClockDecidesWhetherLostWritesAreFreed:
  package: internal/cell/backup/bucketrestore
  original: if !a.isUnfinished {
  replacement: if false {
  tests: TestNoClockRestoresALostWriteWhoseLocationIsUnreferenced
  test_package: internal/testing/simulation

BucketRestoreIgnoresTheLimitOfALostState:
  package: internal/cell/locationcheck
  original: verdict.lostLimit = limit
  replacement: verdict.lostLimit = nil
  tests: TestBucketRestoreRefusesATimeWhoseGarbageALostStateHasDelivered
  test_package: internal/testing/simulation

HandoffForgetsTheReleasedTime:
  package: internal/cell
  original: e.state.RecordRelease(move.Span, t.getReleasedTime()).HandOff(
  replacement: e.state.HandOff(
  tests: TestReleaseOfALostWriteFollowsItsSpanToANewCell
  test_package: internal/testing/simulation
