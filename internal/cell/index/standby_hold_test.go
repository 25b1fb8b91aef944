package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

func newHoldFixture(t *testing.T) *splitFixture {
	f := newSplitFixture(t)
	f.scope.ChangeRetention = time.Hour
	f.executeRequest(&pb.PutBucketChangeFeedRequest{Enabled: true})
	return f
}

func (f *splitFixture) holdGarbage(key, standby string, replicatedMark uint64) (mark uint64) {
	request := &pb.HoldGarbageRequest{Key: key, Standby: standby, ReplicatedMark: replicatedMark}
	return f.executeRequest(request).GetHoldGarbage().Mark
}

func TestGarbageWaitsForTheSlowestStandby(t *testing.T) {
	f := newHoldFixture(t)
	f.releaseLocation("k", "A")
	eastMark, westMark := f.holdGarbage("k", "east", 0), f.holdGarbage("k", "west", 0)
	f.releaseLocation("k", "B")
	f.holdGarbage("k", "east", f.holdGarbage("k", "east", eastMark))
	require.Empty(t, f.listGarbageLocations())
	f.holdGarbage("k", "west", westMark)
	require.Equal(t, []string{"A"}, f.listGarbageLocations())
}

func TestHoldEndsWithItsRetentionItsFeedOrItsCutover(t *testing.T) {
	for _, endHold := range []func(*splitFixture){
		func(f *splitFixture) { f.scope.Time += f.scope.ChangeRetention },
		func(f *splitFixture) { f.executeRequest(&pb.PutBucketChangeFeedRequest{}) },
		func(f *splitFixture) { f.cutOver() },
	} {
		f := newHoldFixture(t)
		f.holdGarbage("k", newDemotion().Standby.Source, 0)
		f.splitAt("m")
		f.releaseLocation("k", "A")
		f.releaseLocation("z", "Z")
		require.Empty(t, f.listGarbageLocations())
		endHold(f)
		require.Equal(t, []string{"A", "Z"}, f.listGarbageLocations())
	}
}

func TestMarkOfOnePartitionReleasesNothingOfAnotherAfterTheirMerge(t *testing.T) {
	f := newHoldFixture(t)
	f.splitAt("m")
	f.putVersion(newVersionPut("null", 2e15, "ahead"))
	lowerMark := f.holdGarbage("k", "east", 0)
	f.holdGarbage("k", "east", lowerMark)
	lowerMark = f.holdGarbage("k", "east", 0)
	f.holdGarbage("z", "east", f.holdGarbage("z", "east", 0))
	f.releaseLocation("z", "Z")
	f.mergeAll()
	mergedMark := f.holdGarbage("k", "east", lowerMark)
	require.Empty(t, f.listGarbageLocations())
	f.holdGarbage("k", "east", mergedMark)
	require.Equal(t, []string{"Z"}, f.listGarbageLocations())
}

func TestLaterBucketInheritsNoHold(t *testing.T) {
	f := newHoldFixture(t)
	f.scope.HasDefaultChangeFeed = true
	f.splitAt("m")
	f.holdGarbage("k", "east", 0)
	f.holdGarbage("z", "east", 0)
	f.executeRequest(&pb.DeleteBucketRequest{})
	f.executeRequest(&pb.CreateBucketRequest{})
	f.releaseLocation("k", "A")
	f.releaseLocation("z", "Z")
	require.Equal(t, []string{"A", "Z"}, f.listGarbageLocations())
}
