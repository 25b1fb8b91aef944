package control

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/control/controltest"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/testing/faultnet"
)

// copyPeaks holds the highest numbers of concurrent copies.
type copyPeaks struct{ inRegion, toNode int }

// measureRepair stops nodes for good, and returns once they have no replica.
func (r *testRegion) measureRepair(nodes ...string) (peaks copyPeaks) {
	r.StopNodes(nodes...)
	r.waitUntil("the repair is complete", func() bool {
		receiveCounts := map[string]int{}
		for i, cell := range r.listCells(hasLearner) {
			destination := cell.FindMember(cell.Replacement.NewReplicaId).Node
			receiveCounts[destination]++
			peaks = copyPeaks{max(peaks.inRegion, i+1), max(peaks.toNode, receiveCounts[destination])}
		}
		return r.countReplicas(nodes...) == 0
	})
	return peaks
}

func TestRepairOfRackStaysWithinLimits(t *testing.T) {
	runInRegion(t, topology{nodeCount: 24, rackCount: 6, cellCount: 32}, func(t *testing.T, r *testRegion) {
		peaks := r.measureRepair(r.ListNodeNames("rack-1")...)
		require.Equal(t, r.nodeCount/nodesPerCopy, peaks.inRegion)
		require.LessOrEqual(t, peaks.toNode, maxCopiesPerNode)
		require.Equal(t, 1, r.getMaxOverlap())
	})
}

func TestMassFailureSlowsRepair(t *testing.T) {
	runInRegion(
		t,
		topology{nodeCount: 18, rackCount: 6, cellCount: 12, replicaCount: 5},
		func(t *testing.T, r *testRegion) {
			r.StopNodes(r.ListNodeNames("rack-4", "rack-5")...)
			r.waitUntil("repair starts", func() bool { return r.Statistics().CopyCount > 0 })
			time.Sleep(testCopyDuration / 2)
			require.Equal(t, massFailureCopyLimit, r.Statistics().CopyCount)
			r.waitUntil("repair continues", func() bool { return r.Statistics().CopyCount > 3*massFailureCopyLimit })
		},
	)
}

func TestStoppedEmptyNodesAreNoMassFailure(t *testing.T) {
	runInRegion(t, topology{nodeCount: 12, rackCount: 6, cellCount: 12}, func(t *testing.T, r *testRegion) {
		drained := r.ListNodeNames("rack-5", "rack-6")
		r.waitForSuccess(r.requireAccepted(drain, drained...))
		r.StopNodes(drained...)
		require.Greater(t, r.measureRepair("node-04").inRegion, massFailureCopyLimit)
	})
}

func TestRepairStartsWithCellsAtMostRisk(t *testing.T) {
	runInRegion(
		t,
		topology{nodeCount: 10, rackCount: 10, cellCount: 16, replicaCount: 5},
		func(t *testing.T, r *testRegion) {
			failed := []string{"node-09", "node-10"}
			r.StopNodes(failed...)
			r.waitUntil("repair starts", func() bool { return r.Statistics().CopyCount > 0 })
			time.Sleep(time.Millisecond)
			startedCounts, waitingCounts := map[int]int{}, map[int]int{}
			for _, cell := range r.ListCells()[1:] {
				if healthyCount := len(subtract(listVoterNodes(cell), failed)); hasLearner(cell) {
					startedCounts[healthyCount]++
				} else {
					waitingCounts[healthyCount]++
				}
			}
			require.Positive(t, startedCounts[3])
			require.Zero(t, waitingCounts[3])
			require.Positive(t, waitingCounts[4])
		},
	)
}

func TestNodeThatOnlyTheControlCellCannotReachIsNotRepaired(t *testing.T) {
	runInRegion(t, smallTopology, func(t *testing.T, r *testRegion) {
		voters := r.listFirstCellVoters()
		r.network.SetConditions(faultnet.Link{From: "leader", To: voters[1]}, faultnet.Conditions{Blocked: true})
		time.Sleep(2 * settleDuration)
		require.Equal(t, voters, r.listFirstCellVoters())
		r.requireRefused(maintenance, voters[2])
	})
}

func TestLaggingVoterIsRepairedOnlyWhileMostVotersKeepUp(t *testing.T) {
	runInRegion(t, topology{nodeCount: 6, rackCount: 3, cellCount: 1}, func(t *testing.T, r *testRegion) {
		voters := r.listFirstCellVoters()
		r.SetMachine(controltest.Machine{IsLagging: true}, voters...)
		time.Sleep(extendedRepairDelay + time.Minute)
		require.Zero(t, r.Statistics().CopyCount)

		r.SetMachine(controltest.Machine{}, voters[:2]...)
		time.Sleep(extendedRepairDelay + time.Minute)
		require.NotContains(t, r.listFirstCellVoters(), voters[2])
	})
}

func TestRecoveredCellGrowsToExactlyTheReplicaCount(t *testing.T) {
	runInRegion(t, topology{nodeCount: 8, rackCount: 8, cellCount: 1}, func(t *testing.T, r *testRegion) {
		recovered := r.ListCells()[1].CloneVT()
		recovered.Incarnation, recovered.Members = 2, recovered.Members[:1]
		r.CreateCell(recovered, nil)
		r.waitUntil("the cell has a learner", func() bool { return hasLearner(r.ListCells()[1]) })
		lostLearner := r.ListCells()[1].Members[1].Node
		r.StopNodes(lostLearner)

		r.waitUntil("the cell has three voters", func() bool { return len(r.listFirstCellVoters()) >= 3 })
		time.Sleep(settleDuration)
		require.Len(t, r.ListCells()[1].Members, 3)
		require.NotContains(t, r.listFirstCellVoters(), lostLearner)
	})
}

func TestLeadersAreSpreadAgainAfterRestart(t *testing.T) {
	runInRegion(t, topology{nodeCount: 6, rackCount: 3, cellCount: 12}, func(t *testing.T, r *testRegion) {
		getMaxLeaderCount := func() int {
			counts := map[string]int{}
			for _, cell := range r.ListCells()[1:] {
				counts[cell.Leader]++
			}
			return slices.Max(slices.Collect(maps.Values(counts)))
		}
		r.StopNodes(r.ListNodeNames("rack-1")...)
		require.Greater(t, getMaxLeaderCount(), 2)
		r.startNodes(r.ListNodeNames("rack-1")...)
		r.waitUntil("every node leads two cells", func() bool { return getMaxLeaderCount() == 2 })

		expected := r.Statistics().TransferCount
		time.Sleep(settleDuration)
		require.Equal(t, expected, r.Statistics().TransferCount)
		require.Zero(t, r.Statistics().CopyCount)
	})
}

func TestOperationListShowsStuckAndEndedRepairs(t *testing.T) {
	runInRegion(t, topology{nodeCount: 3, rackCount: 3, cellCount: 1}, func(_ *testing.T, r *testRegion) {
		node := r.ListNodeNames("rack-1")[0]
		waitForState := func(expected string) {
			r.waitUntil("the repair is "+expected, func() bool {
				response, _ := r.controller.ListOperations(r.t.Context(), nil)
				return slices.ContainsFunc(status.ListActivities(response), func(activity status.Activity) bool {
					return activity.Subject == "cell-001 on "+node && activity.State == expected
				})
			})
		}
		r.StopNodes(node)
		waitForState("stuck")
		r.startNodes(node)
		waitForState("canceled")
	})
}
