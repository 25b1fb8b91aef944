package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/replica"
)

func TestOnlyACompleteCellRaisesItsProtocolVersion(t *testing.T) {
	for _, test := range []struct{ voterCount, replicaCount, expected uint32 }{
		{1, 0, peerpb.MinProtocol}, {2, 3, peerpb.MinProtocol}, {3, 5, peerpb.MinProtocol},
		{3, 3, peerpb.CurrentProtocol},
	} {
		t.Run(fmt.Sprintf("%d of %d", test.voterCount, test.replicaCount), func(t *testing.T) {
			runInRegion(t, 1, func(t *testing.T, r *testRegion) {
				r.publishControlCell(&peerpb.ControlState{ReplicaCount: test.replicaCount}, "w")
				var members []*peerpb.Member
				for _, node := range r.describeNodes()[:test.voterCount] {
					members = append(members, &peerpb.Member{Node: node.Name, Rack: node.Rack, Address: node.Address})
				}
				descriptor := replica.NewDescriptor(destinationCell, members...)
				descriptor.ProtocolVersion = peerpb.MinProtocol
				effects, err := cell.InitialEffects(destinationCell, time.Hour)
				require.NoError(t, err)
				for _, member := range members {
					host := r.findMachine(member.Node).node.host
					require.NoError(t, host.BootstrapReplica(t.Context(), descriptor.CloneVT(), effects))
				}
				time.Sleep(20 * time.Second)
				status := r.a.findReplica(destinationCell).Status
				require.NotZero(t, status.LeaderReplicaId)
				require.Equal(t, test.expected, r.a.node.host.FindReplica(destinationCell).Descriptor().ProtocolVersion)
			})
		})
	}
}
