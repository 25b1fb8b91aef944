package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/control/controltest"
	"github.com/vokara/cellindex/internal/control/status"
)

const returningNode = "node-04"

func (r *testRegion) countDataLeaders(name string) int {
	return len(r.listCells(func(cell controltest.CellState) bool { return cell.CellId > 0 && cell.Leader == name }))
}

func (r *testRegion) listNodesLackingLeaders() (names []string) {
	for _, node := range r.fetchStatus().Nodes {
		if node.LacksLeaders {
			names = append(names, node.Name)
		}
	}
	return names
}

// startSlowLoad gives the named nodes slow calls.
func (r *testRegion) startSlowLoad(names ...string) {
	r.setCallRates(0.65*fullCallRate, nil)
	time.Sleep(maxReturnUptime)
	slowMachine := linearMachine
	slowMachine.ExcessDelay = 5 * status.OrdinaryExcessDelay
	r.SetMachine(slowMachine, names...)
}

func (r *testRegion) restartInMaintenance(name string) {
	operation := r.requireAccepted(maintenance, name)
	r.StopNodes(name)
	time.Sleep(time.Second)
	r.startNodes(name)
	r.cancelOperation(operation)
}

var twelveCellTopology = topology{nodeCount: 4, rackCount: 4, cellCount: 12, machine: linearMachine}

func TestRestartedNodeTakesLeadersEarlyFromSlowerNodes(t *testing.T) {
	runInRegion(t, twelveCellTopology, func(t *testing.T, r *testRegion) {
		r.startSlowLoad("node-01", "node-02", "node-03")
		// A restart that was planned does not count as a crash.
		for range 2 {
			r.restartInMaintenance(returningNode)
			time.Sleep(minReturnUptime - time.Second)
			require.Zero(t, r.countDataLeaders(returningNode))
			require.Equal(t, []string{returningNode}, r.listNodesLackingLeaders())
			time.Sleep(minLeaderUptime - minReturnUptime)
			require.GreaterOrEqual(t, r.countDataLeaders(returningNode), 2)
			require.Empty(t, r.listNodesLackingLeaders())
		}
	})
}

func TestLeadersNeitherReturnEarlyNorOscillateWhileAllNodesAreSlow(t *testing.T) {
	runInRegion(t, twelveCellTopology, func(t *testing.T, r *testRegion) {
		r.startSlowLoad(r.ListNodeNames()...)
		r.restartInMaintenance(returningNode)
		time.Sleep(minLeaderUptime - time.Second)
		require.Zero(t, r.countDataLeaders(returningNode))
		require.Equal(t, []string{returningNode}, r.listNodesLackingLeaders())
		transferCount, _ := r.countActions(time.Minute)
		require.Positive(t, r.countDataLeaders(returningNode))
		require.LessOrEqual(t, transferCount, r.cellCount/2)
	})
}

func TestNodeLacksLeadersOnlyWhileAnotherLeaderIsSlow(t *testing.T) {
	runInRegion(t, twelveCellTopology, func(t *testing.T, r *testRegion) {
		r.restartInMaintenance(returningNode)
		time.Sleep(minReturnUptime)
		require.Empty(t, r.listNodesLackingLeaders())
		r.SetMachine(controltest.Machine{DeclinesLeadership: true}, "node-01", "node-02", "node-03")
		require.Equal(t, []string{returningNode}, r.listNodesLackingLeaders())
	})
}

func TestNodeThatCrashesAfterAnEarlyTransferGetsNoSecondOne(t *testing.T) {
	runInRegion(t, twelveCellTopology, func(t *testing.T, r *testRegion) {
		r.startSlowLoad("node-01", "node-02", "node-03")
		r.restartInMaintenance(returningNode)
		time.Sleep(minLeaderUptime / 2)
		require.Positive(t, r.countDataLeaders(returningNode))
		for range 3 {
			r.StopNodes(returningNode)
			time.Sleep(time.Second)
			r.startNodes(returningNode)
			time.Sleep(minLeaderUptime - time.Second)
			require.Zero(t, r.countDataLeaders(returningNode))
		}
	})
}

func TestRefusalInOneEvacuationDoesNotExcludeTheNodeFromTheNext(t *testing.T) {
	runInRegion(t, twelveCellTopology, func(t *testing.T, r *testRegion) {
		r.startSlowLoad()
		refusingMachine := linearMachine
		refusingMachine.IsRefusedAsLeader = true
		r.SetMachine(refusingMachine, "node-02", "node-03")
		r.requireAccepted(maintenance, "node-01")
		r.SetMachine(linearMachine, "node-02", "node-03")
		time.Sleep(2 * minRefusalDelay)
		require.Zero(t, r.countDataLeaders("node-01"))
		r.releaseNodes(maintenance, "node-01")
		r.requireAccepted(maintenance, "node-04")
		require.Zero(t, r.countDataLeaders("node-04"))
		require.Empty(t, r.listNodesLackingLeaders(), "no leader has slow calls")
		for _, name := range []string{"node-01", "node-02", "node-03"} {
			require.InDelta(t, r.cellCount/3, r.countDataLeaders(name), 1, name)
		}
	})
}

func TestEvacuationSpreadsLeadersOverNodesThatAllDecline(t *testing.T) {
	runInRegion(t, twelveCellTopology, func(t *testing.T, r *testRegion) {
		r.startSlowLoad()
		decliningMachine, others := linearMachine, []string{"node-01", "node-02", "node-03"}
		decliningMachine.DeclinesLeadership = true
		r.SetMachine(decliningMachine, others...)
		r.requireAccepted(maintenance, "node-04")
		require.Zero(t, r.countDataLeaders("node-04"))
		for _, name := range others {
			require.InDelta(t, r.cellCount/3, r.countDataLeaders(name), 1, name)
		}
	})
}

func TestRestartEndsTheBackoffOfARefusedNode(t *testing.T) {
	runInRegion(t, twelveCellTopology, func(t *testing.T, r *testRegion) {
		r.startSlowLoad("node-01", "node-02", "node-03")
		r.SetMachine(controltest.Machine{CoreCount: 1, CoreSpeed: 1, IsRefusedAsLeader: true}, returningNode)
		r.restartInMaintenance(returningNode)
		time.Sleep(minLeaderUptime + 2*minTransferDelay)
		r.SetMachine(linearMachine, returningNode)
		r.restartInMaintenance(returningNode)
		time.Sleep(minLeaderUptime)
		require.Positive(t, r.countDataLeaders(returningNode))
	})
}
