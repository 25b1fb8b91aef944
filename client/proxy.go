package client

import (
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	// minProxyTimeout makes a call that waits for a proxy due at each tick, so a ping has about tickInterval.
	minProxyTimeout = tickInterval / 2
	// A lower latencyToProxyTimeoutRatio slows a cell that is short of CPU. See journal/bugs/lost-proxy-delay.md.
	latencyToProxyTimeoutRatio = 2
)

// proxyRoute is the way through a node that batches the calls of many clients to one hot replica.
type proxyRoute struct {
	// stream is nil if calls go directly.
	stream     *transport.Stream
	expiryTime time.Duration
	// progress counts replies only, so it also stops if the proxy answers pings but cannot reach the replica.
	progress progress
}

// mayUseProxy excludes the retries after a fault. A partitioned node delays a call for up to 3 s as its
// replica, as its proxy, or as the target of that proxy, and the call's timeout covers only one such delay.
// It also excludes the last hedge, because one fault can stop the proxies of all replicas.
func (c *call) mayUseProxy() bool {
	isLastHedge := c.deliveryCount == maxDeliveryCount-1
	return !isLastHedge && (c.attemptCount == 1 || c.failure.GetReason() == cellindexv1.Error_OVERLOADED)
}

// sendThroughProxyLocked returns the stream to the proxy of m, or nil if it has not sent message.
func (s *session) sendThroughProxyLocked(m *member, message *callpb.Call) *transport.Stream {
	stream := m.proxy.stream
	if stream == nil || message.Forward || !stream.HasAnswered() || s.client.checkHealth(stream) >= silent ||
		m.proxy.progress.getWaitDuration(s.now) > s.client.latency.getSilenceTimeout() {
		return nil
	}
	if timeout := s.getProxyTimeoutLocked(s.now); stream.SilentDuration() >= timeout && stream.EnsurePing() >= timeout {
		return nil
	}
	message.ForwardAddress = m.address
	if s.now < m.proxy.expiryTime {
		if err := stream.Send(message); err == nil {
			m.proxy.progress.expectResult(s.now)
			return stream
		}
	}
	m.proxy, message.ForwardAddress = proxyRoute{}, ""
	return nil
}

// recordProxyProgressLocked takes any replies on stream, including those to attempts that have ended.
func (s *session) recordProxyProgressLocked(stream *transport.Stream) {
	for _, m := range s.search.members {
		if m.proxy.stream == stream {
			m.proxy.progress = progress{}
		}
	}
}

// updateProxyLocked follows what a replica, or the proxy in between, says in the reply to sent.
func (s *session) updateProxyLocked(sent delivery, reply *callpb.Reply) {
	route := &sent.member.proxy
	switch {
	case reply.ProxyAddress != "" && (route.stream == nil || s.client.checkHealth(route.stream) == failed):
		stream, err := s.client.nodes.getStream(reply.ProxyAddress, s)
		*route = proxyRoute{stream: stream, expiryTime: s.now + hotReportLifetime}
		if err == nil && !stream.HasAnswered() {
			// The node may be dead. No call takes the route before an answer.
			_ = route.stream.Send(&callpb.Call{Kind: callpb.Call_PING, Cell: uint32(pingCell)})
		}
	case route.stream != sent.stream:
	case reply.LeaveProxy || !reply.Hot:
		*route = proxyRoute{}
	default:
		route.expiryTime = s.now + hotReportLifetime
	}
}

// getProxyTimeoutLocked returns the interval between the pings for a call that a proxy has held since sendTime,
// and the timeout of each. It grows with the call's age, which limits the pings while a replica is stalled.
func (s *session) getProxyTimeoutLocked(sendTime time.Duration) time.Duration {
	latency := &s.client.latency
	timeout := max(latencyToProxyTimeoutRatio*latency.getMean(), (s.now-sendTime)/4, minProxyTimeout)
	return min(timeout, latency.getSilenceTimeout())
}

// checkProxyLocked pings the proxy that holds c, and reports whether an earlier ping has timed out. A proxy
// has CPU to spare, and so answers promptly however slow the replica is. The stream's SilentDuration
// would miss a proxy that stops after it has answered a ping or another call.
func (s *session) checkProxyLocked(c *call) (isLost bool) {
	first := c.deliveries[0]
	return first.isProxied && (s.client.checkHealth(first.stream) == failed ||
		first.stream.EnsurePing() >= s.getProxyTimeoutLocked(first.sendTime))
}
