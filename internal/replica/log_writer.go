package replica

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// The writer tries to truncate the log after this many ticks or bytes.
	truncationTicks = 100
	truncationSize  = 1 << 20
	// writeOverhead is what a write counts towards the backlog besides its entries.
	writeOverhead = 512
)

// logWriter is the queue of the goroutine that writes to the log.
type logWriter struct {
	wake       chan struct{}
	queue      []logWrite
	queuedSize int
	// lastQueuedIndex is the last index of the log once all writes are done.
	lastQueuedIndex uint64
	// writtenSize counts the entry bytes since truncation was last due.
	writtenSize   int
	truncationDue bool
	// busy is true while work is queued or running. The running work began at startTick.
	busy      bool
	startTick uint64
}

// logWrite is one MsgStorageAppend.
type logWrite struct {
	hardState *raftpb.HardState
	entries   []*raftpb.Entry
	snapshot  *incomingSnapshot
	// mustSync is false if only the commit index has changed.
	mustSync bool
	// responses may leave once this write and all earlier ones are durable.
	responses []*raftpb.Message
}

func (r *Replica) queueWriteLocked(message *raftpb.Message, mustSync bool) {
	w := &r.writer
	write := logWrite{hardState: r.hardState, entries: message.Entries, mustSync: mustSync, responses: message.Responses}
	switch {
	case message.Snapshot != nil:
		write.snapshot = r.acceptSnapshotLocked()
		w.lastQueuedIndex = write.snapshot.header.Index
	case !mustSync && !w.busy:
		// A commit index need not be durable. The next write includes it.
		r.deliverLocked(write.responses)
		return
	}
	if count := len(write.entries); count > 0 {
		w.lastQueuedIndex = write.entries[count-1].GetIndex()
	}
	w.queue = append(w.queue, write)
	w.queuedSize += writeOverhead + getPayloadSize(write.entries)
	r.wakeLogWriterLocked()
}

func (r *Replica) wakeLogWriterLocked() {
	if !r.writer.busy {
		r.writer.busy, r.writer.startTick = true, r.tickCount
		signal(r.writer.wake)
	}
}

func (r *Replica) scheduleTruncationLocked() {
	if r.tickCount%truncationTicks == 0 || r.writer.writtenSize >= truncationSize {
		r.writer.truncationDue, r.writer.writtenSize = true, 0
		r.wakeLogWriterLocked()
	}
}

// runLogWriter makes all queued writes durable with one sync, and repeats.
func (r *Replica) runLogWriter() error {
	w := &r.writer
	var writes []logWrite
	var syncDuration time.Duration
	for r.waitForSignal(w.wake) {
		for {
			busy, truncationDue := false, false
			r.update(func() {
				r.finishWritesLocked(writes, syncDuration)
				clear(writes)
				writes, w.queue, w.queuedSize = w.queue, writes[:0], 0
				truncationDue, w.truncationDue = w.truncationDue, false
				busy = len(writes) > 0 || truncationDue
				w.busy, w.startTick = busy, r.tickCount
			})
			if !busy {
				break
			}
			start := time.Now()
			if err := r.persistWrites(writes); err != nil {
				return fmt.Errorf("write log: %w", err)
			}
			syncDuration = time.Since(start)
			if truncationDue {
				if err := r.truncateLog(); err != nil {
					return fmt.Errorf("truncate log: %w", err)
				}
			}
		}
	}
	return nil
}

func (r *Replica) persistWrites(writes []logWrite) error {
	for _, write := range writes {
		if write.snapshot != nil {
			if err := r.persistSnapshot(write); err != nil {
				return err
			}
		}
		if write.mustSync {
			r.config.Log.Append(write.hardState, write.entries)
		}
	}
	return r.config.Log.Sync()
}

func (r *Replica) finishWritesLocked(writes []logWrite, duration time.Duration) {
	synced := false
	for _, write := range writes {
		if snapshot := write.snapshot; snapshot != nil {
			r.log.reset(snapshot.header.Index, snapshot.header.LogTerm)
			close(snapshot.installed)
		}
		r.log.appendEntries(write.entries)
		r.writer.writtenSize += getPayloadSize(write.entries)
		r.deliverLocked(write.responses)
		synced = synced || write.mustSync
	}
	if synced {
		r.speed.logSync.Add(duration)
		r.counters.LogSyncs++
		r.counters.LogSyncNanoseconds += uint64(duration)
		if observe := r.config.Node.ObserveLogSync; observe != nil {
			observe(routing.CellID(r.Descriptor().CellId), duration)
		}
	}
}
