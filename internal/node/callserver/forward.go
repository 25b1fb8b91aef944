package callserver

import (
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/replica"
)

// This file decides to which nodes a client may have its calls forwarded.

// findLeaderAddress returns the leader's address if c asks for forwarding and hosted knows another leader.
func findLeaderAddress(c *call, hosted CellReplica) string {
	if !c.message.Forward || hosted == nil {
		return ""
	}
	state := hosted.TermState()
	if state.Leader.GetReplicaId() == state.ReplicaID {
		return ""
	}
	return state.Leader.GetAddress()
}

// forwardToLeader serves a client that cannot reach the leader. The leadership stays unless
// this node cannot either, so no client can cause an election by itself.
func (s *Server) forwardToLeader(c *call, hosted CellReplica, address string) {
	stream, now := s.proxy.replicas.Stream(address), time.Now()
	if fault := s.proxy.checkLeader(stream, now); fault != replica.NoLeaderFault {
		hosted.ReportLeaderFault(fault)
	}
	s.proxy.forwardCall(c, stream, now)
}

// forwardToNode serves the client of a hot replica. It connects to no address outside of routingMap.
func (s *Server) forwardToNode(c *call, routingMap *routing.Map, now time.Time) {
	address := c.message.ForwardAddress
	if routingMap == nil || !routingMap.HasAddress(address) {
		c.failForwarding(cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE,
			"forward call: no node of the routing map has address %.256q", address))
		return
	}
	stream := s.proxy.replicas.Stream(address)
	if err := s.proxy.checkReachable(stream); err != nil {
		c.failForwarding(cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE, "forward call: %v", err))
		return
	}
	c.reply.LeaveProxy = !s.hasHeadroom(now)
	s.proxy.forwardCall(c, stream, now)
}
