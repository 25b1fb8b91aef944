package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

func (m *testMachine) newServiceClient() peerpb.NodeServiceClient {
	connection, err := m.node.pool.Get(m.address)
	require.NoError(m.region.t, err)
	return peerpb.NewNodeServiceClient(connection)
}

// replaceMember asks the node on m to replace a replica of the test cell by one on target.
func (m *testMachine) replaceMember(controlEpoch, oldReplicaID uint64, target *testMachine) error {
	_, err := m.newServiceClient().ChangeCell(m.region.t.Context(), &peerpb.ChangeCellRequest{
		RegionId: m.region.routingMap.RegionID(), CellId: uint32(testCell), ControlEpoch: controlEpoch,
		Change: &peerpb.ChangeCellRequest_ReplaceMember_{ReplaceMember: &peerpb.ChangeCellRequest_ReplaceMember{
			OldReplicaId: oldReplicaID,
			Target:       &peerpb.Member{Node: target.name, Rack: target.describe().Rack, Address: target.address},
		}},
	})
	return err
}

func TestChangeCellDistinguishesItsRefusals(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		require.Equal(t, "a", cellindexv1.AsError(r.b.replaceMember(2, 3, r.w)).Leader)
		require.Equal(t, codes.FailedPrecondition, status.Code(r.a.replaceMember(2, 3, r.b)))

		r.w.powerOff()
		require.NoError(t, r.a.replaceMember(2, 3, r.w))
		require.Equal(t, codes.Aborted, status.Code(r.a.replaceMember(2, 2, r.w)))
		require.Equal(t, codes.PermissionDenied, status.Code(r.a.replaceMember(1, 3, r.w)))
		require.Equal(t, codes.PermissionDenied, status.Code(r.a.replaceMember(0, 3, r.w)))
	})
}

func TestReplicaRemovedWhileItsNodeWasDownIsDeleted(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		r.c.powerOff()
		require.NoError(t, r.a.replaceMember(1, 3, r.w))
		r.waitUntilHealthy()
		expectedTerm := r.getStatus().Cells[0].Term

		r.c.start()
		r.waitUntil("c has deleted its replica", func() bool { return len(r.c.listDirectory("/data/replicas")) == 0 })
		require.Equal(t, expectedTerm, r.getStatus().Cells[0].Term, "the removed replica must not cause an election")
	})
}

func TestDeleteCellIsRefusedWhileTheCellOwnsASpan(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		for _, machine := range []*testMachine{r.a, r.b} {
			_, err := machine.newServiceClient().DeleteCell(t.Context(), &peerpb.DeleteCellRequest{
				RegionId: r.routingMap.RegionID(),
				CellId:   uint32(testCell),
			})
			require.ErrorContains(t, err, "cell-001 owns the span")
		}
	})
}

func TestNodeOfAnotherRegionAtAMembersAddressIsIgnored(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		for _, machine := range []*testMachine{r.a, r.b, r.w} {
			machine.powerOff()
		}
		// The other region has the same addresses, names and replica IDs.
		other := newTestRegion(t)
		other.id = "other-region"
		other.startAll()
		other.initialize(1)
		other.a.powerOff()
		other.b.powerOff()
		r.a.disk, r.b.disk = other.a.disk, other.b.disk
		expected := r.c.findReplica(testCell).Status

		r.a.start()
		r.b.start()
		time.Sleep(20 * time.Second)
		require.NotZero(t, r.a.findReplica(testCell).Status.LeaderReplicaId)
		actual := r.c.findReplica(testCell).Status
		require.Equal(t, []uint64{0, expected.Term, expected.LastIndex}, []uint64{
			actual.LeaderReplicaId,
			actual.Term,
			actual.LastIndex,
		})

		_, err := r.c.newServiceClient().PushRoutingMap(t.Context(), &cellindexv1.RoutingMapUpdate{
			Full: other.routingMap.Proto(),
		})
		require.ErrorContains(t, err, `belongs to region "test-region", not to region "other-region"`)
	})
}

func TestStatusShowsUnflushedBytes(t *testing.T) {
	runInRegion(t, 2, func(t *testing.T, r *testRegion) {
		actual := r.getStatus()
		first, second := actual.Cells[0].Replicas[0].UnflushedBytes, actual.Cells[1].Replicas[0].UnflushedBytes
		require.Positive(t, first)
		require.Equal(t, first+second, actual.Nodes[0].UnflushedBytes)
	})
}
