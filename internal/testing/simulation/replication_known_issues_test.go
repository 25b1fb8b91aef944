package simulation

import (
	"slices"
	"testing"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

func TestOverwrittenDestinationFreesItsOwnGarbage(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		backward := p.reverse()
		backward.callSource(&pb.CreateBucketRequest{})
		backward.putLocation("k", "only in the destination")
		backward.callSource(&pb.DeleteObjectRequest{Key: "k"})
		p.Overwrite = true
		p.catchUp()
		knownissue.ExpectFailure(t, "demotion-drops-garbage", len(backward.collectSourceGarbage()) == 0)
	})
}

func TestRecoveredSourceFreesNoLocationOfItsStandby(t *testing.T) {
	runWithLostHold(t, func(t *testing.T, p regionPair) {
		p.putLocation("k", "later")
		knownissue.ExpectFailure(t, "recovery-loses-hold", slices.Contains(p.collectSourceGarbage(), "replicated"))
	})
}
