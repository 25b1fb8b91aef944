package replica

import "github.com/vokara/cellindex/internal/base/peerpb"

// follower remembers the messages of the latest leader, and answers the read rounds of other members.
type follower struct {
	raft   *raftNode
	outbox *outbox

	// readRound is the highest read confirmation round received in readTerm.
	readTerm, readRound uint64
	// replicatedIndex is the last entry that, by the leader's account, no member needs.
	replicatedIndex uint64
	// heartbeatTerm is the term of the heartbeat that set replicatedIndex.
	heartbeatTerm uint64
	// requiredLogEnd is the end of a leader's log at some time after this replica started, or zero. No entry
	// that the replica acknowledged before its start is later. A shorter log may be from an old copy of the disk.
	requiredLogEnd logPosition
}

// observeReadAnswer sets requiredLogEnd from the first answer of a leader. Only the answer to a round of this
// replica proves that it is recent: a heartbeat may predate an acknowledgement, or the start.
func (f *follower) observeReadAnswer(answer readAnswer) {
	if f.requiredLogEnd.index == 0 && answer.basis == peerpb.RaftMessage_LEADER && answer.term >= f.raft.term() {
		f.requiredLogEnd = logPosition{answer.term, answer.lastSentIndex}
	}
}

// isLogVerified reports whether a log that ends at logEnd has every entry that the replica has acknowledged.
func (f *follower) isLogVerified(logEnd logPosition) bool {
	return f.requiredLogEnd.index != 0 && !logEnd.isBefore(f.requiredLogEnd)
}

// observeReadRound takes an append or a heartbeat before raft can answer it.
func (f *follower) observeReadRound(message *peerpb.RaftMessage) {
	if message.Term > f.readTerm || (message.Term == f.readTerm && message.ReadRound > f.readRound) {
		f.readTerm, f.readRound = message.Term, message.ReadRound
	}
}

// attachReadRound makes the response to an append or a heartbeat confirm the leader's reads.
func (f *follower) attachReadRound(response *peerpb.RaftMessage) {
	// A response can wait for a sync until after its term has ended.
	if response.Term == f.readTerm && response.Term == f.raft.term() {
		response.ReadRound = f.readRound
	}
}

// answerReadCheck sends own to the sender of check, unless that leads in an earlier term.
func (f *follower) answerReadCheck(check *peerpb.RaftMessage, own readAnswer) {
	isFromLeader := check.Term != 0
	if isFromLeader && check.Term < own.term {
		return
	}
	if check.Term > own.term && own.basis == peerpb.RaftMessage_LEADER {
		// The response has the term of check, whose barrier a deposed leader does not know.
		own = readAnswer{}
	}
	f.outbox.message = peerpb.RaftMessage{
		Type:          peerpb.RaftMessage_READ_CHECK_RESPONSE,
		To:            check.From,
		Term:          max(check.Term, own.term),
		ReadRound:     check.ReadRound,
		Basis:         own.basis,
		LogTerm:       own.position.term,
		Index:         own.position.index,
		Commit:        own.appliedIndex,
		LastSentIndex: own.lastSentIndex,
	}
	f.outbox.sendMessage(&f.outbox.message)
}
