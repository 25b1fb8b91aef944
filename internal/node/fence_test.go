package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// recoverWithoutAAndB leaves a and b powered off, and c the only voter.
func (r *testRegion) recoverWithoutAAndB() (incarnation uint64) {
	time.Sleep(time.Second)
	r.writeOnlyToAAndB("discarded")
	plan, err := r.recoverCell("a", "b")
	require.NoError(r.t, err)
	require.NoError(r.t, r.putObject(testCell, "after-first-recovery"))
	return plan.Incarnation
}

func (m *testMachine) waitForArchive() {
	m.region.t.Helper()
	m.region.waitUntil("the replica on "+m.name+" is archived", func() bool {
		return len(m.listDirectory("/data/archive")) == 1
	})
}

func TestRecoveryFromAReplicaThatMissedARecoveryGetsALaterIncarnation(t *testing.T) {
	runInLargeRegion(t, func(t *testing.T, r *testRegion) {
		firstIncarnation := r.recoverWithoutAAndB()
		r.restartOnly("a", "a2", "a3", "b2", "b3", "c2", "c3", "w")
		time.Sleep(5 * time.Second)
		plan, err := r.recoverCell("b", "c")
		require.NoError(t, err)
		require.Greater(t, plan.Incarnation, firstIncarnation)
		require.NoError(t, r.putObject(testCell, "after-second-recovery"))

		r.c.start()
		r.c.waitForArchive()
		r.requireKeys(testCell, "discarded", "after-second-recovery")
	})
}

func TestDiscardedMajorityDoesNotServeWhileTheRecoveredCellIsDown(t *testing.T) {
	runInLargeRegion(t, func(t *testing.T, r *testRegion) {
		r.recoverWithoutAAndB()
		r.restartOnly("a", "b", "a2", "a3", "b2", "b3", "c2", "c3")
		r.requireNoLeaderFor(20 * time.Second)

		r.c.start()
		r.requireKeys(testCell, "after-first-recovery")
	})
}

func TestDiscardedMajorityOfARemovedCellIsArchived(t *testing.T) {
	runInLargeRegion(t, func(t *testing.T, r *testRegion) {
		r.recoverWithoutAAndB()
		require.NoError(t, r.c.node.host.DeleteReplicas(testCell))
		r.a.start()
		r.b.start()
		r.requireNoLeaderFor(10 * time.Second)

		service, request := &nodeService{node: r.a.node}, &peerpb.DeleteCellRequest{RegionId: r.id, CellId: 1}
		_, err := service.DeleteCell(t.Context(), request)
		require.ErrorContains(t, err, "holds no routing map without cell-001")
		require.Empty(t, r.a.listDirectory("/data/archive"))

		withoutCell, err := r.routingMap.Apply(routing.Change{
			RemovedCells: []routing.CellID{testCell},
			SetCells:     []routing.Cell{{ID: destinationCell, Nodes: []string{"w"}}},
			SetRoutes:    []routing.Route{{Span: routing.FullSpan, Cell: destinationCell, Epoch: 2}},
		})
		require.NoError(t, err)
		require.NoError(t, r.a.node.maps.Set(withoutCell))
		_, err = service.DeleteCell(t.Context(), request)
		require.NoError(t, err)
		r.a.waitForArchive()
	})
}

func TestPartitionedMajorityIsDiscardedOnlyOnConfirmationAndArchivedWhenItReturns(t *testing.T) {
	runInLargeRegion(t, func(t *testing.T, r *testRegion) {
		setPartitioned := func(isBlocked bool) {
			for _, other := range r.listMachines()[2:] {
				r.setBlocked("a", other.name, isBlocked)
				r.setBlocked("b", other.name, isBlocked)
			}
		}
		time.Sleep(time.Second)
		setPartitioned(true)
		time.Sleep(5 * time.Second)
		require.NoError(t, r.putObject(testCell, "discarded"))
		request := newRecoveryRequest(testCell, "a", "b")
		for _, request.StoppedNodes = range [][]string{nil, {"a"}} {
			_, err := r.requestRecovery(request)
			require.ErrorContains(t, err, "--confirm-stopped")
			require.Zero(t, r.w.node.fences.GetIncarnation(testCell))
		}

		// After a false confirmation, the majority serves its side.
		_, err := r.recoverCell("a", "b")
		require.NoError(t, err)
		r.c.powerOff()
		r.connectClient()
		require.NoError(t, r.putObject(testCell, "discarded"))
		setPartitioned(false)
		r.a.waitForState(testCell, peerpb.ReplicaReport_SUSPECT)
		r.b.waitForState(testCell, peerpb.ReplicaReport_SUSPECT)
		r.c.start()
		r.a.waitForArchive()
		r.b.waitForArchive()
		r.waitUntil("the archive is reported", func() bool { return r.a.node.Report().Disk.ArchivedReplicaCount == 1 })
		r.recoverNewestArchive(testCell)
		r.requireKeys(testCell, "discarded")
	})
}

func TestRecoveryIsRefusedWhileTheMajorityRunsAtAddressesThatTheMapLacks(t *testing.T) {
	runInLargeRegion(t, func(t *testing.T, r *testRegion) {
		for _, machine := range []*testMachine{r.a, r.b} {
			machine.powerOff()
			machine.address = machine.name + ":2"
			machine.start()
			r.waitForCommittedAddress(machine)
			time.Sleep(2 * time.Second)
		}
		_, err := r.recoverCell("a", "b")
		require.ErrorContains(t, err, "a answers at a:2")
	})
}

func TestRecoveryFromAFencedReplicaWaitsForACellThatCanOwnItsSpans(t *testing.T) {
	runInRegion(t, 2, func(t *testing.T, r *testRegion) {
		time.Sleep(time.Second)
		r.a.powerOff()
		require.NoError(t, r.b.node.host.DeleteReplicas(destinationCell))
		require.NoError(t, r.c.node.host.DeleteReplicas(destinationCell))
		r.w.node.fences.Merge(t.Context(), &peerpb.Fence{CellId: uint32(testCell), Incarnation: 2})
		_, err := r.recoverCell("a", "c")
		require.ErrorContains(t, err, "cell-002 has no reachable replica")

		r.a.wipeDisk()
		r.a.start()
		time.Sleep(5 * time.Second)
		_, err = r.recoverCell("a", "c")
		require.NoError(t, err)
		require.NoError(t, r.putObject(testCell, "key"))
	})
}
