package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

func newHandover(demotionCount uint64, historyIDs ...uint64) *pb.RecordHandoverRequest {
	return &pb.RecordHandoverRequest{
		Account: testAccount, Bucket: testBucket, DemotionCount: demotionCount, HistoryIds: historyIDs,
	}
}

// announceDemotion records the handover that precedes the first demotion.
func (f *fixture) announceDemotion() {
	f.scope.Handovers = AddHandover(nil, testBucketKey, newHandover(1, 0))
}

func TestBucketWithALostDemotionChangesAndFreesNothingUntilItHasARole(t *testing.T) {
	for _, repair := range []*pb.PutBucketStandbyRequest{newDemotion(), newPromotion()} {
		f := newFixture(t)
		f.announceDemotion()
		f.putObject("k", "released") // The handover has no effect in its own history.
		f.putObject("k", "shared")
		earlier := f.copyState()
		f.scope.HistoryID = 1

		f.requireRejection(pb.Error_INVALID_BUCKET_STATE, newPut("k", "rejected"))
		f.requireRejection(pb.Error_INVALID_BUCKET_STATE, &pb.DeleteObjectRequest{Key: "k"})
		f.requireRejection(pb.Error_INVALID_BUCKET_STATE,
			&pb.ResolveLocationRequest{BucketId: f.bucketID, Key: "k", Location: []byte("lost"), WriteDeadline: 1})
		scope := f.buildScope(addressRequest(&pb.GetBucketRequest{}))
		require.ErrorIs(t, f.evaluator.ApplyRestore(f.store, scope, f.newRestore(earlier), RestoreStep{}),
			pb.Error_INVALID_BUCKET_STATE)
		require.Empty(t, f.listGarbageLocations())
		require.True(t, f.getStandby().HasLostDemotion)

		repair.IfWriterId = 0
		f.requireRejection(pb.Error_PRECONDITION_FAILED, repair)
		repair.IfWriterId = f.getStandby().Standby.WriterId
		f.executeRequest(repair)
		require.False(t, f.getStandby().HasLostDemotion)
		_, err := f.listChanges(f.newRestore(earlier))
		require.ErrorIs(t, err, pb.Error_PRECONDITION_FAILED)
		if repair.Standby == nil {
			require.Equal(t, []string{"released"}, f.listGarbageLocations())
		} else {
			require.Empty(t, f.listGarbageLocations())
		}
	}
}

func TestRecoveredPartitionLearnsItsDemotionFromTheOthers(t *testing.T) {
	f := newSplitFixture(t)
	f.announceDemotion()
	f.splitAt("m")
	earlier := f.copyCell(0)
	f.executeRequest(newDemotion())
	f.executeRequest(newPromotion())
	f.recoverCell(0, earlier)
	f.maintainPartitions()
	f.putObject("a", "A")
	f.putObject("z", "Z")
}

func TestRecoveredVersionsOfADeletedStandbyGetNoOwner(t *testing.T) {
	for _, hasDemotion := range []bool{false, true} {
		for _, isCreatedAgain := range []bool{false, true} {
			f := newSplitFixture(t)
			f.identifierStep = 1000
			f.announceDemotion()
			f.splitAt("m")
			f.putObject("a", "shared")
			earlier := f.copyCell(0)
			if f.executeRequest(newDemotion()); hasDemotion {
				earlier = f.copyCell(0)
			}
			f.deleteInStandby("a", "null")
			f.executeRequest(&pb.DeleteBucketRequest{})
			if isCreatedAgain {
				f.executeRequest(&pb.CreateBucketRequest{})
			}
			f.recoverCell(0, earlier)
			f.maintainPartitions()
			f.requireRejection(pb.Error_INVALID_BUCKET_STATE, &pb.DeleteObjectRequest{Key: "a"})
		}
	}
}

func TestRevivedBucketWithoutAHandoverKeepsItsDemotionCount(t *testing.T) {
	f := newSplitFixture(t)
	f.identifierStep = 1000
	f.splitAt("m")
	f.putObject("a", "shared")
	earlier := f.copyCell(0)
	f.executeRequest(newDemotion())
	f.deleteInStandby("a", "null")
	f.executeRequest(&pb.DeleteBucketRequest{})
	f.recoverCell(0, earlier)
	f.maintainPartitions()
	state := f.executeRequest(&pb.GetBucketStandbyRequest{}).GetGetBucketStandby()
	require.EqualValues(t, 1, state.DemotionCount)
	require.True(t, state.HasLostDemotion)
}

