SplitIgnoresWritesDuringItsCount:
  package: internal/cell/index
  original: 't.upperChange.add(change)'
  replacement: '_ = change'
  tests: TestSplitBucketMatchesModel

SplitCountsEarlierWritesTwice:
  package: internal/cell/index
  original: 's.upperBase = new(upper.subtract(&bucket.transfer.upperChange))'
  replacement: 's.upperBase = &upper'
  tests: TestSplitBucketMatchesModel

SplitLeavesTheNewestGarbageBehind:
  package: internal/cell/index
  original: 'if err := lower.applyTransferStep(step); err != nil {'
  replacement: 'if err := error(nil); err != nil {'
  tests: TestSplitBucketMatchesModel

SplitOmitsTheConfiguration:
  package: internal/cell/index
  original: 'transaction.Set(upper.encodeConfigurationKey(), configuration)'
  replacement: '_ = configuration'
  tests: TestEachRecordKindIsWrittenFromItsProtocolVersion

SplitKeepsIDsWithoutAKey:
  package: internal/cell/index
  original: 'lower.transfer, lower.firstKeyedIDChunk, lower.confirmedHistoryID = nil, 1, scope.HistoryID'
  replacement: 'lower.transfer, lower.confirmedHistoryID = nil, scope.HistoryID'
  tests: TestSplitWaitsForTheAcknowledgementOfAnIDWithoutAKey

SplitIgnoresDeliveredIDsWithoutAKey:
  package: internal/cell/index
  original: 'case hasKeylessGarbage || hasKeylessIDs:'
  replacement: 'case hasKeylessGarbage || (hasKeylessIDs && false):'
  tests: TestSplitWaitsForTheAcknowledgementOfAnIDWithoutAKey

SplitPrecedesTheMigration:
  package: internal/cell/index
  original: 'if !b.isMigrated() { return newUnavailable('
  replacement: 'if false { return newUnavailable('
  tests: TestSplitWaitsForTheUpgradeAndTheMigration

SplitSurvivesADeletionOfItsBucket:
  package: internal/cell/index
  original: 'd.abandonSplit()'
  replacement: ''
  tests: TestDeletionOrImportOfTheBucketAbandonsASplit

SplitSurvivesAnImport:
  package: internal/cell/index
  original: 'b.abandonSplit()'
  replacement: ''
  tests: TestDeletionOrImportOfTheBucketAbandonsASplit

DeliveryStaysInTheOldStream:
  package: internal/cell/index
  original: 'b.writer.Set(keys[i][1], nil)'
  replacement: '_ = keys'
  tests: TestEachRecordOfAKeyMovesWithItsPartition

OutdatedTransferStepIsApplied:
  package: internal/cell/index
  original: 'bucket.transfer == nil || bucket.transfer.transferProgress != step.planned'
  replacement: 'bucket.transfer == nil'
  tests: TestOutdatedTransferStepLosesNoGarbage

GarbageIsDeliveredDuringASplit:
  package: internal/cell/index
  original: 'if bucket.transfer != nil { continue'
  replacement: 'if false { continue'
  tests: TestPageThatPrecedesASplitDeliversNothing

SecondStreamIsNotSearched:
  package: internal/cell/index
  original: 'return visit(b.getPosition(b.transfer.boundary))'
  replacement: 'return nil'
  tests: TestMergeOfALongStreamContinuesInSteps

MergeShortensAGracePeriod:
  package: internal/cell/index
  original: 'len(joined.items) == 0 || chunk.spanTime > joined.spanTime'
  replacement: 'len(joined.items) == 0'
  tests: TestMergeKeepsTheRecordsOfEqualSequencesApart

MergeReusesSequences:
  package: internal/cell/index
  original: 'r.lastSequence = max(r.lastSequence, other.lastSequence)'
  replacement: ''
  tests: TestMergeKeepsTheLaterSequenceAndCollectedTime

MergeForgetsDeliveries:
  package: internal/cell/index
  original: 'b.delivered.addRange(upper.delivered)'
  replacement: ''
  tests: TestMergeOfALongStreamContinuesInSteps

MergeRejectsUndeliveredLocations:
  package: internal/cell/index
  original: 'if err == nil && isCollected && bucket.hasBeenSplit {'
  replacement: 'if false {'
  tests: TestMergeRejectsOnlyDeliveredLocations

