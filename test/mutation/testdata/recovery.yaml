MinorityOfRegionRecoversCell:
  package: internal/control/recovery
  original: 2*len(s.reachableNodes) <= r.Map.NodeCount()
  replacement: 'false'
  test_package: internal/node
  tests: TestRecoveryIsRefusedWhileTheMajorityIsOnlyCutOff

RecoveryIgnoresNodeThatSeesMajority:
  package: internal/control/recovery
  original: response.Objection != ""
  replacement: 'false'
  test_package: internal/node
  tests: TestRecoveryIsRefusedWhileTheMajorityIsOnlyCutOff

PausedNodeCountsAsStopped:
  package: internal/rpc/peer
  original: pool.IsStalled(ctx, node.Address, livenessTimeout)
  replacement: 'false'
  tests: TestCheckStoppedTellsAPausedProcessFromADeadOne

DisputeDeletesCopyWithoutArchive:
  package: internal/cell/move
  original: len(relinquished) > 0
  replacement: len(relinquished) < 0
  test_package: internal/node
  tests: TestSourceThatLostItsHandoffDoesNotServeTheBucket

ArchiveTakesBackMovedSpan:
  package: internal/cell/ownership
  original: a.Span == b.Span && a.Epoch == b.Epoch
  replacement: 'true'
  tests: TestRevertChangesNoOwner

OldCopyOfOneReplicaRuns:
  package: internal/node/replicahost
  original: actual.Compare(expected) < 0
  replacement: 'false'
  test_package: internal/node
  tests: TestOldCopyOfOneReplicaDoesNotElectALaggingOne

MoveEndsOnAnswerFromBeforeRecovery:
  package: internal/cell/move
  original: b.recoveryCount != recoveryCount
  replacement: 'false'
  tests: TestSourceKeepsTheCopyThatARecoveryHasSeen

GateIgnoresStartingPeer:
  package: internal/node/replicahost
  original: probed.timeout = startingPeerTimeout
  replacement: ''
  test_package: internal/node
  tests: TestCopyOfTheSameGenerationDoesNotOutvoteAReachableReplica

VoteIsNotWitnessed:
  package: internal/node/gossip
  original: 'case <-a.config.Host.Voted():'
  replacement: ''
  test_package: internal/node
  tests: TestCopyFromJustBeforeAVoteIsSuspectWhileTheNewLeaderIsUnreachable

