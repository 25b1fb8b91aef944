ClaimIgnoresTheRevision:
  package: client/replication
  original: ', IfRevision: state.Revision,'
  replacement: ','
  test_package: internal/testing/simulation
  tests: TestDelayedOverwriteUndoesNoCutover|TestSecondCommandPromotesNoStandby

OppositeOverwriteLeavesNoOwner:
  package: client/replication
  original: 'if destination.Standby == nil && errors.Is(err, ErrRefused) &&'
  replacement: 'if false &&'
  test_package: internal/testing/simulation
  tests: TestOppositeOverwritesLeaveAnOwnerWithItsWrites

UnfinishedCutoverLosesItsSource:
  package: client/replication
  original: 'case state.Standby.EarlierGarbage == cellindexv1.BucketStandby_WITHHOLD:'
  replacement: 'case false:'
  test_package: internal/testing/simulation
  tests: TestDeletionOfTheSourceNeverReachesTheDestinationOfACutover

CutoverDemotesAfterATakeover:
  package: client/replication
  original: 'if destination.Standby.GetWriterId() != r.writerID {'
  replacement: 'if _ = destination; false {'
  test_package: internal/testing/simulation
  tests: TestCutoverChecksForATakeoverJustBeforeItsDemotion

DelayedDeletionNamesNoWriter:
  package: client/replication
  original: 'writerID := r.writerID'
  replacement: 'writerID := uint64(0)'
  test_package: internal/testing/simulation
  tests: TestDelayedDeletionChangesNoPromotedBucket

DelayedDeletionAbortsNewUploads:
  package: client/replication
  original: 'current.Standby.GetWriterId() != state.Standby.WriterId {'
  replacement: 'current == nil {'
  test_package: internal/testing/simulation
  tests: TestDelayedDeletionChangesNoPromotedBucket

CutoverIgnoresATakeover:
  package: client/replication
  original: 'case isUnrecovered && !r.isReversed(pair.source):'
  replacement: 'case isUnrecovered && r.Mode != CutOver:'
  test_package: internal/testing/simulation
  tests: TestCutoverEndsAfterATakeoverBeforeItsDemotion

FollowerCopiesADeletedStandby:
  package: client/replication
  original: 'case IsCopyIncomplete(standby):'
  replacement: 'case false:'
  test_package: internal/testing/simulation
  tests: TestThirdRegionKeepsItsCopyOfADeletedStandby

DeletedStandbyKeepsItsFeed:
  package: client/replication
  original: '&cellindexv1.PutBucketChangeFeedRequest{ Account: r.Account, Bucket: r.Bucket, BucketId: r.destinationID,'
  replacement: '&cellindexv1.PutBucketChangeFeedRequest{ Enabled: true, Account: r.Account, Bucket: r.Bucket, BucketId: r.destinationID,'
  test_package: internal/testing/simulation
  tests: TestThirdRegionKeepsItsCopyOfADeletedStandby

StandbyFollowsALostPartition:
  package: client/replication
  original: 'if step.isCopied && !step.isEqual {'
  replacement: 'if _ = step; false {'
  test_package: internal/testing/simulation
  tests: TestRecreatedPartitionDoesNotEmptyTheStandby

RepeatedCutoverTakesAThirdRegionsStandby:
  package: client/replication
  original: 'case destination.GetStandby() != nil &&'
  replacement: 'case false &&'
  test_package: internal/testing/simulation
  tests: TestRepeatedCutoverPromotesNoStandbyOfAThirdRegion

RefusedCutoverCreatesABucket:
  package: client/replication
  original: 'default: return r.checkDestinationID(pair)'
  replacement: 'default: return nil'
  test_package: internal/testing/simulation
  tests: TestRefusedCutoverCreatesNoDestination

RecoveredDestinationCountsAsPromoted:
  package: client/replication
  original: '>= decodeCheckpoint(p.source.Standby).SourceDemotionCount'
  replacement: '>= 0'
  test_package: internal/testing/simulation
  tests: TestDestinationThatIsRecoveredToItsCreationIsFilledAgain

