package replica

import "github.com/vokara/cellindex/internal/base/peerpb"

// follower remembers the messages of the latest leader, and confirms that leader's reads.
type follower struct {
	raft   *raftNode
	outbox *outbox
	lease  *lease

	// readRound is the highest read confirmation round received in readTerm.
	readTerm, readRound uint64
	// replicatedIndex is the last entry that, by the leader's account, no member needs.
	replicatedIndex uint64
}

// observeReadRound takes an append or a heartbeat before raft can answer it.
func (f *follower) observeReadRound(message *peerpb.RaftMessage) {
	if message.Term >= f.raft.term() {
		f.lease.renewPromise()
	}
	if message.Term > f.readTerm || (message.Term == f.readTerm && message.ReadRound > f.readRound) {
		f.readTerm, f.readRound = message.Term, message.ReadRound
	}
}

// attachReadRound makes the response to an append or a heartbeat confirm the leader's reads.
func (f *follower) attachReadRound(response *peerpb.RaftMessage) {
	// A response can wait for a sync until after its term has ended.
	if response.Term == f.readTerm && response.Term == f.raft.term() {
		response.ReadRound, response.GrantsLease = f.readRound, f.lease.isEnabled
	}
}

// answerTermCheck confirms that this replica has not voted in a later term.
func (f *follower) answerTermCheck(check *peerpb.RaftMessage) {
	if check.Term < f.raft.term() {
		return
	}
	f.lease.renewPromise()
	f.outbox.message = peerpb.RaftMessage{
		Type:        peerpb.RaftMessage_TERM_CHECK_RESPONSE,
		To:          check.From,
		Term:        check.Term,
		ReadRound:   check.ReadRound,
		GrantsLease: f.lease.isEnabled,
	}
	f.outbox.sendMessage(&f.outbox.message)
}