RecoveryIgnoresFence:
  package: internal/control/recovery
  original: max(s.findNewestDescriptor().GetIncarnation(), s.fence.GetIncarnation(),
  replacement: max(s.findNewestDescriptor().GetIncarnation(),
  test_package: internal/node
  tests: TestRecoveryFromAReplicaThatMissedARecoveryGetsALaterIncarnation

FencedControlCellGivesOrders:
  package: internal/rpc/fence
  original: incarnation >= expected
  replacement: incarnation >= 1
  test_package: internal/node
  tests: TestNodeRefusesTheOrdersOfAFencedControlCellAfterARestart

ChangeNeedsNoMapQuorum:
  package: internal/control
  original: canRecoverCell || canRecoverControl
  replacement: canRecoverCell && canRecoverControl
  tests: TestMapQuorumIntersectsEveryRecovery

FencedControlCellLeads:
  package: internal/control
  original: newestEpoch > r.controlEpoch()
  replacement: 'false'
  tests: TestLeaderStopsWhenAnyNodeHasALaterControlEpoch

RecoveryTrustsFencedReplica:
  package: internal/control/recovery
  original: survivor.IsFenced = p.mayHaveSuccessor()
  replacement: ''
  test_package: internal/node
  tests: TestRecoveryFromAFencedReplicaWaitsForACellThatCanOwnItsSpans

RecoveryKeepsFencedClaims:
  package: internal/cell/ownership
  original: table.update(routing.FullSpan, (*fragment).clearClaims)
  replacement: ''
  tests: TestEachKeyHasOneOwnerAfterRecoveriesFromFencedReplicas

DisputeIgnoresThirdCells:
  package: internal/cell/ownership
  original: f.copyHolder != noCell && f.copyHolder != resolved.Peer
  replacement: 'false'
  tests: TestDisputeKeepsTheCopyOfACellThatAwaitsAThirdCell

RevocationIsNotConfirmed:
  package: internal/cell/move
  original: t.confirmDisputes(move, rivals)
  replacement: error(nil)
  tests: TestRevocationFromALostCellDoesNotEndAMove

FenceOmitsDisputes:
  package: internal/cell/ownership
  original: disputed = append(disputed, dispute.Span)
  replacement: _ = dispute
  tests: TestDisputeAwaitsAnUnreachableCellThatWasRecoveredWithItsSpan

DisputeIgnoresStoppedCopies:
  package: internal/cell/ownership
  original: slices.ContainsFunc(state.listCompleteCopies(), isNewer)
  replacement: slices.ContainsFunc([]spanCopy{}, isNewer)
  tests: TestDisputeAwaitsAStoppedCellWhoseReplicaHasANewerCopy

MapFollowsAThirdCell:
  package: internal/control
  original: claims = append(claims, state.ListOwned()...)
  replacement: claims = append(claims, state.Records...)
  tests: TestMapDoesNotFollowTheRecordOfAThirdCell

FencedIncarnationAnswers:
  package: internal/rpc/fence
  original: actual < expected
  replacement: actual < 1
  test_package: internal/cell/move
  tests: TestSourceKeepsItsCopyIfADiscardedDestinationHasActivated

FencedIncarnationCalls:
  package: internal/cell/move
  original: fence.WithSender(ctx, state.Cell, leader.Replica().Descriptor().Incarnation)
  replacement: ctx
  tests: TestDestinationIsNotActivatedByADiscardedSource

UnreachableVoterNeedsNoConfirmation:
  package: internal/control/recovery
  original: '!slices.Contains(stopped, node.Name)'
  replacement: slices.Equal(stopped, nil)
  test_package: internal/node
  tests: TestPartitionedMajorityIsDiscardedOnlyOnConfirmationAndArchivedWhenItReturns

UncommittedWritesNeedNoDecision:
  package: internal/cell
  original: inspection.UncommittedWrites = describeUncommittedWrites(keysByBucket, bucketsByKey)
  replacement: ''
  test_package: internal/node
  tests: TestOperatorDecidesOnAWriteThatASuccessorCanHaveDiscarded

EarlierReleaseRestartsCell:
  package: internal/node/replicahost
  original: protocolVersion >= peerpb.CurrentProtocol
  replacement: 'true'
  test_package: internal/node
  tests: TestNodeStartsNoIncarnationThatAnEarlierReleaseOrders

MoveStartsBeforeItsDestinationIsBackedUp:
  package: internal/control/backup
  original: stored.CellNodes(id) == nil
  replacement: id == 0
  test_package: internal/testing/simulation
  tests: TestMoveWaitsUntilAStoredMapListsItsDestination

RecoveryIgnoresItsLocations:
  package: internal/control/recovery
  original: 'CommittedWrites: p.state.committedWrites,'
  replacement: ''
  test_package: internal/testing/simulation
  tests: TestNoClockHidesThatASurvivorPrecedesReleasedGarbage

UncommittedEntryDatesSurvivor:
  package: internal/control/recovery
  original: source.State[:source.CommittedStateSize]
  replacement: source.State
  test_package: internal/node
  tests: TestRecoveryPlanDoesNotTakeItsTimeFromAnUncommittedEntry

RecoveryStartsBeforeItsLimitIsClosed:
  package: internal/control/recovery
  original: p.checkLocations(ctx, p.Summary.Incarnation)
  replacement: p.checkLocations(ctx, 0)
  tests: TestRecoveryFailsIfGarbageIsReleasedBeforeItClosesTheLimit

RecoveryKeepsOutdatedRetention:
  package: internal/control/recovery
  original: 'Retention: p.findNewestRetention(),'
  replacement: ''
  tests: TestRecoveryKeepsTheRestoreWindowOfABackupThatItsSurvivorMissed
  test_package: internal/testing/simulation

LongerLogOfAnEarlierTermReachesTheBackup:
  package: internal/control/recovery
  original: '&& c.LastTerm >= end.WriterTerm)'
  replacement: ')'
  test_package: internal/testing/simulation
  tests: TestReplicaWithALongerDiscardedLogIsOlderThanTheBackup

DiscardDropsEntriesOfTheBackup:
  package: internal/control/recovery
  original: return max(c.CommitIndex, min(c.LastIndex, end.LastIndex))
  replacement: return c.CommitIndex
  test_package: internal/testing/simulation
  tests: TestDiscardOfUncommittedWritesKeepsThoseThatTheBackupHas

RecoveryIgnoresTheMarks:
  package: internal/control/recovery
  original: p.backupEnd.FindReleaseAfter(state.Incarnation, state.CommittedWrites)
  replacement: nil
  test_package: internal/testing/simulation
  tests: TestRecoveryWithoutTheControlCellReadsTheReleasesInTheBackup

EndsAreComparedByTheirLeadersClocks:
  package: internal/cell/backup
  original: return leaderTime.Add(-e.mark.ClockOffset)
  replacement: return leaderTime
  test_package: internal/testing/simulation
  tests: TestOneWrongClockNeitherShortensNorLengthensABackup

StartBeforeItsFenceCounts:
  package: internal/cell/backup
  original: s.Time < WallTime(own.Time)
  replacement: 'false'
  test_package: internal/testing/simulation
  tests: TestRecoveryInACopyDoesNotDateASkippedIncarnation
