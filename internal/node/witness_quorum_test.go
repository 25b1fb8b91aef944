package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

func runWithSpares(t *testing.T, names []string, test func(*testing.T, *testRegion)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newTestRegion(t)
		for _, name := range names {
			r.spares = append(r.spares, r.newMachine(name))
		}
		r.startAll()
		r.initialize(1)
		test(t, r)
	})
}

// publishControlCell gives every node the map of a control cell that has state and runs on nodes.
func (r *testRegion) publishControlCell(state *peerpb.ControlState, nodes ...string) {
	backup, err := state.MarshalVT()
	require.NoError(r.t, err)
	r.routingMap, err = r.routingMap.Apply(routing.Change{
		SetCells: []routing.Cell{{ID: routing.ControlCell, Nodes: nodes}}, ControlBackup: backup,
	})
	require.NoError(r.t, err)
	r.pushMap(r.listMachines()...)
	time.Sleep(3 * time.Second)
}

func TestSilentDataNodesOfTheControlCellCountAsWitnesses(t *testing.T) {
	runWithSpares(t, []string{"a2", "b2", "c2"}, func(t *testing.T, r *testRegion) {
		state := &peerpb.ControlState{ControlOnlyNodes: &peerpb.NodeSet{Names: []string{"w"}}}
		r.publishControlCell(state, "a2", "b2", "w")
		r.c.powerOff()
		r.findMachine("c2").powerOff()
		oldCopy := r.b.disk.copySyncedData()
		require.NoError(t, r.putObject(testCell, "key"))
		time.Sleep(3 * time.Second)
		r.restartOnly()
		r.b.disk = oldCopy
		r.restartOnly("b", "c", "c2")
		r.requireNoLeaderFor(30 * time.Second)

		r.findMachine("b2").start()
		r.b.waitForState(testCell, peerpb.ReplicaReport_SUSPECT)
	})
}

// Nodes b and c cannot distinguish this run from a rollback of b in place, after which they must wait.
// init therefore refuses this layout.
func TestRacksOfTwoNodesRestartOnceTheirWitnessesAnswer(t *testing.T) {
	runWithSpares(t, []string{"a2", "b2", "c2"}, func(t *testing.T, r *testRegion) {
		state := &peerpb.ControlState{ControlOnlyNodes: &peerpb.NodeSet{Names: []string{"w"}}}
		r.publishControlCell(state, "a2", "b2", "c2")
		r.restartOnly("b", "c")
		r.requireNoLeaderFor(10 * time.Second)

		for _, name := range []string{"b2", "c2"} {
			r.findMachine(name).wipeDisk()
			r.findMachine(name).start()
		}
		require.NoError(t, r.putObject(testCell, "key"))
	})
}

func TestRacksOfThreeNodesRestartWithoutOneRackAndTheDataNodesOfTheControlCell(t *testing.T) {
	runInLargeRegion(t, func(t *testing.T, r *testRegion) {
		state := &peerpb.ControlState{ControlOnlyNodes: &peerpb.NodeSet{Names: []string{"w"}}}
		r.publishControlCell(state, "a2", "b2", "c2")
		r.restartOnly("a", "a3", "b", "b3")
		require.NoError(t, r.putObject(testCell, "key"))
	})
}

func TestRestartWithoutOneRackWaitsForNoDispensableNode(t *testing.T) {
	dispensable := []string{"d1", "d2"}
	for name, state := range map[string]*peerpb.ControlState{
		"drained":                               {ExcludedNodes: dispensable},
		"control-only outside the control cell": {ControlOnlyNodes: &peerpb.NodeSet{Names: []string{"d1", "d2", "w"}}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSpares(t, dispensable, func(t *testing.T, r *testRegion) {
				r.publishControlCell(state, "w")
				r.restartOnly("a", "b")
				require.NoError(t, r.putObject(testCell, "key"))
			})
		})
	}
}
