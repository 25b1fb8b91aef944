package replica

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// This file routes the messages of other members to the parts, and lets the parts add to those of raft.

func (r *Replica) receiveMessageLocked(message *peerpb.RaftMessage) {
	if err := r.history.compareMessage(message); err != nil {
		r.handleInconsistencyLocked(message.Term, err)
		return
	}
	switch message.Type {
	case peerpb.RaftMessage_APPEND, peerpb.RaftMessage_HEARTBEAT:
		r.receiveFromLeaderLocked(message)
	case peerpb.RaftMessage_APPEND_RESPONSE, peerpb.RaftMessage_HEARTBEAT_RESPONSE:
		r.receiveFromFollowerLocked(message)
	case peerpb.RaftMessage_APPEND_PART:
		if assembled := r.assembler.receivePart(message); assembled != nil {
			r.receiveMessageLocked(assembled)
		}
	case peerpb.RaftMessage_APPEND_PART_RESPONSE:
		peer := r.role.observeResponseLocked(message)
		if peer != nil {
			r.partSender.receiveResponse(peer, message)
		}
	case peerpb.RaftMessage_VOTE, peerpb.RaftMessage_PRE_VOTE:
		r.election.receiveVoteRequest(message)
	case peerpb.RaftMessage_VOTE_RESPONSE, peerpb.RaftMessage_PRE_VOTE_RESPONSE:
		r.election.receiveVoteResponse(message)
	case peerpb.RaftMessage_TIMEOUT_NOW:
		r.election.receiveTransferOrder(message)
	case peerpb.RaftMessage_READ_CHECK:
		r.follower.answerReadCheck(message, r.reads.getOwnAnswer())
	case peerpb.RaftMessage_READ_CHECK_RESPONSE:
		peer := r.role.observeResponseLocked(message)
		if peer == nil {
			r.reads.receiveAnswer(message)
		}
	case peerpb.RaftMessage_STAGE_TABLE:
		r.tables.receiveRequestLocked(message)
	case peerpb.RaftMessage_STAGE_TABLE_RESPONSE:
		r.tables.receiveResponseLocked(message)
	case peerpb.RaftMessage_PING:
		r.speed.answerProbe(message)
	case peerpb.RaftMessage_PING_RESPONSE:
		r.speed.receiveProbeResponse(message)
		r.roundTrips.receiveResponse(message)
	case peerpb.RaftMessage_LEADER_UNREACHABLE, peerpb.RaftMessage_LEADER_SILENT, peerpb.RaftMessage_LEADER_BACKLOGGED:
		if peer := r.role.observeResponseLocked(message); peer != nil {
			r.reports.receiveReportLocked(r.role.leading, peer, message.Type)
		}
	case peerpb.RaftMessage_DIGEST_REQUEST:
		r.scrubber.answerDigestRequestLocked(message)
	case peerpb.RaftMessage_DIGEST_RESPONSE:
		peer := r.role.observeResponseLocked(message)
		if peer != nil {
			peer.digestIndex, peer.digest = message.Index, message.Context
		}
	}
}

// handleInconsistencyLocked ends term if its leader is at fault, and otherwise stops this replica.
func (r *Replica) handleInconsistencyLocked(term uint64, err error) {
	if !errors.Is(err, errLeaderReverted) {
		r.executor.failLocked(err)
		return
	}
	r.local.logger.Error("ending the term", "term", term, "error", err)
	r.raft.adoptTerm(term + 1)
}

// maxBacklogSize bounds the bytes that wait for a follower's log and store.
// Beyond it the follower drops appends, and the leader sends them again.
const maxBacklogSize = 32 << 20

