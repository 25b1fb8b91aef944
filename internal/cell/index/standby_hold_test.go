package index

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

func newHoldFixture(t *testing.T) *splitFixture {
	f := newSplitFixture(t)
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

func (f *splitFixture) releaseHold(standby string, keys ...string) {
	for _, key := range keys {
		f.executeRequest(&pb.HoldGarbageRequest{Key: key, Standby: standby, Release: true})
	}
}

func TestHoldEndsOnlyWithItsReleaseOrItsCutover(t *testing.T) {
	for _, endHold := range []func(*splitFixture){
		func(f *splitFixture) { f.releaseHold(newDemotion().Standby.Source, "k", "z") },
		func(f *splitFixture) { f.cutOver() },
	} {
		f := newHoldFixture(t)
		f.holdGarbage("k", newDemotion().Standby.Source, 0)
		f.splitAt("m")
		f.releaseLocation("k", "A")
		f.releaseLocation("z", "Z")
		f.scope.Time += 365 * 24 * time.Hour
		f.executeRequest(&pb.PutBucketChangeFeedRequest{})
		f.releaseHold("another standby", "k", "z")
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

func TestHoldOfADeletedBucketEndsOnceItsStandbyHasCaughtUp(t *testing.T) {
	f := newHoldFixture(t)
	f.splitAt("m")
	marks := map[string]uint64{"k": f.holdGarbage("k", "east", 0), "z": f.holdGarbage("z", "east", 0)}
	f.releaseLocation("k", "A")
	f.releaseLocation("z", "Z")
	f.executeRequest(&pb.DeleteBucketRequest{})
	for range 2 {
		require.Empty(t, f.listGarbageLocations())
		for key, mark := range marks {
			marks[key] = f.holdGarbage(key, "east", mark)
		}
	}
	f.holdGarbage("k", "west", 0)
	f.executeRequest(&pb.CreateBucketRequest{})
	f.releaseLocation("k", "B")
	require.ElementsMatch(t, []string{"A", "B", "Z"}, f.listGarbageLocations())
}

func TestHoldOutlastsItsBucketUntilItIsReleased(t *testing.T) {
	f := newHoldFixture(t)
	f.holdGarbage("k", "east", 0)
	f.releaseLocation("k", "A")
	f.executeRequest(&pb.DeleteBucketRequest{})
	f.executeRequest(&pb.CreateBucketRequest{})
	f.executeRequest(&pb.DeleteBucketRequest{})
	require.Empty(t, f.listGarbageLocations())
	f.releaseHold("east", "k")
	require.Equal(t, []string{"A"}, f.listGarbageLocations())
}

func TestFurtherStandbyReplacesNoHold(t *testing.T) {
	f := newHoldFixture(t)
	f.splitAt("m")
	for i := range maxStandbyHoldCount {
		f.holdGarbage("k", fmt.Sprint(i), 0)
	}
	f.requireRejection(pb.Error_PRECONDITION_FAILED, &pb.HoldGarbageRequest{Key: "k", Standby: "further"})
	f.holdGarbage("z", "further", 0)
	lower, upper := f.readRecord(""), f.readRecord("m")
	require.ErrorIs(t, lower.checkMergeKeepsHolds(&upper), pb.Error_INVALID_BUCKET_STATE)
	f.releaseHold("0", "k")
	f.mergeAll()
	require.Len(t, f.readRecord("").standbyHolds.decode(), maxStandbyHoldCount)
}

func TestLostWriteIsHeldUntilTheStandbyHasCaughtUpWithTheRecovery(t *testing.T) {
	f := newHoldFixture(t)
	f.scope.Time += time.Hour
	lostMark := f.holdGarbage("k", "east", f.holdGarbage("k", "east", 0))
	f.requireResolution(pb.ResolveLocationResponse_UNREFERENCED, "k", 0)
	f.recoverCell(0, f.copyCell(0))
	f.requireResolution(pb.ResolveLocationResponse_UNREFERENCED, "k", f.spans[0].historyID)
	var mark uint64
	for range 2 {
		mark = f.holdGarbage("k", "east", lostMark)
		f.requireResolution(pb.ResolveLocationResponse_PENDING, "k", 0)
	}
	f.holdGarbage("k", "east", mark)
	f.requireResolution(pb.ResolveLocationResponse_UNREFERENCED, "k", 0)
}

func TestFormerSourceFreesNothingThatItHasHeldForItsNewSource(t *testing.T) {
	f := newHoldFixture(t)
	f.holdGarbage("k", "lagging", 0)
	f.releaseLocation("k", "A")
	f.cutOver()
	claim := newDemotion()
	claim.IfWriterId, claim.Standby.Source = testWriterID, "lagging"
	f.executeRequest(claim)
	require.Empty(t, f.getStandby().Holds)
	require.Empty(t, f.listGarbageLocations())
}

func TestRecoveredBucketHasHeldGarbageUntilItsStandbyHasCaughtUp(t *testing.T) {
	f := newHoldFixture(t)
	hasHeldGarbage := func() bool {
		return f.executeRequest(&pb.HoldGarbageRequest{Key: "k"}).GetHoldGarbage().HasHeldGarbage
	}
	f.holdGarbage("k", "east", 0)
	require.False(t, hasHeldGarbage())
	f.recoverCell(0, f.copyCell(0))
	require.True(t, hasHeldGarbage())
	f.holdGarbage("k", "east", f.holdGarbage("k", "east", 0))
	require.False(t, hasHeldGarbage())
}

func TestRecoveryThatForgetsASplitKeepsTheHold(t *testing.T) {
	f := newHoldFixture(t)
	f.putObject("z", "Z")
	f.holdGarbage("k", "east", 0)
	earlier := f.copyCell(0)
	f.splitAt("m")
	f.recoverCell(1, earlier)
	f.maintainPartitions()
	f.deleteObject("z", "")
	require.Empty(t, f.listGarbageLocations())
	f.releaseHold("east", "z")
	require.Equal(t, []string{"Z"}, f.listGarbageLocations())
}
