package replicahost

import (
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/node/datadir"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// RaftProtocol names the streams that AcceptRaftStream handles. No release below peerpb.MinProtocol uses that name.
const RaftProtocol transport.Protocol = "raft/5"

// network carries the Raft messages of all replicas over one stream per peer.
type network struct {
	mesh      *transport.Mesh
	directory *datadir.Directory
	// instances holds the running replicas. Messages for any other are dropped,
	// which is what keeps a replica from voting.
	instances concurrent.Map[routing.CellID, *instance]
}

func newNetwork(config Config) *network {
	n := &network{directory: config.Directory}
	n.mesh = transport.NewMesh(transport.MeshConfig{
		Dialer:       config.Dialer,
		Protocol:     RaftProtocol,
		LocalAddress: config.Self.Address,
		Receiver:     n,
	})
	return n
}

// AcceptRaftStream adds the stream of a peer that the caller has authorized.
func (h *Host) AcceptRaftStream(stream *transport.Stream) (transport.Receiver, error) {
	return h.network.mesh.Accept(stream)
}

func (n *network) findInstance(cell routing.CellID) *instance {
	if running := n.instances.Load(cell); running != nil && running.ctx.Err() == nil {
		return running
	}
	return nil
}

// getRegionHash tags each message, because another region that reuses an
// address has the same cell and replica IDs.
func (n *network) getRegionHash() uint64 { return xxhash.Sum64String(n.directory.RegionID()) }

// Receive implements transport.Receiver. Consecutive messages for one cell reach
// its replica in one call.
func (n *network) Receive(stream *transport.Stream, encodedMessages [][]byte) error {
	regionHash := n.getRegionHash()
	var buffer [8]*peerpb.RaftMessage
	batch := buffer[:0]
	var recipient *instance
	for _, encoded := range encodedMessages {
		message := &peerpb.RaftMessage{}
		if err := message.UnmarshalVT(encoded); err != nil {
			return fmt.Errorf("decode Raft message: %w", err)
		}
		running := n.findInstance(routing.CellID(message.CellId))
		if running == nil || message.RegionHash != regionHash || !running.allowsIncoming(message) {
			continue
		}
		if running != recipient && len(batch) > 0 {
			recipient.replica.Step(stream.PeerAddress(), batch...)
			batch = batch[:0]
		}
		recipient, batch = running, append(batch, message)
	}
	if len(batch) > 0 {
		recipient.replica.Step(stream.PeerAddress(), batch...)
	}
	return nil
}

// Closed implements transport.Receiver.
func (n *network) Closed(stream *transport.Stream, _ error) {
	for _, running := range n.instances.All() {
		running.replica.ReportDisconnected(stream.PeerAddress())
	}
}

func (i *instance) allowsIncoming(message *peerpb.RaftMessage) bool {
	if i.gate.isClosed.Load() {
		i.gate.hasDroppedMessage.Store(true)
	}
	i.gate.clearFloorIfCurrent(i.replica.Status)
	isRefusedTransfer := message.Type == peerpb.RaftMessage_TIMEOUT_NOW && i.host.isShuttingDown.Load()
	// A burst of handshakes delays that of a follower, and would reach a successor too.
	isExplainedSilence := message.Type == peerpb.RaftMessage_LEADER_SILENT && i.host.config.IsBusyWithHandshakes()
	return i.gate.allowsMessage(message) && !isRefusedTransfer && !isExplainedSilence
}

func (r *hostedReplica) allowsOutgoing(message *peerpb.RaftMessage) bool {
	return r.gate.allowsMessage(message) && (!isVoteRequest(message) || !r.host.isShuttingDown.Load())
}

func isVoteRequest(message *peerpb.RaftMessage) bool {
	return message.Type == peerpb.RaftMessage_PRE_VOTE || message.Type == peerpb.RaftMessage_VOTE
}

// replicaNetwork implements replica.Network for one replica.
type replicaNetwork struct {
	*hostedReplica
}

func (n replicaNetwork) Queue(address string, message *peerpb.RaftMessage) {
	if n.allowsOutgoing(message) {
		message.RegionHash = n.host.network.getRegionHash()
		// Raft repeats lost messages, which cannot help one that is too large.
		if err := n.host.network.mesh.Stream(address).Send(message); errors.Is(err, transport.ErrMessageTooLarge) {
			n.logger.Error("cannot send a Raft message", "address", address, "index", message.Index, "error", err)
		}
	}
	if message.Type == peerpb.RaftMessage_VOTE ||
		(message.Type == peerpb.RaftMessage_VOTE_RESPONSE && !message.Reject) {
		select {
		case n.host.voted <- struct{}{}:
		default:
		}
	}
}

// Voted implements gossip.Host.
func (h *Host) Voted() <-chan struct{} { return h.voted }
