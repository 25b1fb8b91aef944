package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// outbox holds the state of sending between Network.Queue and Network.Flush.
type outbox struct {
	// addresses have queued messages.
	addresses []string
	// message is reused, since Network.Queue does not retain it.
	message peerpb.RaftMessage
}

// sendRaftLocked sends a message of the Raft library, with this package's additions.
func (r *Replica) sendRaftLocked(source *raftpb.Message) {
	if r.isCommitNoticeLocked(source) {
		return
	}
	message := &r.outbox.message
	encodeMessage(message, source)
	switch message.Type {
	case peerpb.RaftMessage_APPEND, peerpb.RaftMessage_HEARTBEAT:
		r.annotateLeaderMessageLocked(message)
	case peerpb.RaftMessage_APPEND_RESPONSE, peerpb.RaftMessage_HEARTBEAT_RESPONSE:
		message.Stalled = r.isStalledLocked()
		if message.Type == peerpb.RaftMessage_HEARTBEAT_RESPONSE {
			r.speed.annotateResponse(message, r.tickCount)
		}
		// A response can wait for a sync until after its term has ended.
		if message.Term == r.following.readTerm && message.Term == r.hardState.GetTerm() {
			message.ReadRound, message.GrantsLease = r.following.readRound, r.config.Node.GrantLeases
		}
	case peerpb.RaftMessage_PRE_VOTE_RESPONSE:
		if !message.Reject {
			r.yieldToPreCandidateLocked()
		} else if term, err := r.log.Term(r.log.appliedIndex); err == nil {
			message.Commit, message.LogTerm = r.log.appliedIndex, term
		}
	}
	r.sendLocked(message)
}

// isCommitNoticeLocked reports whether message only announces a new commit
// index. The next append or heartbeat carries that index too, so dropping the
// notice and its response saves four of the eight messages of a write.
//
// An empty append that answers a heartbeat response or a rejection is a probe,
// by which raft detects lost entries.
func (r *Replica) isCommitNoticeLocked(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgApp || len(message.Entries) > 0 || r.leading == nil {
		return false
	}
	peer := r.leading.peers.byID[message.GetTo()]
	return peer == nil || !peer.probeAllowed
}

func (r *Replica) annotateLeaderMessageLocked(message *peerpb.RaftMessage) {
	// Invariant: no follower applies an entry before the leader has. Otherwise a
	// deposed leader could return a write that its successor does not return yet.
	message.Commit = min(message.Commit, r.log.appliedIndex)
	if r.leading == nil || r.leading.term != message.Term {
		return
	}
	r.leading.attachReadRound(message)
	if message.Type == peerpb.RaftMessage_HEARTBEAT {
		message.Index = r.getReplicatedIndexLocked()
		message.RequestsRoundTrip = r.leading.mayBeSlow
		r.summarizeCommitLocked(message)
	}
}

// sendLocked fills in the sender of message and queues it.
func (r *Replica) sendLocked(message *peerpb.RaftMessage) {
	address := r.getAddressLocked(message.To)
	if address == "" {
		return
	}
	descriptor := r.Descriptor()
	message.CellId, message.Incarnation, message.From = descriptor.CellId, descriptor.Incarnation, r.id
	r.config.Network.Queue(address, message)
	r.counters.MessagesSent++
	if !slices.Contains(r.outbox.addresses, address) {
		r.outbox.addresses = append(r.outbox.addresses, address)
	}
}

func (r *Replica) flushMessages(addresses []string) {
	for _, address := range addresses {
		r.config.Network.Flush(address)
	}
}

// ReportAddress has the same effect on the address of replicaID as a message
// from address. The leader records changed addresses in the descriptor.
func (r *Replica) ReportAddress(replicaID uint64, address string) {
	r.update(func() { r.addresses[replicaID] = address })
}

// getAddressLocked returns "" for an unknown replica.
func (r *Replica) getAddressLocked(replicaID uint64) string {
	if address := r.addresses[replicaID]; address != "" {
		return address
	}
	return r.Descriptor().FindMember(replicaID).GetAddress()
}

// broadcastHeartbeatLocked tells all members the commit index at once.
func (r *Replica) broadcastHeartbeatLocked() {
	r.stepRaftLocked(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
	r.drainReadyLocked()
}

func encodeMessage(message *peerpb.RaftMessage, source *raftpb.Message) {
	*message = peerpb.RaftMessage{
		Type:       peerpb.RaftMessage_Type(source.GetType()),
		To:         source.GetTo(),
		Term:       source.GetTerm(),
		LogTerm:    source.GetLogTerm(),
		Index:      source.GetIndex(),
		Commit:     source.GetCommit(),
		Reject:     source.GetReject(),
		RejectHint: source.GetRejectHint(),
		Context:    source.Context,
		Entries:    make([]*peerpb.RaftEntry, len(source.Entries)),
	}
	for i, entry := range source.Entries {
		message.Entries[i] = &peerpb.RaftEntry{Term: entry.GetTerm(), System: isSystemEntry(entry), Data: entry.Data}
	}
}
