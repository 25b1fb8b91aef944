package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// runInZones adds four racks to the zone of node a, so that it has most of the racks.
func runInZones(t *testing.T, test func(*testing.T, *testRegion)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newTestRegion(t)
		r.zonesByRack = map[string]string{
			"a": "x", "d": "x", "e": "x", "f": "x", "g": "x", "w": "x", "b": "y", "c": "z",
		}
		for _, name := range []string{"b2", "c2", "d", "e", "f", "g"} {
			r.spares = append(r.spares, r.newMachine(name))
		}
		r.startAll()
		r.initialize(1)
		test(t, r)
	})
}

func TestCellRestartsWithoutTheZoneThatHasMostRacks(t *testing.T) {
	runInZones(t, func(t *testing.T, r *testRegion) {
		r.restartOnly("b", "b2", "c", "c2")
		require.NoError(t, r.putObject(testCell, "key"))
	})
}

func TestOldCopyWaitsForAWitnessOutsideTheZoneThatWasDown(t *testing.T) {
	runInZones(t, func(t *testing.T, r *testRegion) {
		oldCopy := r.b.disk.copySyncedData()
		r.restartOnly("b", "b2", "c", "c2")
		require.NoError(t, r.putObject(testCell, "key"))
		r.restartOnly()
		r.b.disk = oldCopy
		r.restartOnly("a", "b", "d", "e", "f", "g", "w")
		r.requireNoLeaderFor(30 * time.Second)

		r.findMachine("b2").start()
		r.b.waitForState(testCell, peerpb.ReplicaReport_SUSPECT)
		r.c.start()
		r.requireKeys(testCell, "key")
	})
}

func TestMarkWitnessesAreInDifferentZones(t *testing.T) {
	runInZones(t, func(t *testing.T, r *testRegion) {
		var zones []string
		for _, witness := range r.routingMap.NewWitnessSelector(nil).SelectWitnesses(testCell) {
			zones = append(zones, witness.Zone)
		}
		require.ElementsMatch(t, []string{"x", "y", "z"}, zones)
	})
}

func TestLeaderChecksAReplacementAgainstTheRacksOfTheRoutingMap(t *testing.T) {
	runWithSpares(t, []string{"b2"}, func(t *testing.T, r *testRegion) {
		target := r.findMachine("b2").describe()
		replaceThirdVoter := func() error {
			_, err := (&nodeService{node: r.a.node}).ChangeCell(t.Context(), &peerpb.ChangeCellRequest{
				RegionId: r.id, CellId: uint32(testCell), ControlEpoch: 1,
				Change: &peerpb.ChangeCellRequest_ReplaceMember_{ReplaceMember: &peerpb.ChangeCellRequest_ReplaceMember{
					OldReplicaId: 3,
					Target:       &peerpb.Member{Node: target.Name, Rack: target.Rack, Address: target.Address},
				}},
			})
			return err
		}
		require.ErrorContains(t, replaceThirdVoter(), "rack rack-b would hold 2 of 3 voters")

		moved := r.b.describe()
		moved.Rack = "rack-new"
		changed, err := r.routingMap.Apply(routing.Change{SetNodes: []routing.Node{moved}})
		require.NoError(t, err)
		r.routingMap = changed
		r.pushMap(r.listMachines()...)
		require.NoError(t, replaceThirdVoter())
	})
}
