package replica

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/storage/raftlog"
)

// Raft assumes that no replica forgets what it has synced, and does not compare entries
// that both sides consider committed. This file handles replicas that did forget.

// AdoptTerm makes the replica a follower in term, unless it has reached that term.
func (r *Replica) AdoptTerm(term uint64) {
	r.update(func() { r.adoptTermLocked(term) })
}

func (r *Replica) adoptTermLocked(term uint64) {
	if term > r.hardState.GetTerm() {
		r.stepRaftLocked(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: new(term)})
		r.drainReadyLocked()
	}
}

// errLeaderReverted reports a leader that contradicts its own earlier messages, as after the
// revert of a machine snapshot that includes memory.
var errLeaderReverted = errors.New("the leader has forgotten entries of its term")

// verifyHistoryLocked reports whether message is consistent with this replica's log.
// If it is not, the call ends the leader's term or stops the replica.
func (r *Replica) verifyHistoryLocked(message *peerpb.RaftMessage) bool {
	err := r.compareHistoryLocked(message)
	if errors.Is(err, errLeaderReverted) {
		r.logger.Error("ending the term", "term", message.Term, "error", err)
		r.adoptTermLocked(message.Term + 1)
	} else if err != nil {
		r.failLocked(err)
	}
	return err == nil
}

func (r *Replica) compareHistoryLocked(message *peerpb.RaftMessage) error {
	if message.Term < r.hardState.GetTerm() {
		return nil
	}
	switch message.Type {
	case peerpb.RaftMessage_APPEND:
		return r.compareAppendLocked(message)
	case peerpb.RaftMessage_HEARTBEAT:
		// A heartbeat's commit index never exceeds what its recipient has acknowledged.
		if message.Commit > r.log.lastIndex {
			return fmt.Errorf("%w: last index is %d, but leader %d holds an acknowledgement of %d",
				ErrLogBehind, r.log.lastIndex, message.From, message.Commit)
		}
		return r.compareEntryLocked(entrySummary{message.Commit, message.LogTerm, message.CommitChecksum}, message.Term)
	case peerpb.RaftMessage_APPEND_RESPONSE:
		isAcknowledgement := !message.Reject && r.leading != nil && r.leading.term == message.Term
		if isAcknowledgement && message.Index > r.writer.lastQueuedIndex {
			return fmt.Errorf("%w: last index is %d, but replica %d acknowledges %d",
				errLeaderReverted, r.writer.lastQueuedIndex, message.From, message.Index)
		}
	}
	return nil
}

// entrySummary describes an entry of the leader. Its term and checksum are 0 if unknown.
type entrySummary struct {
	index, term uint64
	checksum    uint32
}

func (r *Replica) compareAppendLocked(message *peerpb.RaftMessage) error {
	err := r.compareEntryLocked(entrySummary{index: message.Index, term: message.LogTerm}, message.Term)
	for i, entry := range message.Entries {
		index := message.Index + 1 + uint64(i)
		if err != nil || index > r.log.lastIndex {
			break
		}
		err = r.compareEntryLocked(entrySummary{index, entry.Term, raftlog.ComputeChecksum(entry.Data)}, message.Term)
	}
	return err
}

func (r *Replica) compareEntryLocked(expected entrySummary, leaderTerm uint64) error {
	// While a snapshot is installed, the log still has the uncommitted entries that it replaces.
	if expected.term != 0 && expected.index <= r.log.appliedIndex && expected.index > r.snapshots.acceptedIndex {
		if term, err := r.log.Term(expected.index); err == nil && term != expected.term {
			return fmt.Errorf("%w: entry %d has term %d, expected %d",
				ErrLogConflict, expected.index, term, expected.term)
		}
	}
	if expected.checksum == 0 {
		return nil
	}
	checksum, found := r.config.Log.FindChecksum(expected.index, expected.term)
	if !found || checksum == expected.checksum {
		return nil
	}
	cause := ErrLogConflict
	if expected.term == leaderTerm {
		cause = errLeaderReverted
	}
	return fmt.Errorf("%w: entry %d has checksum %#08x, expected %#08x",
		cause, expected.index, checksum, expected.checksum)
}

// summarizeCommitLocked lets the recipient of heartbeat compare the entry at its commit index.
func (r *Replica) summarizeCommitLocked(heartbeat *peerpb.RaftMessage) {
	heartbeat.LogTerm, _ = r.log.Term(heartbeat.Commit) // It is 0 after an error.
	heartbeat.CommitChecksum, _ = r.config.Log.FindChecksum(heartbeat.Commit, heartbeat.LogTerm)
}
