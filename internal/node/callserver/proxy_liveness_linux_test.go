package callserver

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// stalledReplica stops reading its stream at the first message, until the channel is closed.
type stalledReplica <-chan struct{}

func (r stalledReplica) Receive(*transport.Stream, [][]byte) error {
	<-r
	return net.ErrClosed
}

func (stalledReplica) Closed(*transport.Stream, error) {}

// The test uses the real clock, because it needs the acknowledgements of the kernel.
func TestProxyWaitsForAStalledReplicaWhoseMachineIsReachable(t *testing.T) {
	server, err := transport.Listen(transport.ServerConfig{Address: "127.0.0.1:0"})
	require.NoError(t, err)
	t.Cleanup(server.Stop)
	server.Handle(callpb.Protocol, func(*transport.Stream) (transport.Receiver, error) {
		return stalledReplica(t.Context().Done()), nil
	})
	server.Serve()
	loop, err := transport.NewLoop(transport.TCP{})
	require.NoError(t, err)
	t.Cleanup(loop.Close)
	forwarder := newProxy(transport.Dialer{Loop: loop}, proxyRatePerCore)
	t.Cleanup(forwarder.replicas.Close)

	replica := forwarder.replicas.Stream(server.Address())
	replica.EnsurePing()
	require.Eventually(t, replica.HasAnswered, time.Minute, time.Millisecond)
	require.NoError(t, replica.Send(&callpb.Call{Id: 1}))
	hasPingTimedOut := func() bool { return replica.EnsurePing() >= replicaPingTimeout }
	require.Eventually(t, hasPingTimedOut, time.Minute, 10*time.Millisecond)
	forwarder.checkReplica(replica, 0)
	require.NoError(t, forwarder.checkReachable(replica))
}
