package peer

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

func TestCheckStoppedTellsAPausedProcessFromADeadOne(t *testing.T) {
	pool := transport.NewPool(transport.Dialer{})
	defer pool.Close()
	// Like a paused process, the test never accepts a connection.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	nodes := []*cellindexv1.RoutingNode{{Name: "paused-node", Address: listener.Addr().String()}}
	require.ErrorContains(t, CheckStopped(t.Context(), pool, nodes), "it is paused")

	require.NoError(t, listener.Close())
	require.NoError(t, CheckStopped(t.Context(), pool, nodes))
}
