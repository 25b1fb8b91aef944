package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica"
)

// A command reads the version from the manifest, which follows the log.
func TestRecoveryKeepsTheProtocolVersionOfItsSource(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		host, target := r.c.node.host, &peerpb.HostTarget{RegionId: r.id, Node: "c", CellId: uint32(testCell)}
		inspectSource := func() *peerpb.ReplicaInspection {
			response, err := host.InspectReplicas(t.Context(), target)
			require.NoError(t, err)
			return response.Replicas[0]
		}
		r.waitUntil("protocol version 4", func() bool {
			return inspectSource().Manifest.Cell.SupportsProtocol(peerpb.CurrentProtocol)
		})
		r.a.powerOff()
		r.b.powerOff()
		r.requireNoLeaderFor(5 * time.Second)

		source := inspectSource()
		descriptor := replica.NewDescriptor(testCell, source.Manifest.Cell.FindMember(source.Manifest.ReplicaId))
		descriptor.Members[0].ReplicaId, descriptor.NextReplicaId = source.Manifest.ReplicaId, 4
		descriptor.Incarnation, descriptor.ProtocolVersion = 2, peerpb.ProtocolV4
		_, err := host.RecoverReplica(t.Context(), &peerpb.RecoverReplicaRequest{
			Target: target, Sequence: source.Sequence, LastIndex: source.LastIndex, Cell: descriptor,
		})
		require.NoError(t, err)
		require.EqualValues(t, peerpb.CurrentProtocol, inspectSource().Manifest.Cell.ProtocolVersion)
	})
}
