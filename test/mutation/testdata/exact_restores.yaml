EachStepRestoresTheSettings:
  package: internal/cell/index
  original: (isFirstStep || !bucket.exists)
  replacement: (isFirstStep || true)
  tests: TestRestoreKeepsTheSettingsThatChangeAfterItsFirstStep

RestoreReplacesTheDocuments:
  package: internal/cell/index
  original: next.Documents, next.ObjectLock = current.Documents, current.ObjectLock
  replacement: next.ObjectLock = current.ObjectLock
  tests: TestRestoreChangesTheSettingsOfAnExistingBucketOnlyOnRequest

RestoreRevivesLifecycleRules:
  package: internal/cell/index
  original: return strings.Contains(document.Name, "lifecycle")
  replacement: return strings.Contains(document.Name, "/")
  tests: TestDeletedBucketReturnsWithoutItsLifecycleRules

RestoreForgetsALostChangeFeed:
  package: internal/cell/index
  original: b.setChangeFeed(true)
  replacement: ''
  tests: TestBucketWhoseRecordIsLostReturnsWithItsChangeFeed

LaterPartitionComparesWithItsOwnStart:
  package: internal/cell/index
  original: if isUpgraded || b.start == "" {
  replacement: if b.start == "" {
  test_package: internal/testing/simulation
  tests: TestLaterPartitionKeepsTheWritesSinceTheFirstStepAcrossAnElection

RestoreIsCheckedWithoutAReservation:
  package: internal/control/backup
  original: order.UsesReservation = true
  replacement: ''
  test_package: internal/testing/simulation
  tests: TestFailedCheckOfALaterPartitionChangesAndHoldsNothing

FinishedSplitRestoreKeepsItsHold:
  package: internal/cell/backup/bucketrestore
  original: defer a.service.releaseHolds(ctx, a.Term)
  replacement: ''
  test_package: internal/testing/simulation
  tests: TestFailedCheckOfALaterPartitionChangesAndHoldsNothing

PartitionIgnoresAFinishedRestore:
  package: internal/cell/index
  original: return p.canLackSteps && finished.id > appliedID
  replacement: return false && finished.id > appliedID
  tests: TestPartitionThatLacksStepsOfAFinishedRestoreReopensItEverywhere

RegionRestoreComparesNoPartitions:
  package: internal/control/bootstrap
  original: return r.addSplitBucketRestores()
  replacement: return nil
  test_package: internal/testing/simulation
  tests: TestRestoredRegionFinishesARestoreThatOnePartitionsBackupLacks

InheritedRestoreExcludesNothing:
  package: internal/cell/index
  original: (mayBeInherited && hasSourceBackup(
  replacement: (false && hasSourceBackup(
  test_package: internal/testing/simulation
  tests: TestRestoredRegionFinishesARestoreThatOnePartitionsBackupLacks

RestoreExcludesNoRequest:
  package: internal/cell/index
  original: err = bucket.checkMayBeginRequest(request, &scope)
  replacement: ''
  tests: TestUnfinishedRestoreExcludesTheOtherOperations

RestoreRevivesACanceledImport:
  package: internal/cell/index
  original: return p.exists || p.hasImportedRows
  replacement: return true
  tests: TestEarlierFirstPartitionDecidesWhetherImportedRowsWereVisible

PartitionAmendsNoState:
  package: internal/cell/index
  original: return b.amendState(required)
  replacement: return nil
  tests: TestRecoveredVersionsGiveVersioningToAllPartitions

RepairIgnoresTheLocksOfItsRows:
  package: internal/cell/index
  original: bucket.storeRowRequirements(repair.required)
  replacement: ''
  tests: TestVersionsThatHaveLostTheirRecordKeepTheirBucketAndLocks

MergeComparesTheDeliveriesOfBothSides:
  package: internal/cell/index
  original: b.storeMergedRanges(ranges) b.allocateSequence()
  replacement: _ = ranges; b.allocateSequence()
  tests: TestMergeKeepsTheTimesRestorableThatNoDeliveryFollows

MergeDisownsTheGarbageOfBothSides:
  package: internal/cell/index
  original: return number <= bounds.lastDisownedChunk, err
  replacement: _ = bounds; return true, err
  tests: TestMergeDropsOnlyTheDisownedGarbageOfEachSide

DeliveryAfterAMergeIsForgotten:
  package: internal/cell/index
  original: bucket.recordDeliveredChunk(delivered.key, position.chunk)
  replacement: nil
  tests: TestDeliveryAfterAMergeExcludesTheTimesBeforeItsRecord

MergeLeavesGarbageInTheFuture:
  package: internal/cell/index
  original: return min(storedTime, r.lastMerge.elapsedTime)
  replacement: return storedTime
  tests: TestMergeWithAYoungerSpanDelaysGarbageByOneGracePeriod

MergeCountsAsARecoveryOfBothSides:
  package: internal/cell/backup/bucketrestore
  original: (resumeTime != current.ResumeTime && record.ResumeTime >= resumeTime)
  replacement: (resumeTime != current.ResumeTime && false)
  test_package: internal/testing/simulation
  tests: TestMergeWithARecoveredPartitionKeepsTheLaterTimesRestorable

LostRecordCountsAsADemotion:
  package: internal/cell/index
  original: r.demotionCount > earlier.demotionCount
  replacement: r.demotionCount != earlier.demotionCount
  tests: TestPromotedBucketIsRestoredAfterTheLossOfItsRecord