MergeJoinsDifferentStates:
  package: internal/cell/index
  original: '!lower.isMergeableWith(upper.sharedFields) || lower.isUnpublished || lower.isClosed'
  replacement: 'lower.isUnpublished || lower.isClosed'
  tests: TestChangeOfConfigurationIsAcknowledgedOnceEveryPartitionHasIt
  test_package: internal/cell

CursorOmitsGarbageAfterAMerge:
  package: internal/cell/index
  original: 'remaining.Last, remaining.EndKey = c.routingKey, c.endKey'
  replacement: ''
  tests: TestScanOmitsNoGarbageAfterAMerge

ListingEndsWithItsPartition:
  package: internal/cell/index
  original: 'result.nextPartitionKey = l.findNextPartitionKey(result.lastCommonPrefix)'
  replacement: ''
  tests: TestListingPassesOverThePartitionsOfOneCommonPrefix

ListingReadsTheNextPartition:
  package: internal/cell/index
  original: 'end.ObjectKey = min(end.ObjectKey, l.partition.EndKey)'
  replacement: ''
  tests: TestSplitBucketMatchesModel

DeleteObjectsAppliesForeignKeys:
  package: internal/cell/index
  original: 'if covered.Contains(object.Key) { subset'
  replacement: 'if true { subset'
  tests: TestRetriedDeleteObjectsAppliesEachEntryOnce
  test_package: internal/cell

RetriedDeleteObjectsRepeatsEntries:
  package: internal/cell
  original: 'match.LimitUnappliedKeys(m.DeletionKeys)'
  replacement: 'm.DeletionKeys'
  tests: TestRetriedDeleteObjectsAppliesEachEntryOnce

PartialResultsCountAsCopies:
  package: internal/cell/dedup
  original: 'if bytes.Equal(stored, expected) {'
  replacement: 'if bytes.Equal(stored[:identitySize], expected[:identitySize]) {'
  tests: TestResultsOfManyPartitionsSurviveEqualTags

RefusalOfAClosedPartitionIsRetained:
  package: internal/cell
  original: 'm.result.Error.GetReason() == cellindexv1.Error_UNAVAILABLE'
  replacement: 'm.result.Error == errNeedsClosing'
  tests: TestWriteThatPrecedesTheClosingOfItsPartitionRefusesDeleteBucket

ChangeIsAcknowledgedBeforeItsPublication:
  package: internal/cell
  original: 'if m.needsPublication {'
  replacement: 'if false {'
  tests: TestChangeOfConfigurationIsAcknowledgedOnceEveryPartitionHasIt

BucketIsDeletedBeforeAllPartitionsAreClosed:
  package: internal/cell/index
  original: 'b.isPartial() && (!b.isClosed || b.isUnpublished)'
  replacement: 'b.isPartial() && !b.isClosed'
  tests: TestClosedPartitionsRefuseWritesAndBoundaryChanges

ClosedPartitionAcceptsWrites:
  package: internal/cell/index
  original: 'case b.isClosed:'
  replacement: 'case false:'
  tests: TestClosedPartitionsRefuseWritesAndBoundaryChanges

PartitionWithVersionsIsClosed:
  package: internal/cell/index
  original: 'if endsGeneration || received.IsClosed {'
  replacement: 'if endsGeneration {'
  tests: TestPartitionWithAVersionRefusesToClose

AbandonedDeletionStaysClosed:
  package: internal/cell
  original: 'case isFirst && isAbandoned:'
  replacement: 'case isAbandoned && false:'
  tests: TestDeleteBucketRollsBackAfterACrashInItsFirstPhase

RecordWithOtherBoundsIsUsed:
  package: internal/cell/index
  original: 'return b.end == partition.EndKey && (b.hasBeenSplit || b.start == "")'
  replacement: 'return b.hasBeenSplit || b.start == ""'
  tests: TestRecoveryThatForgetsASplitDeliversNoGarbageOfTheOtherPartition

RepairKeepsForeignGarbage:
  package: internal/cell/index
  original: 'return !b.hasBeenSplit || (item.hasKey() && isInKeyRange(item.key, b.start, b.end))'
  replacement: 'return true'
  tests: TestRecoveryThatForgetsASplitDeliversNoGarbageOfTheOtherPartition

PartitionWithoutARecordHasNoBucket:
  package: internal/cell/index
  original: 'if b.hasBounds(partition) && !b.lacksState {'
  replacement: 'if b.hasBounds(partition) {'
  tests: TestPartitionWhoseRecordLeftWithAnotherKeepsItsVersions

