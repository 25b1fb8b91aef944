package replica

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/storage/directio"
)

const (
	// writeOverhead is what a write counts towards the backlog besides its entries.
	writeOverhead = 512
	// logStallTicks is how long a log write may take before the disk counts as stalled.
	logStallTicks = 6
)

// logWriter makes raft's writes durable in tasks of the loop, with one sync at a time.
type logWriter struct {
	executor  *executor
	local     *localState
	log       *logView
	snapshots *snapshotReceiver
	truncator *logTruncator
	// disk may be nil.
	disk *directio.Queue
	// deliverResponses and observeSync run under executor.mu.
	deliverResponses func([]*raftpb.Message)
	observeSync      func(time.Duration)

	queue      []logWrite
	queuedSize int
	// lastQueuedIndex is the last index of the log once all writes are done.
	lastQueuedIndex uint64
	// busy is true while work is queued or running. The running work began at startTick,
	// and may take extraTicks longer than logStallTicks.
	busy                  bool
	startTick, extraTicks uint64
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

func (w *logWriter) isBusyLocked() bool { return w.busy }

// getStallLocked returns the age of the running work if that counts as stalled, and otherwise 0.
func (w *logWriter) getStallLocked() time.Duration {
	if !w.busy {
		return 0
	}
	return w.local.measureStall(w.startTick, logStallTicks+w.extraTicks)
}

func (w *logWriter) queueWriteLocked(message *raftpb.Message, hardState *raftpb.HardState, mustSync bool) {
	write := logWrite{hardState: hardState, entries: message.Entries, mustSync: mustSync, responses: message.Responses}
	switch {
	case message.Snapshot != nil:
		write.snapshot = w.snapshots.acceptSnapshotLocked()
		w.lastQueuedIndex = write.snapshot.index
	case !mustSync && !w.busy:
		// A commit index need not be durable. The next write includes it.
		w.deliverResponses(write.responses)
		return
	}
	if count := len(write.entries); count > 0 {
		w.lastQueuedIndex = write.entries[count-1].GetIndex()
	}
	w.queue = append(w.queue, write)
	w.queuedSize += writeOverhead + getPayloadSize(write.entries)
	w.wakeWorkerLocked()
}

func (w *logWriter) wakeWorkerLocked() {
	if !w.busy {
		w.busy, w.startTick, w.extraTicks = true, w.local.tickCount, 0
		w.executor.postTask(w.startWrites)
	}
}

// startWrites makes all queued writes durable with one sync.
func (w *logWriter) startWrites() error {
	var writes []logWrite
	hasLargeEntry := false
	isRunning := w.executor.runEvent(func() {
		writes, w.queue, w.queuedSize = w.queue, nil, 0
		for _, write := range writes {
			w.extraTicks += countExtraStallTicks(write.entries)
		}
		hasLargeEntry = w.extraTicks > 0
	})
	if !isRunning {
		return nil
	}
	if hasLargeEntry {
		w.executor.loop.PrepareToBlock()
	}
	startTime := time.Now()
	if err := w.appendWrites(writes); err != nil {
		return fmt.Errorf("write log: %w", err)
	}
	finish := func(err error) error {
		if err != nil {
			return fmt.Errorf("write log: %w", err)
		}
		duration := time.Since(startTime)
		w.executor.runEvent(func() { w.finishWritesLocked(writes, duration) })
		return nil
	}
	if !w.log.durable.CanStartSync(w.disk) {
		w.executor.loop.PrepareToBlock()
		return finish(w.log.durable.SyncWithQueue(w.disk))
	}
	w.executor.workers.Add(1)
	w.log.durable.StartSync(w.disk, func(err error) {
		w.executor.runWork(func() error { return finish(err) })
	})
	return nil
}

func (w *logWriter) appendWrites(writes []logWrite) error {
	for _, write := range writes {
		if write.snapshot != nil {
			w.executor.loop.PrepareToBlock()
			if err := w.snapshots.persistSnapshot(write.snapshot, write.hardState); err != nil {
				return err
			}
		}
		if write.mustSync {
			w.log.durable.Append(write.hardState, write.entries)
		}
	}
	return nil
}

// finishWritesLocked delivers the responses of durable writes, and starts the next ones.
func (w *logWriter) finishWritesLocked(writes []logWrite, duration time.Duration) {
	synced := false
	for _, write := range writes {
		w.log.appendEntries(write.entries)
		w.truncator.writtenSize += getPayloadSize(write.entries)
		w.deliverResponses(write.responses)
		synced = synced || write.mustSync
	}
	if synced {
		w.observeSync(duration)
	}
	w.busy = false
	if len(w.queue) > 0 {
		w.wakeWorkerLocked()
	}
}
