package callserver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/testing/faultnet"
)

// callThroughProxy has node-1 forward a call to the replica, and returns the simulated latency too.
func (r *proxyRegion) callThroughProxy(t *testing.T) (*callpb.Reply, time.Duration) {
	replies, startTime := make(replyChannel, 1), time.Now()
	stream := transport.Dialer{Network: r.endpoints[2]}.OpenStream("node-1:1", callpb.Protocol, replies)
	defer stream.Close()
	require.NoError(t, stream.Send(&callpb.Call{
		Id: 1, Cell: 1, Request: newGet("acme").Envelope(), TimeoutMilliseconds: 30000, ForwardAddress: "node-0:1",
	}))
	var reply *callpb.Reply
	select {
	case reply = <-replies:
	case <-time.After(time.Minute):
		require.FailNow(t, "the proxy has not answered the call")
	}
	return reply, time.Since(startTime)
}

func TestProxyHoldsCallsOnlyOnceForAReplicaThatItCannotReach(t *testing.T) {
	for name, isConnected := range map[string]bool{"dialing": false, "connected": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				region := startProxyRegion(t, time.Millisecond)
				if isConnected {
					region.callThroughProxy(t)
				}
				link := faultnet.Link{From: "node-1", To: "node-0"}
				region.network.SetConditions(link, faultnet.Conditions{Blocked: true})
				maxLatency := replicaPingDelay + replicaPingTimeout + 2*replicaCheckInterval
				for i := range 20 {
					reply, latency := region.callThroughProxy(t)
					require.True(t, reply.ProxyFailed)
					isUnknown := reply.Error.Outcome == cellindexv1.Error_UNKNOWN
					require.Equal(t, i == 0, isUnknown, "only the first call may reach the replica")
					require.Less(t, latency, maxLatency)
					maxLatency = replicaCheckInterval
					time.Sleep(500 * time.Millisecond)
				}

				region.network.SetConditions(link, faultnet.Conditions{})
				for range 2 {
					region.callThroughProxy(t)
					time.Sleep(2 * time.Second) // A dial that began before the link healed may still fail.
				}
				reply, _ := region.callThroughProxy(t)
				require.NotNil(t, reply.Response, "error: %v", reply.Error)
			})
		})
	}
}

func TestProxyWaitsForASlowReplicaThatAnswersPings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reply, _ := startProxyRegion(t, 10*time.Second).callThroughProxy(t)
		require.NotNil(t, reply.Response, "error: %v", reply.Error)
	})
}

func TestProxyReturnsACallWhoseReplicaIsCutOffAfterAPong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		region := startProxyRegion(t, 2*time.Second)
		region.callThroughProxy(t)
		time.AfterFunc(3*replicaPingDelay, func() {
			link := faultnet.Link{From: "node-0", To: "node-1"}
			region.network.SetConditions(link, faultnet.Conditions{Blocked: true})
		})
		reply, latency := region.callThroughProxy(t)
		require.True(t, reply.ProxyFailed)
		require.Less(t, latency, 2*(replicaPingTimeout+replicaCheckInterval))
	})
}
