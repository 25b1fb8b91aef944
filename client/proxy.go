package client

import (
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// proxyRoute is the way through a node that batches the calls of many clients to one hot replica.
type proxyRoute struct {
	// stream is nil if calls go directly.
	stream     *transport.Stream
	expiryTime time.Duration
}

// hasMissedPing reports whether the peer of stream is not merely slow to execute calls.
func hasMissedPing(stream *transport.Stream) bool {
	return stream.SilentDuration() > transport.MaxPingDelay+silenceTimeout
}

func hasFailed(stream *transport.Stream) bool { return stream.Err() != nil || hasMissedPing(stream) }

// mayUseProxy excludes the retries after a fault. A partitioned node delays a call for up to 3 s as its
// replica, as its proxy, or as the target of that proxy, and the call's timeout covers only one such delay.
func (c *call) mayUseProxy() bool {
	return c.attemptCount == 1 || c.failure.GetReason() == cellindexv1.Error_OVERLOADED
}

// sendThroughProxy returns the stream to the proxy of m, or nil if it has not sent message.
func (m *member) sendThroughProxy(message *callpb.Call, now time.Duration) *transport.Stream {
	stream := m.proxy.stream
	if stream == nil || message.Forward || !stream.HasAnswered() || stream.SilentDuration() > silenceTimeout {
		return nil
	}
	message.ForwardAddress = m.address
	if now < m.proxy.expiryTime {
		if err := stream.Send(message); err == nil {
			return stream
		}
	}
	m.proxy, message.ForwardAddress = proxyRoute{}, ""
	return nil
}

// updateProxyLocked follows what a replica, or the proxy in between, says in the reply to sent.
func (s *session) updateProxyLocked(sent delivery, reply *callpb.Reply) {
	route := &sent.member.proxy
	switch {
	case reply.ProxyAddress != "" && (route.stream == nil || hasFailed(route.stream)):
		stream, err := s.client.nodes.getStream(reply.ProxyAddress, s)
		*route = proxyRoute{stream, s.now + hotReportLifetime}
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

// hasLostProxy reports whether the attempt was sent through a proxy that does not answer.
func (a *attempt) hasLostProxy() bool {
	first := a.deliveries[0]
	return first.isProxied && hasFailed(first.stream)
}