StandbyKeepsDeletedSettings:
  package: client/replication
  original: 'hasExtraSettings(pair.destination.Configuration, pair.source.Configuration)'
  replacement: 'false'
  test_package: internal/testing/simulation
  tests: TestStandbyKeepsNoSettingOfADeletedSource

FailedCutoverKeepsTheSourceDemoted:
  package: client/replication
  original: 'return r.promoteSource(ctx, pair.source) }'
  replacement: 'return nil }'
  test_package: internal/testing/simulation
  tests: TestCutoverThatCannotFinishReturnsTheSource

RateLimitRestartsTheAttempt:
  package: client/replication
  original: 'if !isRefused ||'
  replacement: 'if !isRefused || region == r.Source ||'
  test_package: internal/testing/simulation
  tests: TestCutoverFinishesUnderARateLimit

DeliveredLocationEndsTheFollower:
  package: client/replication
  original: 'case failure.Reason == cellindexv1.Error_LOCATION_COLLECTED:'
  replacement: 'case false:'
  test_package: internal/testing/simulation
  tests: TestFollowerWaitsForTheAcknowledgementOfASharedLocation

ReplicatorRefusesAWrongTime:
  package: client/replication
  original: '!cellindexv1.HasPlausibleTimes(applied.version)'
  replacement: 'false'
  test_package: internal/testing/simulation
  tests: TestVersionFromAWrongClockIsReplicated

RestoredCopyHandsOver:
  package: internal/control/backup
  original: '&& !request.IsOverwritten &&'
  replacement: '&& false &&'
  test_package: internal/testing/simulation
  tests: TestRestoredCopyHandsOverOnlyWhatItOwns

ResumedCopyLacksLaterHandovers:
  package: internal/cell/index
  original: 'append(merged.Listed, adopted)'
  replacement: 'merged.Listed[:]'
  test_package: internal/testing/simulation
  tests: TestRestoredCopyHandsOverOnlyWhatItOwns

UploadOutlastsItsRole:
  package: internal/cell/index
  original: 'err == nil && b.countDemotionsSince(&upload) > 0'
  replacement: 'false'
  tests: TestUploadEndsWithTheRoleUnderWhichItBegan

ClaimedStandbyFreesAbortedParts:
  package: internal/cell/index
  original: '(role+1 == r.demotionCount && hasHandedOverVersions)'
  replacement: 'role+1 == r.demotionCount'
  tests: TestAbortInAStandbyFreesNoLocationOfTheNewOwner

RepeatedCutoverTrustsARecoveredOwner:
  package: client/replication
  original: 'if !containsAll(decodeCheckpoint(pair.source.Standby).SourceHistoryIDs, historyIDs) {'
  replacement: 'if _ = historyIDs; false {'
  test_package: internal/testing/simulation
  tests: TestRepeatedCutoverReportsAPartitionThatHasLostItsCopy

EarlierReplicatorDemotesWithoutAHandover:
  package: internal/cell/index
  original: 'b.checkDemotionHasRevision(request)'
  replacement: 'nil'
  tests: TestReplicatorWithoutRevisionsDemotesOnlyAnEmptyBucket

SourceIgnoresALaggingStandby:
  package: internal/cell/index
  original: 'last = min(last, hold.sequence)'
  replacement: '_ = hold'
  test_package: internal/testing/simulation
  tests: TestSourceFreesNoLocationOfALaggingStandby

MarkCrossesAMerge:
  package: internal/cell/index
  original: 'mark > r.lastMerge.sequence &&'
  replacement: ''
  tests: TestMarkOfOnePartitionReleasesNothingOfAnotherAfterTheirMerge

FeedMisordersAnOldNullVersion:
  package: client/replication
  original: '&& applied.isChange {'
  replacement: '&& false {'
  test_package: internal/testing/simulation
  tests: TestFeedKeepsANullVersionOfFormatVersion1TheOldest
