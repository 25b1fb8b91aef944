package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client/replication"
)

func TestCutoverFinishesAfterTheDeletionOfItsDestination(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		p.putLocation("k", "A")
		cutover := p.startPaused(replication.CutOver, p.isSourceStandby)
		require.NoError(t, p.reverse().deleteSource(t.Context()))
		require.NoError(t, cutover.finish())
		require.True(t, p.reverse().isSourceOwner())
		p.requireEqualBuckets()
	})
}

func TestCutoverReturnsTheSourceIfItsDestinationIsReplaced(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		p.putLocation("k", "A")
		p.interruptCutoverAfterDemotion()
		backward := p.reverse()
		require.NoError(t, backward.deleteSource(t.Context()))
		backward.callSource(&pb.CreateBucketRequest{})
		backward.putLocation("k", "unrelated")
		require.ErrorIs(t, p.run(t.Context(), replication.CutOver), replication.ErrRefused)
		p.putLocation("k", "B")
	})
}

func TestCutoverDoesNotReturnTheSourceIfItsDeletedDestinationWasAnOwner(t *testing.T) {
	for _, isDemotedAgain := range []bool{false, true} {
		t.Run("", func(t *testing.T) {
			runWithTwoRegions(t, func(t *testing.T, p regionPair) {
				p.putLocation("k", "A")
				require.NoError(t, p.run(t.Context(), replication.CutOver))
				backward := p.reverse()
				backward.callSource(&pb.DeleteObjectRequest{Key: "k"})
				if isDemotedAgain {
					backward.callSource(&pb.PutBucketStandbyRequest{Standby: &pb.BucketStandby{WriterId: 1}})
				}
				backward.callSource(&pb.DeleteBucketRequest{})
				p.requireRefusal(replication.CutOver, "no longer has")
			})
		})
	}
}
