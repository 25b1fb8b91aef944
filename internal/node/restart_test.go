package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

func TestColdRestartWithADeadMinorityKeepsAcknowledgedWrites(t *testing.T) {
	runInRegion(t, 3, func(t *testing.T, r *testRegion) {
		var keys []string
		for round, dead := range []*testMachine{r.a, r.b, r.c} {
			keys = append(keys, fmt.Sprint("key-", round))
			for _, cell := range r.routingMap.DataCells() {
				require.NoError(t, r.putObject(cell.ID, keys[round]))
			}
			for _, machine := range r.listMachines() {
				machine.powerOff()
			}
			for _, machine := range []*testMachine{r.a, r.b, r.c} {
				if machine != dead {
					machine.start()
				}
			}
			for _, cell := range r.routingMap.DataCells() {
				r.requireKeys(cell.ID, keys...)
			}
		}
	})
}

func TestNodeThatStartsAloneIsNotReady(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		for _, machine := range r.listMachines() {
			machine.powerOff()
		}
		r.a.start()
		time.Sleep(5 * time.Second)
		require.EqualError(t, r.a.node.checkReadiness(),
			"the replica of cell-001 knows no leader, and the node has just started or "+
				"reaches no node outside its failure domain")

		r.b.start()
		r.waitUntil("node a is ready", func() bool { return r.a.node.checkReadiness() == nil })
	})
}

func TestShutdownTransfersLeadershipAndRefusesItAfterwards(t *testing.T) {
	runInRegion(t, 2, func(t *testing.T, r *testRegion) {
		require.Equal(t, "a", r.getStatus().Cells[0].Leader)
		r.a.node.host.TransferLeaderships(t.Context())
		r.waitUntilHealthy()
		for _, cell := range r.getStatus().Cells {
			require.Equal(t, "b", cell.Leader)
		}

		require.ErrorContains(t,
			r.b.node.host.FindReplica(testCell).TransferLeadership(t.Context(), 1),
			"did not become the leader",
		)
		require.NoError(t, r.a.node.Shutdown(t.Context()))
		require.NoError(t, r.putObject(testCell, "key"))
	})
}

func (r *testRegion) waitForCommittedAddress(machine *testMachine) {
	r.t.Helper()
	r.waitUntil("the cell has committed "+machine.address, func() bool {
		members := machine.findReplica(testCell).Status.GetCell().GetMembers()
		return slices.ContainsFunc(members, func(member *peerpb.Member) bool {
			return member.Address == machine.address && member.ReplicaId <= 3
		})
	})
}

func TestNodeReturnsOnAnotherAddress(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		r.b.powerOff()
		require.NoError(t, r.putObject(testCell, "missed"))
		r.b.address = "b:2"
		r.b.start()
		r.waitForCommittedAddress(r.b)

		r.c.powerOff()
		require.NoError(t, r.putObject(testCell, "key"))
	})
}

func TestCellReturnsWithAllAddressesChanged(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		require.NoError(t, r.putObject(testCell, "key"))
		for _, machine := range r.listMachines() {
			machine.powerOff()
			machine.config.JoinAddresses = []string{r.w.address}
		}
		r.a.address, r.b.address, r.c.address = r.b.address, "d:1", "c:2"
		r.startAll()
		for _, machine := range []*testMachine{r.a, r.b, r.c} {
			r.waitForCommittedAddress(machine)
		}

		// Clients need the map that the control cell would publish.
		var err error
		r.routingMap, err = r.routingMap.Apply(routing.Change{SetNodes: r.describeNodes()})
		require.NoError(t, err)
		r.pushMap(r.w)
		r.requireKeys(testCell, "key")
	})
}
