package callserver

import (
	"fmt"
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	// maxRelayedSize bounds the calls that await a leader's reply, each of which counts
	// as its encoded size plus relayedCallOverhead.
	maxRelayedSize      = 32 << 20
	relayedCallOverhead = 1 << 10
	// A leader whose address has accepted no connection for connectTimeout is asked to hand over.
	connectTimeout = 900 * time.Millisecond
)

var errRelayFull = cellindexv1.Errorf(cellindexv1.Error_OVERLOADED,
	"the node already relays %d MiB of calls", maxRelayedSize>>20)

// relay forwards authorized calls of clients that cannot reach a leader. The leader
// stays where it is, so no client can cause an election by itself.
type relay struct {
	leaders *transport.Mesh

	mutex       sync.Mutex
	lastID      uint64
	pending     map[uint64]relayedCall
	pendingSize int
}

type relayedCall struct {
	call   *call
	leader *transport.Stream
	size   int
}

func newRelay(dialer transport.Dialer) *relay {
	r := &relay{pending: make(map[uint64]relayedCall)}
	r.leaders = transport.NewMesh(transport.MeshConfig{Dialer: dialer, Protocol: callpb.Protocol, Receiver: r})
	return r
}

// findRelayAddress returns the leader's address if c asks for a relay and hosted knows another leader.
func findRelayAddress(c *call, hosted CellReplica) string {
	if !c.message.Relay || hosted == nil {
		return ""
	}
	state := hosted.TermState()
	if state.Leader.GetReplicaId() == state.ReplicaID {
		return ""
	}
	return state.Leader.GetAddress()
}

func (r *relay) forwardCall(c *call, hosted CellReplica, leaderAddress string) {
	stream := r.leaders.Stream(leaderAddress)
	if stream.IsUnreachable(connectTimeout) {
		hosted.ReportLeaderUnreachable()
	}
	// Send times of different clients must not meet on one connection.
	forwarded := c.message.CloneVT()
	forwarded.Relay, forwarded.SendTime = false, 0
	forwarded.Id = r.addCall(relayedCall{c, stream, forwarded.SizeVT() + relayedCallOverhead})
	if forwarded.Id == 0 {
		c.failRelayed(errRelayFull)
		return
	}
	err := stream.Send(forwarded)
	if err == nil {
		return
	}
	unanswered := r.takeCall(forwarded.Id)
	if unanswered != nil {
		c.failRelayed(cellindexv1.Errorf(cellindexv1.Error_NOT_LEADER, "relay call: %v", err))
	}
}

// addCall returns the call's ID on the stream to the leader, or 0 if the relay is full.
func (r *relay) addCall(relayed relayedCall) uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pendingSize >= maxRelayedSize {
		return 0
	}
	r.lastID++
	r.pending[r.lastID] = relayed
	r.pendingSize += relayed.size
	return r.lastID
}

// takeCall returns nil if another goroutine has taken the call.
func (r *relay) takeCall(id uint64) *call {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	relayed := r.pending[id]
	delete(r.pending, id)
	r.pendingSize -= relayed.size
	return relayed.call
}

// Receive implements transport.Receiver.
func (r *relay) Receive(_ *transport.Stream, messages [][]byte) error {
	for _, message := range messages {
		reply := &callpb.Reply{}
		if err := reply.UnmarshalVT(message); err != nil {
			return fmt.Errorf("decode relayed reply: %w", err)
		}
		if reply.Replica != nil {
			reply.Replica.Relayed = true
		}
		c := r.takeCall(reply.Id)
		if c != nil {
			c.sendReply(reply)
		}
	}
	return nil
}

// Closed implements transport.Receiver.
func (r *relay) Closed(stream *transport.Stream, cause error) {
	var ids []uint64
	r.mutex.Lock()
	for id, relayed := range r.pending {
		if relayed.leader == stream {
			ids = append(ids, id)
		}
	}
	r.mutex.Unlock()
	for _, id := range ids {
		c := r.takeCall(id)
		if c != nil {
			c.failRelayed(cellindexv1.Errorf(cellindexv1.Error_OUTCOME_UNKNOWN, "relay call: %v", cause))
		}
	}
}

func (c *call) failRelayed(failure *cellindexv1.Error) {
	if c.message.Kind == callpb.Call_PROBE {
		c.reply.Replica = &callpb.ReplicaState{Relayed: true}
	}
	c.fail(failure)
}
