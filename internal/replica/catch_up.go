package replica

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/vokara/cellindex/internal/storage"
)

// catchUpReader reads from disk the entries that a lagging member needs and the logView has not cached.
type catchUpReader struct {
	executor *executor
	raft     *raftNode
	log      *logView
	tables   *storage.TableFiles
}

// startReadLocked reads the next entries that a lagging member needs, and has
// raft send them. Their acknowledgement starts the next read.
func (c *catchUpReader) startReadLocked(lead *leadership, peer *peer) {
	if lead == nil || peer.catchingUp || peer.transfer != nil {
		return
	}
	var low uint64
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == peer.id && progress.State != tracker.StateSnapshot {
			low = progress.Next
		}
	})
	if low < c.log.firstIndex || low > c.log.lastIndex-uint64(len(c.log.cached)) {
		return
	}
	// Only committed entries are read, because others could be replaced meanwhile.
	high := min(c.raft.commitIndex(), c.log.lastIndex) + 1
	peer.catchingUp = true
	c.executor.startWorker(func() error {
		entries, err := c.log.durable.Entries(low, high, maxAppendSize)
		if err != nil && !errors.Is(err, raft.ErrCompacted) {
			return fmt.Errorf("read log entries [%d, %d) for replica %d: %w", low, high, peer.id, err)
		}
		lead.runEvent(func() {
			peer.catchingUp = false
			c.hideReleasedEntriesLocked(entries)
			// A heartbeat response is the one event that makes raft resume a paused member.
			c.log.loaded = entries
			c.raft.stepMessage(&raftpb.Message{
				Type: raftpb.MsgHeartbeatResp.Enum(), From: &peer.id, Term: new(lead.term),
			})
			c.log.loaded = nil
		})
		return nil
	})
}

// hideReleasedEntriesLocked makes raft send a snapshot instead of entries whose tables are
// gone. A log is truncated in whole segments, so a restart brings such entries back.
func (c *catchUpReader) hideReleasedEntriesLocked(entries []*raftpb.Entry) {
	for _, entry := range entries {
		index := entry.GetIndex()
		if index > c.log.appliedIndex || isSystemEntry(entry) {
			continue
		}
		missing := retainTables(c.tables, entry.Data, index)
		if len(missing) > 0 {
			c.log.hideEntries(index)
		}
	}
}
