package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/controltest"
	"github.com/vokara/cellindex/internal/control/status"
)

var zonedTopology = topology{nodeCount: 18, rackCount: 6, zoneCount: 3, cellCount: 12}

func (r *testRegion) getMap() *routing.Map { return r.controller.config.Maps.Current() }

func (r *testRegion) fetchStatus() *cellindexv1.RegionStatus {
	return status.Evaluate(r.getMap(), status.CollectReports(r.t.Context(), r.controller.config.Pool, r.getMap()))
}

// listProblems returns the messages of the problems with code, by subject.
func (r *testRegion) listProblems(code string) map[string]string {
	messages := map[string]string{}
	for _, problem := range r.fetchStatus().Problems {
		if problem.Code == code {
			messages[problem.Subject] = problem.Message
		}
	}
	return messages
}

func (r *testRegion) requireLocation(name, expectedRack, expectedZone string) {
	r.t.Helper()
	time.Sleep(2 * minRoundInterval)
	actual, _ := r.getMap().Node(name)
	require.Equal(r.t, []string{expectedRack, expectedZone}, []string{actual.Rack, actual.Zone})
}

func TestRegionGetsZonesOnceEveryNodeHasOneAndThenSpreadsItsCells(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		t.Run(fmt.Sprint(replicaCount, " voters"), func(t *testing.T) {
			shape := topology{nodeCount: 36, rackCount: 12, cellCount: 40, replicaCount: replicaCount}
			runInRegion(t, shape, checkIntroductionOfZones)
		})
	}
}

func checkIntroductionOfZones(t *testing.T, r *testRegion) {
	// The first zone has the racks 1 to 4, and so the majority of the control cell.
	names := r.ListNodeNames()
	setZone := func(index int) {
		r.SetLocation(names[index], r.DescribeNode(names[index]).Rack, fmt.Sprint("zone-", index%r.rackCount/4+1))
	}
	for index := range names[1:] {
		setZone(index + 1)
	}
	time.Sleep(settleDuration)
	require.False(t, r.getMap().HasZones(), "a node without a zone may run a build that drops them")
	require.Equal(t, names[:1], r.fetchStatus().NodesWithoutZone)
	require.Zero(t, r.Statistics().CopyCount)

	r.updateAutomation(&cellindexv1.Automation{Paused: new(true)})
	setZone(0)
	r.requireLocation(names[0], "rack-1", "zone-1")
	require.NotEmpty(t, r.fetchStatus().WorstZoneFailure.Cells)
	require.Contains(t, r.listProblems("zone_holds_majority")["zone-1"], "such as control")

	r.updateAutomation(&cellindexv1.Automation{Paused: new(false)})
	r.replaceLeader()
	r.waitUntil("the region is healthy", func() bool {
		require.LessOrEqual(t, len(r.listCells(hasLearner)), r.nodeCount/4)
		return len(r.fetchStatus().Problems)+len(r.listCells(hasLearner)) == 0
	})
	r.zoneCount = 3
	r.requireDomainRule()
	require.Empty(t, r.fetchStatus().WorstZoneFailure.Cells)
	r.waitUntil("no two cells share a majority", func() bool { return r.getMaxOverlap() == r.replicaCount/2 })
}

func TestChangedLocationIsAppliedOrReported(t *testing.T) {
	runInRegion(t, zonedTopology, func(t *testing.T, r *testRegion) {
		const name = "node-01"
		for expected, location := range map[string][2]string{
			"the region has zones: start node-01 with --zone": {"rack-1", ""},
			"a rack lies in one zone":                         {"rack-1", "zone-2"},
			"zone zone-2 would hold 2 replicas of control":    {"rack-2", "zone-2"},
		} {
			r.SetLocation(name, location[0], location[1])
			time.Sleep(2 * minRoundInterval)
			r.requireLocation(name, "rack-1", "zone-1")
			require.Contains(t, r.listProblems("node_location_refused")[name], expected)
		}

		r.SetLocation(name, "rack-new", "zone-1")
		r.requireLocation(name, "rack-new", "zone-1")
		for _, other := range r.ListNodeNames("rack-2") {
			r.SetLocation(other, "rack-2", "zone-new")
		}
		r.requireLocation("node-02", "rack-2", "zone-new")
		require.Empty(t, r.fetchStatus().Problems)

		r.waitForSuccess(r.requireAccepted(drain, name))
		r.SetLocation(name, "rack-3", "zone-3")
		r.requireLocation(name, "rack-3", "zone-3")
	})
}

func TestNewNodeNeedsTheZoneOfItsRack(t *testing.T) {
	runInRegion(t, zonedTopology, func(t *testing.T, r *testRegion) {
		node := r.addRunningNode("node-new", "rack-1")
		node.Zone = ""
		require.ErrorContains(t, r.registerNode(newRegistration(node)), "node-new has no zone")
		node.Zone = "zone-2"
		require.ErrorContains(t, r.registerNode(newRegistration(node)), "a rack lies in one zone")
		node.Zone = "zone-1"
		require.NoError(t, r.registerNode(newRegistration(node)))
		r.requireLocation(node.Name, "rack-1", "zone-1")
	})
}

