package replica

import (
	"errors"
	"fmt"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/storage/raftlog"
)

// errLeaderReverted reports a leader that contradicts its own earlier messages, as after the
// revert of a machine snapshot that includes memory.
var errLeaderReverted = errors.New("the leader has forgotten entries of its term")

// historyChecker detects replicas that have forgotten what they synced. Raft assumes that none
// does, and does not compare entries that both sides consider committed.
type historyChecker struct {
	raft   *raftNode
	role   *role
	log    *logView
	writer *logWriter
}

// compareMessage fails if message is inconsistent with this replica's log.
func (h *historyChecker) compareMessage(message *peerpb.RaftMessage) error {
	if message.Term < h.raft.term() {
		return nil
	}
	switch message.Type {
	case peerpb.RaftMessage_APPEND:
		return h.compareAppend(message)
	case peerpb.RaftMessage_HEARTBEAT:
		// A heartbeat's commit index never exceeds what its recipient has acknowledged.
		if message.Commit > h.log.lastIndex {
			return fmt.Errorf("%w: last index is %d, but leader %d holds an acknowledgement of %d",
				ErrLogBehind, h.log.lastIndex, message.From, message.Commit)
		}
		return h.compareEntry(entrySummary{message.Commit, message.LogTerm, message.CommitChecksum}, message.Term)
	case peerpb.RaftMessage_APPEND_RESPONSE:
		isAcknowledgement := !message.Reject && h.role.leadsInTermLocked(message.Term)
		if isAcknowledgement && message.Index > h.writer.lastQueuedIndex {
			return fmt.Errorf("%w: last index is %d, but replica %d acknowledges %d",
				errLeaderReverted, h.writer.lastQueuedIndex, message.From, message.Index)
		}
	}
	return nil
}

// entrySummary describes an entry of the leader. Its term and checksum are 0 if unknown.
type entrySummary struct {
	index, term uint64
	checksum    uint32
}

func (h *historyChecker) compareAppend(message *peerpb.RaftMessage) error {
	err := h.compareEntry(entrySummary{index: message.Index, term: message.LogTerm}, message.Term)
	for i, entry := range message.Entries {
		index := message.Index + 1 + uint64(i)
		if err != nil || index > h.log.lastIndex {
			break
		}
		err = h.compareEntry(entrySummary{index, entry.Term, raftlog.ComputeChecksum(entry.Data)}, message.Term)
	}
	return err
}

func (h *historyChecker) compareEntry(expected entrySummary, leaderTerm uint64) error {
	if expected.term != 0 && expected.index <= h.log.appliedIndex {
		if term, err := h.log.Term(expected.index); err == nil && term != expected.term {
			return fmt.Errorf("%w: entry %d has term %d, expected %d",
				ErrLogConflict, expected.index, term, expected.term)
		}
	}
	if expected.checksum == 0 {
		return nil
	}
	checksum, found := h.log.durable.FindChecksum(expected.index, expected.term)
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

// summarizeCommit lets the recipient of heartbeat compare the entry at its commit index.
func (h *historyChecker) summarizeCommit(heartbeat *peerpb.RaftMessage) {
	heartbeat.LogTerm, _ = h.log.Term(heartbeat.Commit) // It is 0 after an error.
	heartbeat.CommitChecksum, _ = h.log.durable.FindChecksum(heartbeat.Commit, heartbeat.LogTerm)
}