func (r *Replica) receiveFromLeaderLocked(message *peerpb.RaftMessage) {
	isHeartbeat := message.Type == peerpb.RaftMessage_HEARTBEAT
	if !isHeartbeat && r.writer.queuedSize+r.committed.size > maxBacklogSize {
		return
	}
	hasAdmissibleContent := r.tables.admitEntriesLocked(message, r.raft.commitIndex())
	if !hasAdmissibleContent {
		return
	}
	r.follower.observeReadRound(message)
	r.raft.stepPeerMessage(message)
	if message.Term != r.raft.term() {
		return
	}
	r.election.recordLeaderMessage()
	if isHeartbeat {
		r.follower.replicatedIndex, r.follower.heartbeatTerm = message.Index, message.Term
		r.reads.requestRequiredLogEnd()
		r.speed.setProbing(message.RequestsRoundTrip)
	}
}

func (r *Replica) receiveFromFollowerLocked(message *peerpb.RaftMessage) {
	peer := r.role.observeResponseLocked(message)
	if peer == nil {
		r.raft.stepPeerMessage(message)
		return
	}
	peer.recordProgress(message)
	r.speed.observeResponse(message)
	peer.probeAllowed = message.Type == peerpb.RaftMessage_HEARTBEAT_RESPONSE || message.Reject
	r.log.missed = false
	r.raft.stepPeerMessage(message)
	peer.probeAllowed = false
	if r.log.missed {
		r.catchUp.startReadLocked(r.role.leading, peer)
	}
}

// sendRaftLocked sends a message of the Raft library, with this package's additions.
func (r *Replica) sendRaftLocked(source *raftpb.Message) {
	if r.isCommitNoticeLocked(source) {
		return
	}
	message := &r.outbox.message
	encodeMessage(message, source)
	switch message.Type {
	case peerpb.RaftMessage_APPEND:
		r.sendAppendLocked(message)
		return
	case peerpb.RaftMessage_HEARTBEAT:
		r.annotateLeaderMessageLocked(message)
	case peerpb.RaftMessage_APPEND_RESPONSE, peerpb.RaftMessage_HEARTBEAT_RESPONSE:
		message.Stalled = r.isStalledLocked()
		if message.Type == peerpb.RaftMessage_HEARTBEAT_RESPONSE {
			r.speed.annotateResponse(message)
		}
		r.follower.attachReadRound(message)
	case peerpb.RaftMessage_PRE_VOTE_RESPONSE:
		r.election.preparePreVoteResponse(message)
	}
	r.outbox.sendMessage(message)
}

// sendAppendLocked sends message now, in parts, or after the parts of an earlier entry.
func (r *Replica) sendAppendLocked(message *peerpb.RaftMessage) {
	if r.role.leadsInTermLocked(message.Term) {
		if peer := r.role.leading.peers.byID[message.To]; peer != nil && r.partSender.interceptAppend(peer, message) {
			return
		}
	}
	r.annotateLeaderMessageLocked(message)
	r.outbox.sendMessage(message)
}

// isCommitNoticeLocked reports whether message only announces a new commit
// index. The next append or heartbeat carries that index too, so dropping the
// notice and its response saves four of the eight messages of a write.
//
// An empty append that answers a heartbeat response or a rejection is a probe,
// by which raft detects lost entries.
func (r *Replica) isCommitNoticeLocked(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgApp || len(message.Entries) > 0 || r.role.leading == nil {
		return false
	}
	peer := r.role.leading.peers.byID[message.GetTo()]
	return peer == nil || !peer.probeAllowed
}

func (r *Replica) annotateLeaderMessageLocked(message *peerpb.RaftMessage) {
	// Invariant: no follower applies an entry before the leader has. Otherwise a
	// deposed leader could return a write that its successor does not return yet.
	message.Commit = min(message.Commit, r.log.appliedIndex)
	if !r.role.leadsInTermLocked(message.Term) {
		return
	}
	r.quorum.attachRound(message)
	if message.Type == peerpb.RaftMessage_HEARTBEAT {
		message.Index = r.truncator.getReplicatedIndexLocked()
		message.RequestsRoundTrip = r.role.leading.mayBeSlow
		r.history.summarizeCommit(message)
	}
}
