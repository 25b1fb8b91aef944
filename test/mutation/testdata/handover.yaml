CutoverRecordsNoHandover:
  package: client/replication
  original: 'return r.recordHandover(ctx, r.Source, source, r.checkpoint.SourceHistoryIDs)'
  replacement: 'return nil'
  test_package: internal/testing/simulation
  tests: TestNoRecoveryMakesAFormerSourceAnOwner

OverwriteRecordsNoHandover:
  package: client/replication
  original: 'if r.Overwrite && destination.BucketId != r.createdBucketID {'
  replacement: 'if false {'
  test_package: internal/testing/simulation
  tests: TestNoRecoveryUndoesTheDemotionAfterAForcedPromotion

LostDemotionOverwritesTheOwner:
  package: client/replication
  original: 'case source.HasLostDemotion:'
  replacement: 'case false:'
  test_package: internal/testing/simulation
  tests: TestNoRecoveryUndoesTheDemotionAfterAForcedPromotion

RecoveredSourceRepeatsItsCutover:
  package: client/replication
  original: 'case !containsAll(demoted.DemotedHistoryIDs, pair.sourceHistoryIDs):'
  replacement: 'case false:'
  test_package: internal/testing/simulation
  tests: TestLostPromotionIsRepeatedOnlyFromTheLaterOwner

HandoverSkipsTheBackupStore:
  package: internal/control/backup
  original: 'if err := o.waitForStoredMap(ctx, leadership); err != nil {'
  replacement: 'if false {'
  test_package: internal/testing/simulation
  tests: TestSourceStaysTheOwnerUntilItsHandoverIsDurable

RecoveryStoresNoHandoverEpoch:
  package: internal/cell/ownership
  original: 'record.HandoverEpoch = handoverEpoch'
  replacement: '_ = handoverEpoch'
  test_package: internal/testing/simulation
  tests: TestOwnerBesideAnUnlistedHandoverNeedsOneConfirmationPerRecovery

RecoveryMissesALateHandover:
  package: internal/control/recovery
  original: '!readHandovers(newest.Current()).EqualVT(readHandovers(r.Map))'
  replacement: 'false'
  tests: TestRecoveryFailsIfAHandoverPrecedesItsFence

CellWithoutAHandoverGetsALimit:
  package: internal/control
  original: 'if !r.hasLatestHandovers(observed) {'
  replacement: 'if false {'
  tests: TestCellWithoutTheLatestHandoverGetsNoLimit

LostDemotionAcceptsWrites:
  package: internal/cell/index
  original: 'b.checkRole(request)'
  replacement: 'b.checkStandbyWriter(request)'
  tests: TestBucketWithALostDemotionChangesAndFreesNothingUntilItHasARole

LostDemotionDeliversGarbage:
  package: internal/cell/index
  original: 'if f.bucket.hasLostDemotion(f.scope.findDemotionCheck(&f.bucket)) {'
  replacement: 'if false {'
  tests: TestBucketWithALostDemotionChangesAndFreesNothingUntilItHasARole

LostDemotionFreesARefusedOffer:
  package: internal/cell/index
  original: '|| b.isStandby() || b.hasLostDemotion(b.demotionCheck) {'
  replacement: '|| b.isStandby() {'
  tests: TestBucketWithALostDemotionChangesAndFreesNothingUntilItHasARole

LostDemotionResolvesLocations:
  package: internal/cell/index
  original: 'bucket.checkNoLostDemotion(scope.findDemotionCheck(&bucket)),'
  replacement: ''
  tests: TestBucketWithALostDemotionChangesAndFreesNothingUntilItHasARole

LostDemotionIsRestored:
  package: internal/cell/index
  original: 'restored.checkNoLostDemotion(scope.findDemotionCheck(current)),'
  replacement: ''
  tests: TestBucketWithALostDemotionChangesAndFreesNothingUntilItHasARole

RestoreReturnsToAStandby:
  package: internal/cell/index
  original: '|| earlier.isStandby() ||'
  replacement: '||'
  tests: TestRestoreReachesNoTimeAtOrBeforeAStandby

LaterBucketOwnsRecoveredVersions:
  package: internal/cell/index
  original: 'hasHadOtherOwner := hasMissedDemotion ||'
  replacement: 'hasHadOtherOwner :='
  tests: TestRecoveredVersionsOfADeletedStandbyGetNoOwner

JoinedBucketPromotesAStandby:
  package: internal/cell/index
  original: 'hasMissedDemotion || b.isStandby()'
  replacement: 'hasMissedDemotion'
  tests: TestRecoveredVersionsOfADeletedStandbyGetNoOwner

RevivedBucketLowersTheDemotionCount:
  package: internal/cell/index
  original: 'b.setDemotionCount(max(b.demotionCount, received.DemotionCount))'
  replacement: ''
  tests: TestRevivedBucketWithoutAHandoverKeepsItsDemotionCount

AdoptedDemotionKeepsReopenedUploads:
  package: internal/cell/index
  original: 'b.lastDisownedChunk, b.modified = b.lastSequence, true'
  replacement: 'b.modified = true'
  test_package: internal/testing/simulation
  tests: TestRecoveredPartitionFreesNoPartOfAReopenedUpload

LaterPartitionHidesItsLostDemotion:
  package: internal/cell/index
  original: 'if isConfirmed && b.exists && b.demotionCount < b.demotionCheck.minDemotionCount {'
  replacement: 'if false {'
  test_package: internal/testing/simulation
  tests: TestPartitionThatIsRecoveredAfterAnAbandonedHandoverCanBePromoted

ReopenedUploadFreesItsParts:
  package: internal/cell/index
  original: 'b.isSequenceDisowned(key, upload); isDisowned || err != nil {'
  replacement: 'b.isSequenceDisowned(key, upload); isDisowned && err != nil {'
  test_package: internal/testing/simulation
  tests: TestRecoveredPartitionFreesNoPartOfAReopenedUpload

ReturnedOwnerResolvesEarlierLabels:
  package: internal/cell/index
  original: 'r.promotionTime != 0 &&'
  replacement: 'false &&'
  tests: TestFormerOwnerNeverResolvesALocationAsUnreferenced

ImportPassesTheCheckpoint:
  package: internal/cell/index
  original: 'if len(stored.GetStandby().GetCheckpoint()) > 0 {'
  replacement: 'if _ = stored; false {'
  test_package: internal/testing/simulation
  tests: TestImportCannotMakeAStandbyDifferFromItsSource

RepeatedCutoverPromotesARecoveredStandby:
  package: client/replication
  original: 'destination.GetIsRoleUnconfirmed() &&'
  replacement: 'false &&'
  test_package: internal/testing/simulation
  tests: TestRepeatedCutoverPromotesNoRecoveredStandbyThatHasPassedTheBucketOn

ReturningCopyMissesTheHandovers:
  package: internal/cell/move
  original: 'if err == nil && message.Retention != nil {'
  replacement: 'if false {'
  tests: TestCopyThatReturnsAfterARecoveryRefusesTheWritesOfAHandedOverBucket