func TestHandoversKeepEachListedBucketAndTheirSizeLimit(t *testing.T) {
	handovers := AddHandover(nil, testBucketKey, newHandover(2, 7))
	for _, repeated := range []*pb.RecordHandoverRequest{newHandover(1, 8), newHandover(2, 8)} {
		require.Same(t, handovers, AddHandover(handovers, testBucketKey, repeated))
	}
	addBucket := func(number int) *pb.Handovers {
		return AddHandover(handovers, testHasher.Key(testAccount, fmt.Sprint(number)), newHandover(1, 0))
	}
	addedCount := 0
	for ; handovers.Epoch == 0; addedCount++ {
		handovers = addBucket(addedCount)
	}
	require.Len(t, handovers.Listed, 256)
	require.Same(t, handovers, addBucket(addedCount))

	scope := Scope{Handovers: handovers, HistoryID: 8}
	findMinDemotionCount := func(key routing.Key) uint64 {
		return scope.findDemotionCheck(&bucketReader{routingKey: key}).minDemotionCount
	}
	require.EqualValues(t, 2, findMinDemotionCount(testBucketKey))
	for number := range addedCount - 1 {
		require.EqualValues(t, 1, findMinDemotionCount(testHasher.Key(testAccount, fmt.Sprint(number))))
	}
	require.Zero(t, findMinDemotionCount(testHasher.Key(testAccount, "other")))
}

func TestHandoverNeedsACountAndAHistory(t *testing.T) {
	require.NoError(t, ValidateHandover(newHandover(1, 0)))
	for _, invalid := range []*pb.RecordHandoverRequest{newHandover(0, 0), newHandover(1<<63, 0), newHandover(1)} {
		require.ErrorIs(t, ValidateHandover(invalid), pb.Error_INVALID_ARGUMENT)
	}
}

func TestUnlistedAccountsCoverEachLaterRecoveryUntilItsConfirmation(t *testing.T) {
	var handovers *pb.Handovers
	isStopped := func(account string, recoveryEpoch uint64) bool {
		scope, bucket := Scope{Handovers: handovers, HandoverEpoch: recoveryEpoch, ResumeTime: 1}, &bucketReader{}
		bucket.account = []byte(account)
		return bucket.hasLostDemotion(scope.findDemotionCheck(bucket))
	}
	var accounts []string
	for handovers.GetOtherAccountsEpoch() == 0 {
		account, earlierEpoch := fmt.Sprint(len(accounts)), handovers.GetEpoch()
		require.False(t, isStopped(account, earlierEpoch))
		request := &pb.RecordHandoverRequest{Account: account, DemotionCount: 1, IsUnlisted: true}
		handovers, accounts = AddHandover(handovers, testBucketKey, request), append(accounts, account)
		request.DemotionCount++
		require.Same(t, handovers, AddHandover(handovers, testBucketKey, request))
		require.False(t, isStopped(account, earlierEpoch), "that recovery has preceded the handover")
	}
	require.Empty(t, handovers.Listed)
	require.LessOrEqual(t, handovers.SizeVT(), maxHandoversSize+8)

	confirmedEpoch := handovers.Epoch
	for _, account := range accounts {
		require.True(t, isStopped(account, confirmedEpoch))
	}
	ConfirmOwners(handovers)
	for _, account := range accounts {
		require.False(t, isStopped(account, confirmedEpoch))
		require.True(t, isStopped(account, handovers.Epoch))
	}
}

func TestReplicatorWithoutRevisionsDemotesOnlyAnEmptyBucket(t *testing.T) {
	f, demotion := newFixture(t), newDemotion()
	demotion.Standby.Checkpoint = []byte("{}")
	f.executeRequest(demotion)
	f.executeRequest(newPromotion())
	f.putObject("k", "A")
	f.requireRejection(pb.Error_INVALID_ARGUMENT, demotion)
	demotion.IfRevision = new(f.getStandby().GetRevision() - 1)
	f.requireRejection(pb.Error_PRECONDITION_FAILED, demotion)
	demotion.IfRevision = f.getStandby().Revision
	f.executeRequest(demotion)
}

func TestLaterPartitionPublishesALostPromotionAboveTheAdoptedRevision(t *testing.T) {
	f := newSplitFixture(t)
	f.splitAt("m")
	f.putVersion(newVersionPut("null", 2e15, "A")) // The first partition's revisions are ahead from now on.
	f.putObject("z", "Z")
	f.executeRequest(newDemotion())
	earlier := f.copyCell(1)
	f.executeRequest(newPromotion())
	f.recoverCell(1, earlier)
	f.maintainPartitions()
	require.True(t, f.getStandby().HasLostDemotion)
	f.executeRequest(&pb.PutBucketStandbyRequest{IfWriterId: lostWriterID})
	f.putObject("z", "Y")
}