LostPartitionFreesItsLocations:
  package: internal/cell/index
  original: '&& bucket.canPrecedeLossOfAllRows(request.Key, request.HistoryId) {'
  replacement: '&& false {'
  tests: TestLostPartitionNeverCallsItsLocationsUnreferenced

MergeForgetsALostPartition:
  package: internal/cell/index
  original: 'r.hasLostAllRows = r.hasLostAllRows || other.hasLostAllRows'
  replacement: ''
  tests: TestLostPartitionNeverCallsItsLocationsUnreferenced

RecoveredPartitionWritesWithAnOldState:
  package: internal/cell/index
  original: '(b.lacksState || b.confirmedHistoryID != historyID)'
  replacement: 'b.lacksState'
  tests: TestRecoveredPartitionGetsTheAcknowledgedConfiguration

UnconfirmedStateConfirms:
  package: internal/cell/index
  original: '&& !received.IsUnconfirmed &&'
  replacement: '&&'
  tests: TestRecoveredPartitionIsNotConfirmedByAnUnconfirmedOne

ImportFinishesWithoutAPartition:
  package: internal/cell/index
  original: 'if partition.StagedVersionCount == nil {'
  replacement: 'if partition.StagedVersionCount = new(partition.GetStagedVersionCount()); false {'
  tests: TestSplitBucketAppearsOnlyOnceEveryPartitionIsImported

ImportStoresForeignKeys:
  package: internal/cell/index
  original: 'if !isInKeyRange(imported.Key, i.partition.StartKey, i.partition.EndKey) {'
  replacement: 'if false {'
  tests: TestPartitionAcceptsOnlyItsKeysOfTheBegunImport

ImportAbortsAnUpload:
  package: internal/cell/index
  original: 'refusal = cmp.Or(refusal, b.checkNoUploads(received))'
  replacement: ''
  tests: TestImportAbortsNoUploadOfAPartition

CanceledImportStaysInAPartition:
  package: internal/cell/index
  original: 'return b.deleteImport(&own)'
  replacement: 'return nil'
  tests: TestCanceledImportOfASplitBucketLeavesOnlyItsGarbage

ForgottenImportIsCanceled:
  package: internal/cell/index
  original: 'case b.start == "" && own.id != last.Id:'
  replacement: 'case false:'
  tests: TestFirstPartitionThatForgetsAnImportDoesNotCancelItElsewhere

PartitionsMergeDuringAnImport:
  package: internal/cell/index
  original: 'err := cmp.Or(b.checkMayBegin(boundaryOperation, scope), b.checkNoTransfer())'
  replacement: 'err := cmp.Or(b.checkNoTransfer())'
  tests: TestSplitBucketAppearsOnlyOnceEveryPartitionIsImported

CachedNameCoversOtherPartitions:
  package: internal/cell/index
  original: 'return boundNames{partition.Start(), partition.EndKey,'
  replacement: 'return boundNames{partition.First.Start(), "",'
  tests: TestPartitionHidesACanceledImportUntilItHasDeletedIt

PublicationTrustsTheRoutingMap:
  package: internal/cell
  original: 'results[i], next = append(results[i], result), result.EndKey'
  replacement: 'results[i], next = append(results[i], result), ""'
  tests: TestPublicationIsParallelAndOmitsNoPartitionOfAnOutdatedMap

UnpublishedSettingsAreRead:
  package: internal/cell/index
  original: 'if !b.hasUnpublishedSettings() && !b.isUnconfirmed(scope.HistoryID) {'
  replacement: 'if !b.isUnconfirmed(scope.HistoryID) {'
  tests: TestSettingsAreReadOnlyOnceEveryPartitionHasThem

RecoveredPartitionReplacesALaterBucket:
  package: internal/cell/index
  original: 'if isRejected && received.Exists && received.Generation > b.generation {'
  replacement: 'if false {'
  tests: TestRecoveredPartitionOfADeletedBucketChangesNoLaterOne

RecoveredClosedStateIsReopenedUnconfirmed:
  package: internal/cell
  original: 'case own.IsClosed && (err == nil || !own.IsUnconfirmed):'
  replacement: 'case own.IsClosed:'
  tests: TestRecoveredClosedStateDoesNotReplaceALaterOne
