package replica

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/storage/directio"
	"github.com/vokara/cellindex/internal/storage/raftlog"
)

const (
	// writeOverhead is what a write counts towards the backlog besides its entries.
	writeOverhead = 512
	// logStallTicks is how long a log write may take before the disk counts as stalled.
	logStallTicks = 6
)

// logWriter makes raft's writes durable in tasks of the loop, with one sync at a time. It joins the commits
// of the node's journal where the log allows it, and otherwise syncs the log's own files.
type logWriter struct {
	executor  *executor
	local     *localState
	role      *role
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
	// busy is true while work is queued or running. The running work, or the wait for the journal's
	// previous commit, began at startTick, and may take extraTicks longer than logStallTicks.
	busy                  bool
	startTick, extraTicks uint64

	// running holds the writes of the sync that began at startTime. Only the running work uses them.
	running   []logWrite
	startTime time.Time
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

func (w logWrite) hasSnapshot() bool { return w.snapshot != nil }

func (w logWrite) needsSync() bool { return w.mustSync }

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
	if w.busy {
		return
	}
	w.busy, w.startTick, w.extraTicks = true, w.local.tickCount, 0
	w.executor.workers.Add(1) // PrepareCommit, FinishCommit or postWork ends it.
	// Writes that need no sync must not wait for the journal's running commit.
	needsSync := slices.ContainsFunc(w.queue, logWrite.needsSync)
	if !needsSync || !w.log.durable.RequestCommit(w, w.queuedSize, w.getUrgencyLocked()) {
		w.postWork(func() error {
			if _, isRunning := w.takeWrites(); !isRunning {
				return nil
			}
			return w.appendAndSync()
		})
	}
}

// getUrgencyLocked defers the sync of a leader whose followers are likely to commit its entries without it:
// a majority of the voters, without the leader, is active and has all earlier entries.
func (w *logWriter) getUrgencyLocked() raftlog.Urgency {
	lead := w.role.leading
	if lead == nil || !lead.serving {
		return raftlog.Urgent
	}
	isCurrent := func(voter *peer) bool { return lead.peers.isActive(voter) && voter.matchIndex >= w.log.lastIndex }
	if lead.peers.hasMajority(false, isCurrent) {
		return raftlog.Deferrable
	}
	return raftlog.Urgent
}

// postWork continues work that has been added to the executor's workers in another task.
func (w *logWriter) postWork(work func() error) {
	w.executor.loop.Post(func() { w.executor.runWork(work) })
}

// takeWrites moves the queue to running, and returns its queuedSize.
func (w *logWriter) takeWrites() (size int, isRunning bool) {
	isRunning = w.executor.runEvent(func() {
		size, w.startTick = w.queuedSize, w.local.tickCount
		w.running, w.queue, w.queuedSize = w.queue, w.running, 0
		for _, write := range w.running {
			w.extraTicks += countExtraStallTicks(write.entries)
		}
	})
	w.startTime = time.Now()
	return size, isRunning
}

// PrepareCommit implements raftlog.JournalWriter.
func (w *logWriter) PrepareCommit() *raftlog.Log {
	size, isRunning := w.takeWrites()
	switch {
	case !isRunning:
		w.executor.workers.Done()
	case w.log.durable.FitsJournal(size) && !slices.ContainsFunc(w.running, logWrite.hasSnapshot):
		for _, write := range w.running {
			w.appendWrite(write)
		}
		return w.log.durable
	default:
		w.postWork(w.appendAndSync)
	}
	return nil
}

// FinishCommit implements raftlog.JournalWriter.
func (w *logWriter) FinishCommit(isSynced bool) {
	if isSynced {
		w.executor.runWork(func() error { return w.finishSync(nil) })
	} else {
		w.postWork(w.syncLog)
	}
}

func (w *logWriter) appendWrite(write logWrite) {
	if write.mustSync {
		w.log.durable.Append(write.hardState, write.entries)
	}
}

// appendAndSync makes the running writes durable with one sync of the log's own files.
func (w *logWriter) appendAndSync() error {
	if w.extraTicks > 0 {
		w.executor.loop.PrepareToBlock() // Copying a large entry takes long.
	}
	for _, write := range w.running {
		if write.hasSnapshot() {
			w.executor.loop.PrepareToBlock()
			if err := w.snapshots.persistSnapshot(write.snapshot, write.hardState); err != nil {
				return fmt.Errorf("write log: %w", err)
			}
		}
		w.appendWrite(write)
	}
	return w.syncLog()
}

func (w *logWriter) syncLog() error {
	if !w.log.durable.CanStartSync(w.disk) {
		w.executor.loop.PrepareToBlock()
		return w.finishSync(w.log.durable.SyncWithQueue(w.disk))
	}
	w.executor.workers.Add(1)
	w.log.durable.StartSync(w.disk, func(err error) {
		w.executor.runWork(func() error { return w.finishSync(err) })
	})
	return nil
}

func (w *logWriter) finishSync(err error) error {
	if err != nil {
		return fmt.Errorf("write log: %w", err)
	}
	duration := time.Since(w.startTime)
	w.executor.runEvent(func() { w.finishWritesLocked(duration) })
	return nil
}

// finishWritesLocked delivers the responses of durable writes, and starts the next ones.
func (w *logWriter) finishWritesLocked(duration time.Duration) {
	for _, write := range w.running {
		w.log.appendEntries(write.entries)
		w.truncator.writtenSize += getPayloadSize(write.entries)
		w.deliverResponses(write.responses)
	}
	if slices.ContainsFunc(w.running, logWrite.needsSync) {
		w.observeSync(duration)
	}
	clear(w.running)
	w.running, w.busy = w.running[:0], false
	if len(w.queue) > 0 {
		w.wakeWorkerLocked()
	}
}
