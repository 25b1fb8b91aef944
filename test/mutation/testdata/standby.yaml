LateVersionReplacesANewerWrite:
  package: internal/cell/index
  original: 'return sequence(requested.WriteId) < p.stored.writeID()'
  replacement: 'return false'
  tests: TestIndexMatchesModel

TwoVersionsShareAWriteID:
  package: internal/cell/index
  original: 'return p.checkWriteIDIsFree()'
  replacement: 'return nil'
  tests: TestPutVersionNeitherReplacesAProtectedVersionNorWeakensItsLock

RepeatedVersionReleasesAHold:
  package: internal/cell/index
  original: 'if before.extended.GetLegalHold() && !after.extended.GetLegalHold() {'
  replacement: 'if false {'
  tests: TestPutVersionNeitherReplacesAProtectedVersionNorWeakensItsLock

RepeatedVersionShortensARetention:
  package: internal/cell/index
  original: 'change.cause = causeLockChange'
  replacement: 'change.cause = causeTagging'
  tests: TestPutVersionNeitherReplacesAProtectedVersionNorWeakensItsLock

RepeatedVersionRewritesProtectedMetadata:
  package: internal/cell/index
  original: '|| !bytes.Equal(before.encodeFixed(), after.encodeFixed()) {'
  replacement: '{'
  tests: TestPutVersionNeitherReplacesAProtectedVersionNorWeakensItsLock

PutVersionTakesFreedLocations:
  package: internal/cell/index
  original: 'case needsRecords && !state.isReferenced && !state.isReleased():'
  replacement: 'case false:'
  tests: TestPutVersionRefusesFreedLocations

PutVersionOffersNothing:
  package: internal/cell/index
  original: 'p.offers.addOffer(p.routingKey, location, p.revision)'
  replacement: '_ = location'
  tests: TestFetchWithholdsThePartsOfAConcurrentPutVersion

PutVersionTrustsAnOutdatedLookahead:
  package: internal/cell/index
  original: 'states.hasDeliveryAfter(delivered, b.delivered) {'
  replacement: 'false {'
  tests: TestDeliveryAfterALookaheadRejectsAPutVersion

PromotionSkipsALateVersion:
  package: internal/cell/index
  original: 'e.insertions.addKey(put.Version.Key)'
  replacement: 'e.insertions.addKey("")'
  tests: TestLateVersionOutdatesOnlyTheLookaheadsOfItsKey

LaterWriteTakesALowerID:
  package: internal/cell/index
  original: 'if reserved > p.lastSequence {'
  replacement: 'if false {'
  tests: TestLaterWriteFollowsAVersionFromTheFuture

StandbyFreesLocations:
  package: internal/cell/index
  original: 'if r.isStandby() { return unownedGeneration }'
  replacement: ''
  tests: TestStandbyFreesOnlyWhatItHasReleasedAsTheOwner

EarlierWriterContinues:
  package: internal/cell/index
  original: 'case r.standbyWriterID:'
  replacement: 'case r.standbyWriterID, r.standbyWriterID - 1:'
  tests: TestNewWriterOrAPromotionEndsTheWritesOfTheEarlierWriter

RecreatedBucketResolvesTheLabelsOfAStandby:
  package: internal/cell/index
  original: '|| (r.demotionCount > 0 && id.generation < r.generation) {'
  replacement: '{'
  tests: TestFormerOwnerNeverResolvesALocationAsUnreferenced

RestoreCrossesACutover:
  package: internal/cell/index
  original: '|| r.demotionCount > earlier.demotionCount {'
  replacement: '{'
  tests: TestRestoreReachesNoTimeAtOrBeforeAStandby

ExportResumesInALaterBucket:
  package: internal/cell/index
  original: 'position != nil && position.BucketId != id {'
  replacement: 'false {'
  tests: TestExportDoesNotResumeInALaterBucket

ResumedExportDropsTheEarlierCursor:
  package: internal/rpc/bulkcall
  original: 'e.cursor = append(e.cursor, snapshotCursor...)'
  replacement: '_ = snapshotCursor'
  test_package: internal/cell/bulk
  tests: TestChangeCursorOfAResumedExportHasExactlyTheChangesThatItLacks

CutoverLeavesTheSourceAnOwner:
  package: client/replication
  original: 'r.applyLastChanges, r.demoteSource,'
  replacement: 'r.applyLastChanges,'
  test_package: internal/testing/simulation
  tests: TestEachLocationIsFreedByOneRegionAcrossTwoCutovers

ReplicatorEmptiesTheCopyOfALostSource:
  package: client/replication
  original: 'if !r.Overwrite { if err := r.checkDestinationIsEmpty(ctx);'
  replacement: 'if !r.Overwrite && standby == nil { if err := r.checkDestinationIsEmpty(ctx);'
  test_package: internal/testing/simulation
  tests: TestReplicatorRefusesOtherDataAndEndsAfterATakeover

ReplicatorTrustsARecoveredStandby:
  package: client/replication
  original: 'ids[i] = response.GetGetBucket().GetHistoryId()'
  replacement: 'ids[i] = min(response.GetGetBucket().GetHistoryId(), 0)'
  test_package: internal/testing/simulation
  tests: TestRecoveryOfOnePartitionOfTheStandbyIsRepaired

CopyIgnoresTheChangesOfPassedKeys:
  package: client/replication
  original: 'return c.IsCopied || key < c.NextKey'
  replacement: 'return c.IsCopied'
  test_package: internal/testing/simulation
  tests: TestCopyFollowsTheChangesOfTheKeysThatItHasPassed

RestoredVersionStaysSuperseded:
  package: client/replication
  original: '&& !applied.wasNewest {'
  replacement: '&& false {'
  test_package: internal/testing/simulation
  tests: TestStandbyFollowsARestoreAndARecoveryOfTheSource

InterruptedCutoverIsReversed:
  package: client/replication
  original: 'case isReversed && !decodeCheckpoint(standby).IsDemoted:'
  replacement: 'case isReversed && r.Mode == CutOver: return nil; case false:'
  test_package: internal/testing/simulation
  tests: TestInterruptedCutoverCannotBeReversed

FormerSourceStaysDemotedAsAFollower:
  package: client/replication
  original: 'r.checkpoint.IsDemoted, r.checkpoint.DemotedHistoryIDs = false, nil'
  replacement: ''
  test_package: internal/testing/simulation
  tests: TestInterruptedCutoverCannotBeReversed

DemotedBucketFreesItsEarlierGarbage:
  package: internal/cell/index
  original: 'return b.isSequenceDisowned(string(item.key), chunk)'
  replacement: 'return false, nil'
  tests: TestEarlierGarbageOfAStandbyIsDeliveredOnlyOnRequest

UnfinishedCutoverFreesEarlierGarbage:
  package: internal/cell/index
  original: '|| f.bucket.withholdsGarbage {'
  replacement: '{'
  tests: TestEarlierGarbageOfAStandbyIsDeliveredOnlyOnRequest

LateVersionPassesAnOldNullVersion:
  package: internal/cell/index
  original: '|| p.next.sequence > oldest.writeID() {'
  replacement: '|| true {'
  test_package: internal/testing/simulation
  tests: TestVersionBelowANullVersionFromBeforeVersioningIsOlderInBothRegions
