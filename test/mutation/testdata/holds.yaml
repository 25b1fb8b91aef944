LostWriteIgnoresTheHold:
  package: internal/cell/index
  original: '&& bucket.holdsLostWrites(scope.HistoryID) {'
  replacement: '&& false {'
  tests: TestLostWriteIsHeldUntilTheStandbyHasCaughtUpWithTheRecovery

RecoveredPartitionAdoptsNoHold:
  package: internal/cell/index
  original: 'b.adoptHolds(received.Holds)'
  replacement: 'b.adoptHolds(nil)'
  tests: TestRecoveryThatForgetsASplitKeepsTheHold

ClaimEndsAHoldAndKeepsItsGarbage:
  package: internal/cell/index
  original: '|| findStandbyHold(r.standbyHolds.decode(), next.Source) >= 0)'
  replacement: ')'
  tests: TestFormerSourceFreesNothingThatItHasHeldForItsNewSource

ChainIgnoresALostWrite:
  package: internal/cell/index
  original: 'b.holdsLostWrites(b.historyID, request.IgnoredStandbys...)'
  replacement: 'false'
  tests: TestRecoveredBucketHasHeldGarbageUntilItsStandbyHasCaughtUp

HoldIgnoresTheEndOfAChain:
  package: client/replication
  original: 'if err != nil || len(destination.Holds) == 0 {'
  replacement: 'if err != nil || destination != nil {'
  test_package: internal/testing/simulation
  tests: TestOwnerFreesNoLocationOfTheStandbyOfItsStandby

CutoverPassesNoHoldOn:
  package: client/replication
  original: 'if standby == r.nameDestination() ||'
  replacement: 'if standby != "" ||'
  test_package: internal/testing/simulation
  tests: TestCutoverPassesTheHoldOfAnotherStandbyOn

RecoveredStandbyCountsAsHeld:
  package: client/replication
  original: 'c.IsHeld && c.hasHistories(historyIDs)'
  replacement: 'c.IsHeld'
  test_package: internal/testing/simulation
  tests: TestRecoveredStandbyIsNotHeldUntilItHasCaughtUp

HoldPassesTheStoredCursor:
  package: client/replication
  original: 'r.isCheckpointStored && changes.changeCount == 0'
  replacement: 'r.isCheckpointStored && (changes.changeCount == 0 || changes.hasNewSettings)'
  test_package: internal/testing/simulation
  tests: TestRunAfterAChangeOfSettingsStoresItsCursor

RefusedRunLeavesALostHold:
  package: client/replication
  original: 'if !r.checkpoint.IsHeld { return nil }'
  replacement: 'if r.checkpoint.IsHeld { return nil }'
  test_package: internal/testing/simulation
  tests: TestRefusedRunRestoresALostHold

InterruptedFollowerMissesTheLastDeletions:
  package: client/replication
  original: 'if r.Mode == Follow && r.isOwnerDeleted(err) {'
  replacement: 'if false {'
  test_package: internal/testing/simulation
  tests: TestFollowerAppliesTheLastDeletionsAfterAnInterruption

CutoverReturnsTheSourceOfAFormerOwner:
  package: client/replication
  original: '|| deleted.DemotionCount != demoted.SourceDemotionCount'
  replacement: ''
  test_package: internal/testing/simulation
  tests: TestCutoverDoesNotReturnTheSourceIfItsDeletedDestinationWasAnOwner

LostBucketCountsAsDeleted:
  package: internal/cell/index
  original: 'r.recoveries.deletedGeneration == generation'
  replacement: 'generation < r.generation'
  tests: TestBucketThatIsDeletedAfterARecoveryStaysKnown

LatePutVersionRevivesADeletion:
  package: internal/cell/index
  original: 'if !isSuperseded && put.isDeleted(receipt) {'
  replacement: 'if false {'
  tests: TestRepeatedPutVersionRevivesNoRemovedVersion

ActiveHoldOfAChainIsIgnored:
  package: internal/cell/index
  original: 'return h.isInactive && slices.Contains('
  replacement: 'return slices.Contains('
  test_package: internal/testing/simulation
  tests: TestEarlierHoldInTheOwnerDoesNotReplaceThatOfAChain
