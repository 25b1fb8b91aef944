//go:build long

package maintenance

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
	"github.com/vokara/cellindex/internal/testing/verify/verifytest"
)

func TestLostRackBlocksMaintenanceAndIsRepaired(t *testing.T) {
	s := startScenario(t)
	s.RequireCLI("automation", "pause")
	s.RequireCLI("automation", "repair-delay", "1s")
	voters := s.initial.Cells[0].Voters
	lostNodes := s.listRack(s.FindNode(voters[0]).Rack)
	// Like a machine without power, a stopped process does not close its connections.
	assert.NoError(t, devcluster.SignalAll(syscall.SIGSTOP, s.findNodes(lostNodes)...))

	require.Contains(t, s.requireRefusal("maintenance", "begin", voters[1]), voters[0])
	s.load.RequireProgress()
	s.RequireCLI("automation", "resume")
	s.waitUntilEvacuated(lostNodes)
	s.requireNoFailedCall()
}

func TestLosingEveryNodeOfOneCellStopsNoOtherCell(t *testing.T) {
	s := startScenario(t)
	lostCell := s.initial.Cells[0]
	s.killNodes(lostCell.Voters...)
	s.WaitUntil(func(status *cellindexv1.RegionStatus) bool {
		return !slices.ContainsFunc(
			status.Cells, func(cell *cellindexv1.CellStatus) bool { return cell.Serving == (cell.Id == lostCell.Id) },
		)
	})
	s.start(lostCell.Voters...)
	s.load.RequireProgress()
	for id, calls := range s.load.RequireValidHistory().Cells {
		if id != lostCell.Id {
			require.Zero(t, calls.FailedCallCount, id)
		}
	}
}

func TestDrainResumesAfterCrashes(t *testing.T) {
	for name, chooseCrashedNodes := range map[string]func(*cellindexv1.RegionStatus) []string{
		"control leader": func(status *cellindexv1.RegionStatus) []string { return []string{status.Control.Leader} },
		"all nodes": func(status *cellindexv1.RegionStatus) (names []string) {
			for _, node := range status.Nodes {
				names = append(names, node.Name)
			}
			return names
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t)
			nodes := s.chooseThirtyPercent()
			s.RequireCLI(append([]string{"node", "drain", "--no-wait"}, nodes...)...)
			// Many cells are at different steps at once, and each crash comes later in a round.
			for crashIndex := range 5 {
				status := s.WaitUntil(
					func(status *cellindexv1.RegionStatus) bool { return status.Control.GetServing() },
				)
				time.Sleep(time.Duration(crashIndex) * 150 * time.Millisecond)
				crashedNodes := chooseCrashedNodes(status)
				s.killNodes(crashedNodes...)
				s.start(crashedNodes...)
			}
			s.waitUntilEvacuated(nodes)
			s.load.RequireProgress()
			s.load.RequireValidHistory()
		})
	}
}

func TestRollingRestartByPlanFailsNoCall(t *testing.T) {
	s := startScenario(t)
	var plan cellindexv1.MaintenancePlan
	s.readJSON(&plan, "maintenance", "plan")
	restartCount := 0
	for _, wave := range plan.Waves {
		s.RequireCLI(append([]string{"maintenance", "begin"}, wave.Nodes...)...)
		devcluster.TerminateAll(syscall.SIGTERM, s.findNodes(wave.Nodes)...)
		s.start(wave.Nodes...)
		s.RequireCLI(append([]string{"maintenance", "end"}, wave.Nodes...)...)
		restartCount += len(wave.Nodes)
	}
	require.Len(t, s.Nodes, restartCount)
	leadsTooMany := func(node *cellindexv1.NodeStatus) bool {
		return int(node.LeaderCount) > layout.CellCount/layout.NodeCount+1
	}
	s.WaitUntil(func(status *cellindexv1.RegionStatus) bool { return !slices.ContainsFunc(status.Nodes, leadsTooMany) })
	s.requireNoFailedCall()
}

func TestRecoveredControlCellKeepsReservations(t *testing.T) {
	s := startScenario(t)
	voters := s.initial.Cells[0].Voters
	s.RequireCLI("maintenance", "begin", voters[0])
	s.requireRefusal("control", "recover")

	s.killNodes(s.initial.Control.Voters...)
	for _, name := range s.initial.Control.Voters {
		require.NoError(t, os.RemoveAll(s.FindNode(name).DataDirectory))
	}
	require.NotZero(t, s.RunCLI("node", "remove", voters[0]).ExitCode)
	s.load.RequireProgress()

	require.Contains(t, s.requireRefusal("control", "recover"), "--confirm-stopped")
	s.RequireCLI("control", "recover", "--confirm-stopped", strings.Join(s.initial.Control.Voters, ","))
	s.WaitUntil(devcluster.IsFullyReplicated)
	require.Contains(t, s.requireRefusal("maintenance", "begin", voters[1]), voters[0])
	s.RequireCLI("maintenance", "end", voters[0])
	s.RequireCLI("node", "drain", "--no-wait", voters[1])
	s.waitUntilEvacuated(voters[1:2])
	s.requireNoFailedCall()
}

func TestNodesJoinAndReturnOnAnotherAddress(t *testing.T) {
	s := startScenario(t)
	first, err := s.AddNode("node-new", "rack-1")
	require.NoError(t, err)
	s.waitUntilBalanced()

	first.Stop()
	s.Nodes = slices.Clone(s.Nodes[:len(s.Nodes)-1])
	moved, err := s.AddNode(first.Name, first.Rack)
	require.NoError(t, err)
	require.NotEqual(t, first.Address, moved.Address)
	s.waitUntilBalanced()
	s.requireNoFailedCall()
}

func TestCellOfFiveReplicasCanSpareTwo(t *testing.T) {
	region := devtest.Start(
		t,
		devcluster.Config{
			Layout:        devcluster.Layout{NodeCount: 9, RackCount: 3, CellCount: 1},
			InitArguments: []string{"--replicas", "5"},
		},
	)
	voters := region.WaitUntil(devcluster.IsFullyReplicated).Cells[0].Voters
	load := verifytest.StartLoad(t, region)
	region.RequireCLI("maintenance", "begin", voters[0], voters[1])
	require.Equal(t, exitRefused, region.RunCLI("maintenance", "begin", voters[2]).ExitCode)
	region.FindNode(voters[0]).Kill()
	region.FindNode(voters[1]).Kill()
	load.RequireProgress()

	region.RequireCLI("node", "remove", voters[0], voters[1])
	require.Len(t, region.WaitUntil(devcluster.IsFullyReplicated).Cells[0].Voters, 5)
	require.Zero(t, load.RequireValidHistory().Total.FailedCallCount)
}

// waitUntilBalanced waits until no copy runs, and every node answers and has
// about its share of the replicas.
func (s *scenario) waitUntilBalanced() {
	minReplicaCount := max(1, layout.CellCount*replicaCount/(len(s.Nodes)-len(s.initial.Control.Voters))-1)
	isUnderused := func(node *cellindexv1.NodeStatus) bool {
		return !node.Reachable || (int(node.ReplicaCount) < minReplicaCount && !s.FindNode(node.Name).ControlOnly)
	}
	isChanging := func(cell *cellindexv1.CellStatus) bool { return len(cell.Replicas) != replicaCount }
	s.WaitUntil(func(status *cellindexv1.RegionStatus) bool {
		return devcluster.IsFullyReplicated(status) && len(status.Nodes) == len(s.Nodes) &&
			!slices.ContainsFunc(status.Nodes, isUnderused) && !slices.ContainsFunc(status.Cells, isChanging)
	})
}