func TestNewNodeDoesNotGiveARegionItsOnlyZone(t *testing.T) {
	runInRegion(t, smallTopology, func(t *testing.T, r *testRegion) {
		r.addRunningNode("node-new", "rack-1")
		r.SetLocation("node-new", "rack-1", "zone-1")
		require.NoError(t, r.registerNode(newRegistration(r.DescribeNode("node-new").Node)))
		r.requireLocation("node-new", "rack-1", "")
	})
}

func TestLostZoneIsNotRebuiltElsewhere(t *testing.T) {
	for name, shape := range map[string]topology{
		"three zones": zonedTopology,
		"five voters": {nodeCount: 18, rackCount: 6, zoneCount: 3, cellCount: 12, replicaCount: 5},
		"five zones":  {nodeCount: 20, rackCount: 10, zoneCount: 5, cellCount: 12},
	} {
		t.Run(name, func(t *testing.T) {
			runInRegion(t, shape, func(t *testing.T, r *testRegion) {
				time.Sleep(settleDuration)
				copyCount, lost := r.Statistics().CopyCount, r.ListNodeNames("zone-2")
				r.StopNodes(lost...)
				time.Sleep(10 * testRepairDelay)
				require.Contains(t, r.listProblems("zone_unreachable"), "zone-2")
				require.Empty(t, r.listProblems("rack_unreachable"))
				r.startNodes(lost[0])
				time.Sleep(10 * testRepairDelay)
				r.startNodes(lost[1 : len(lost)-1]...)
				time.Sleep(testRepairDelay / 2)
				require.Equal(t, copyCount, r.Statistics().CopyCount)

				r.waitUntilEmpty(lost[len(lost)-1])
			})
		})
	}
}

func TestZoneThatStaysDownIsRebuiltSlowlyIfThreeRemain(t *testing.T) {
	shape := topology{nodeCount: 10, rackCount: 10, zoneCount: 5, cellCount: 6}
	runInRegion(t, shape, func(t *testing.T, r *testRegion) {
		lost := r.ListNodeNames("zone-2")
		r.StopNodes(lost...)
		time.Sleep(extendedRepairDelay - time.Second)
		r.waitUntil("the zone is empty", func() bool {
			require.LessOrEqual(t, len(r.listCells(hasLearner)), massFailureCopyLimit)
			return r.countReplicas(lost...) == 0
		})
	})
}

func TestRackIsRepairedWithinItsZone(t *testing.T) {
	runInRegion(t, zonedTopology, func(_ *testing.T, r *testRegion) {
		r.StopNodes(r.ListNodeNames("rack-2")...)
		r.waitUntilEmpty(r.ListNodeNames("rack-2")...)
	})
}

func TestOperationsSelectAZone(t *testing.T) {
	runInRegion(t, zonedTopology, func(t *testing.T, r *testRegion) {
		startOperation := func(kind cellindexv1.Operation_Kind, zone string) (*cellindexv1.Operation, error) {
			request := r.newRequest(kind)
			request.Selector.Zones = []string{zone}
			return r.startConfirmed(request)
		}
		_, err := startOperation(drain, "zone-9")
		require.ErrorContains(t, err, `the region has no zone "zone-9"`)
		_, err = startOperation(drain, "zone-1")
		require.ErrorContains(t, err, "are in a zone that has its limit")
		operation, err := startOperation(maintenance, "Zone_01")
		require.NoError(t, err)
		require.Equal(t, r.ListNodeNames("zone-1"), operation.Nodes)
		r.requireRefused(maintenance, r.ListNodeNames("rack-2")...)
	})
}

func TestControlCellLeavesControlOnlyNodesThatShareAZone(t *testing.T) {
	runInRegion(t, topology{nodeCount: 6, rackCount: 6, cellCount: 1}, func(t *testing.T, r *testRegion) {
		controlNodes := []string{"control-1", "control-2", "control-3"}
		for _, name := range controlNodes {
			node := r.addRunningNode(name, name)
			r.SetMachine(controltest.Machine{IsControlOnly: true}, name)
			require.NoError(t, r.registerNode(newRegistration(node)))
		}
		countControlOnlyVoters := func() int { return len(intersect(listVoterNodes(r.ListCells()[0]), controlNodes)) }
		r.waitUntil("the control cell has moved", func() bool { return countControlOnlyVoters() == 3 })
		for index, name := range r.ListNodeNames() {
			zone := fmt.Sprint("zone-", index%3+1)
			if slices.Contains(controlNodes, name) {
				zone = "zone-1"
			}
			r.SetLocation(name, r.DescribeNode(name).Rack, zone)
		}
		time.Sleep(10 * settleDuration)
		r.zoneCount = 3
		r.requireDomainRule()
		require.Equal(t, 1, countControlOnlyVoters())
		require.Zero(t, len(r.listCells(hasLearner)))
	})
}

func TestTwoZonesAreHealthyAndStateTheirLimit(t *testing.T) {
	runInRegion(t, topology{nodeCount: 8, rackCount: 4, zoneCount: 2, cellCount: 4}, func(t *testing.T, r *testRegion) {
		r.waitForSuccess(r.requireAccepted(drain, "node-01"))
		region := r.fetchStatus()
		require.Empty(t, region.Problems)
		require.Regexp(t, "zone-. would stop .* with data nodes in 2 zones, every cell has its majority in one zone",
			status.DescribeZoneFailure(region))
	})
}
