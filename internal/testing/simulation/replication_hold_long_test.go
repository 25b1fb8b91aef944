//go:build long

package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestStatusReportsAStoppedStandbyUntilItsHoldEnds(t *testing.T) {
	runWithTwoRegions(t, func(t *testing.T, p regionPair) {
		p.putLocation("k", "replicated")
		p.catchUp()
		p.putLocation("k", "later")
		PowerOff(p.destination.Machines...)
		hasProblem := func(status *pb.RegionStatus) bool {
			return slices.ContainsFunc(status.Problems, func(p *pb.Problem) bool { return p.Code == "standby_stopped" })
		}
		time.Sleep(10 * time.Minute)
		p.source.WaitUntil("the standby is reported", hasProblem)
		p.releaseHold()
		p.source.WaitUntilHealthy()
		require.Equal(t, []string{"replicated"}, p.collectSourceGarbage())
	})
}
