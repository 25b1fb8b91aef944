package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica"
)

func TestNodeStartsNoReplicaOfAFencedIncarnation(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		const expected = "incarnation 2 of cell-001 is below its fence 3"
		r.a.node.fences.Merge(t.Context(), &peerpb.Fence{CellId: uint32(testCell), Incarnation: 3})
		host, target := r.a.node.hostService, &peerpb.HostTarget{RegionId: r.id, Node: "a", CellId: uint32(testCell)}
		descriptor := replica.NewDescriptor(testCell, &peerpb.Member{Node: "a", Address: r.a.address})
		descriptor.Incarnation, descriptor.ProtocolVersion = 2, peerpb.CurrentProtocol

		_, err := host.RecoverReplica(t.Context(), &peerpb.RecoverReplicaRequest{
			Target: target, Sequence: 1, Cell: descriptor.CloneVT(), SenderProtocolVersion: peerpb.CurrentProtocol,
		})
		require.ErrorContains(t, err, expected)
		require.ErrorContains(t, host.BootstrapReplica(t.Context(), descriptor.CloneVT(), nil), expected)
		descriptor.Members[0].Role = peerpb.Member_LEARNER
		_, err = host.CreateLearner(t.Context(), &peerpb.CreateLearnerRequest{
			Target: target, BootId: host.GetBootID(), Cell: descriptor, ReplicaId: 1,
		})
		require.ErrorContains(t, err, expected)
	})
}

func TestNodeStartsNoIncarnationThatAnEarlierReleaseOrders(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		const expected = "expected protocol version 6"
		host, target := r.a.node.hostService, &peerpb.HostTarget{RegionId: r.id, Node: "a", CellId: uint32(testCell)}
		descriptor := replica.NewDescriptor(testCell, &peerpb.Member{Node: "a", Address: r.a.address})
		// An earlier release copies the version of the cell in a recovery, and else sets its own.
		descriptor.Incarnation, descriptor.ProtocolVersion = 2, peerpb.CurrentProtocol
		_, err := host.RecoverReplica(t.Context(),
			&peerpb.RecoverReplicaRequest{Target: target, Sequence: 1, Cell: descriptor})
		require.ErrorContains(t, err, expected)

		descriptor.ProtocolVersion = peerpb.MinProtocol
		require.ErrorContains(t, host.BootstrapReplica(t.Context(), descriptor, nil), expected)
		descriptor.Incarnation = 1
		require.ErrorContains(t, host.RestoreReplica(t.Context(), descriptor, "/staged", nil), expected)
	})
}
