package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// maxBacklogSize bounds the bytes that wait for a follower's log and store.
// Beyond it the follower drops appends, and the leader sends them again.
const maxBacklogSize = 32 << 20

// Step processes messages from the node at senderAddress. It never waits for a
// disk. It retains the messages, and ignores those for another cell,
// incarnation or replica.
func (r *Replica) Step(senderAddress string, messages ...*peerpb.RaftMessage) {
	r.update(func() {
		for _, message := range messages {
			if r.ctx.Err() == nil && r.isRecipient(message.CellId, message.Incarnation, message.To) {
				r.addresses[message.From] = senderAddress
				r.receiveLocked(message)
			}
		}
	})
}

func (r *Replica) isRecipient(cellID uint32, incarnation, replicaID uint64) bool {
	descriptor := r.Descriptor()
	return cellID == descriptor.CellId && incarnation == descriptor.Incarnation && replicaID == r.id
}

func (r *Replica) receiveLocked(message *peerpb.RaftMessage) {
	isConsistent := r.verifyHistoryLocked(message)
	if !isConsistent {
		return
	}
	switch message.Type {
	case peerpb.RaftMessage_APPEND, peerpb.RaftMessage_HEARTBEAT:
		r.receiveFromLeaderLocked(message)
	case peerpb.RaftMessage_APPEND_RESPONSE, peerpb.RaftMessage_HEARTBEAT_RESPONSE:
		r.receiveFromFollowerLocked(message)
	case peerpb.RaftMessage_VOTE, peerpb.RaftMessage_PRE_VOTE:
		r.receiveVoteRequestLocked(message)
	case peerpb.RaftMessage_VOTE_RESPONSE, peerpb.RaftMessage_PRE_VOTE_RESPONSE:
		// A pre-candidate that has since promised a lease must not vote for itself.
		if message.Type == peerpb.RaftMessage_VOTE_RESPONSE || r.lease.getRemainingPromise() <= 0 {
			r.stepPeerMessageLocked(message)
			r.learnCommitFromVoterLocked(message)
		}
	case peerpb.RaftMessage_TIMEOUT_NOW:
		r.election.takeover, r.election.takeoverTick = message, r.tickCount
		r.takeOverLocked()
	case peerpb.RaftMessage_TERM_CHECK:
		r.answerTermCheckLocked(message)
	case peerpb.RaftMessage_TERM_CHECK_RESPONSE:
		r.observeResponseLocked(message)
	case peerpb.RaftMessage_READ_INDEX:
		r.receiveReadIndexRequestLocked(message)
	case peerpb.RaftMessage_READ_INDEX_RESPONSE:
		r.receiveReadIndexLocked(message)
	case peerpb.RaftMessage_STAGE_TABLE:
		r.tables.receiveRequestLocked(message)
	case peerpb.RaftMessage_STAGE_TABLE_RESPONSE:
		r.tables.receiveResponseLocked(message)
	case peerpb.RaftMessage_PING:
		r.sendLocked(&peerpb.RaftMessage{
			Type: peerpb.RaftMessage_PING_RESPONSE, To: message.From, ReadRound: message.ReadRound,
		})
	case peerpb.RaftMessage_PING_RESPONSE:
		if probed := r.speed.probed[message.From]; probed != nil {
			probed.recordAnswer(message.ReadRound, time.Now())
		}
	case peerpb.RaftMessage_LEADER_UNREACHABLE:
		r.handOverToReporterLocked(message)
	case peerpb.RaftMessage_DIGEST_REQUEST:
		r.answerDigestRequestLocked(message)
	case peerpb.RaftMessage_DIGEST_RESPONSE:
		if peer := r.observeResponseLocked(message); peer != nil {
			peer.digestIndex, peer.digest = message.Index, message.Context
		}
	}
}

// stepPeerMessageLocked leaves the mirrored Raft state current for the next message.
func (r *Replica) stepPeerMessageLocked(message *peerpb.RaftMessage) {
	r.stepRaftLocked(decodeMessage(message))
	r.drainReadyLocked()
}

func (r *Replica) receiveFromLeaderLocked(message *peerpb.RaftMessage) {
	isHeartbeat := message.Type == peerpb.RaftMessage_HEARTBEAT
	if !isHeartbeat && r.writer.queuedSize+r.machine.committed.size > maxBacklogSize {
		return
	}
	hasAdmissibleContent := r.tables.admitEntriesLocked(message)
	if !hasAdmissibleContent {
		return
	}
	if r.config.Node.GrantLeases && message.Term >= r.hardState.GetTerm() {
		r.lease.renewPromise(time.Now())
	}
	r.following.observeReadRound(message.Term, message.ReadRound)
	r.stepPeerMessageLocked(message)
	if message.Term != r.hardState.GetTerm() {
		return
	}
	r.election.silentTicks = 0
	if isHeartbeat {
		r.following.replicatedIndex = message.Index
		r.speed.setProbing(message.RequestsRoundTrip)
	}
}

func (r *Replica) receiveFromFollowerLocked(message *peerpb.RaftMessage) {
	peer := r.observeResponseLocked(message)
	if peer == nil {
		r.stepPeerMessageLocked(message)
		return
	}
	isHeartbeat := message.Type == peerpb.RaftMessage_HEARTBEAT_RESPONSE
	if isHeartbeat {
		peer.stalled, peer.declinesLeadership = message.Stalled, message.DeclinesLeadership
		peer.localDelay = time.Duration(message.LocalDelayNanoseconds)
		peer.probedRoundTrip = time.Duration(message.RoundTripNanoseconds)
	} else if !message.Reject {
		peer.matchIndex = max(peer.matchIndex, message.Index)
	}
	peer.probeAllowed = isHeartbeat || message.Reject
	r.log.missed = false
	r.stepPeerMessageLocked(message)
	peer.probeAllowed = false
	if r.log.missed {
		r.startCatchUpLocked(message.From, peer)
	}
}

func (r *Replica) receiveVoteRequestLocked(message *peerpb.RaftMessage) {
	// A replica becomes a voter only after it has installed a snapshot. An empty
	// one that is asked to vote has lost its disk, and with it its earlier votes.
	if r.log.appliedIndex == 0 {
		return
	}
	// A leader gives up its lease before it orders a successor to campaign.
	if r.lease.getRemainingPromise() > 0 && string(message.Context) != transferContext {
		return
	}
	if message.Type == peerpb.RaftMessage_VOTE {
		r.observeVoteRequestLocked(message)
	}
	r.stepPeerMessageLocked(message)
}

// decodeMessage returns a message whose fields point into message.
func decodeMessage(message *peerpb.RaftMessage) *raftpb.Message {
	decoded := &raftpb.Message{
		Type:       raftpb.MessageType(message.Type).Enum(),
		From:       &message.From,
		To:         &message.To,
		Term:       &message.Term,
		LogTerm:    &message.LogTerm,
		Index:      &message.Index,
		Commit:     &message.Commit,
		Reject:     &message.Reject,
		RejectHint: &message.RejectHint,
		Context:    message.Context,
		Entries:    make([]*raftpb.Entry, len(message.Entries)),
	}
	for i, entry := range message.Entries {
		decoded.Entries[i] = &raftpb.Entry{Term: &entry.Term, Index: new(message.Index + 1 + uint64(i)), Data: entry.Data}
		if entry.System {
			decoded.Entries[i].Type = systemEntryType.Enum()
		}
	}
	return decoded
}
