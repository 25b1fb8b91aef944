package client

import (
	"time"

	"github.com/vokara/cellindex/internal/rpc/transport"
)

// connectionHealth is the one verdict on the connection to a node, which may be a replica, a forwarder or a proxy.
// It worsens while the node owes an answer and sends nothing, and any bytes make it healthy again. Each state
// includes the consequences of the earlier ones.
type connectionHealth int

const (
	healthy connectionHealth = iota
	// silent means that no load of the region explains the wait. The node gets no call that another could take.
	silent
	// unreachable means that a ping has been lost too. A route to the leader gives way to one through a follower.
	unreachable
	// failed means that the stream has closed, or is about to. A proxy is replaced.
	failed
)

const (
	// A connection is silent after silenceTimeout, and a session probes the followers after that long without a
	// result. While all calls are slow, recentLatency.getSilenceTimeout extends it.
	silenceTimeout = 200 * time.Millisecond
	// A connection is unreachable after forwardTimeout, of which a ping has had the last silenceTimeout.
	forwardTimeout = 3 * silenceTimeout
	// failureTimeout gives the stream's own ping a silenceTimeout.
	failureTimeout = transport.MaxPingDelay + silenceTimeout
)

// checkHealth pings a node before it can become unreachable, because that answers a ping even if its cells are slow.
func (c *Client) checkHealth(stream *transport.Stream) connectionHealth {
	silence := stream.SilentDuration()
	switch {
	case silence > failureTimeout || stream.Err() != nil:
		return failed
	case silence >= forwardTimeout-silenceTimeout && stream.EnsurePing() >= c.latency.getSilenceTimeout() &&
		silence >= forwardTimeout:
		return unreachable
	case silence >= c.latency.getSilenceTimeout():
		return silent
	}
	return healthy
}
