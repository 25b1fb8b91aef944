package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/faultnet"
)

// The first delay is like the one that a round of a large region causes on one core, whichever node leads.
func TestControlLeaderStaysAtAModerateDelayAndLeavesAtAHighOne(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		getLeader := func() string {
			isServing := func(status *cellindexv1.RegionStatus) bool { return status.Control.GetServing() }
			return region.WaitUntil("the control cell serves", isServing).Control.Leader
		}
		leader := getLeader()
		links := ListLinks([]string{leader}, ListHosts(region.ControlMachines()...))
		region.DegradeLinks(links, faultnet.Conditions{Jitter: 150 * time.Millisecond})
		time.Sleep(10 * time.Second)
		require.Equal(t, leader, getLeader())

		region.DegradeLinks(links, faultnet.Conditions{Jitter: 600 * time.Millisecond})
		time.Sleep(20 * time.Second)
		require.NotEqual(t, leader, getLeader())
	})
}
