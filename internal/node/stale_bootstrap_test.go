package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

func TestNodeRecreatesNoFirstVoter(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		request := &peerpb.BootstrapReplicaRequest{
			RegionId: r.id, Cell: r.findLeader(testCell).Descriptor().CloneVT(), BootId: r.c.node.host.GetBootID(),
		}
		require.NoError(t, r.a.replaceMember(1, 3, r.w))
		r.waitUntil("c has deleted its replica", func() bool { return r.c.findReplica(testCell) == nil })
		_, err := (&nodeService{node: r.c.node}).BootstrapReplica(t.Context(), request)
		require.ErrorContains(t, err, "c has had a replica of cell-001")

		r.c.powerOff()
		r.c.wipeDisk()
		r.c.start()
		_, err = (&nodeService{node: r.c.node}).BootstrapReplica(t.Context(), request)
		require.ErrorContains(t, err, "the node has restarted")
		require.Nil(t, r.c.findReplica(testCell))
	})
}
