package raftlog

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

const (
	// The journal snapshots its streams once it has grown by minSnapshotInterval bytes, and by
	// snapshotIntervalFactor times their size.
	minSnapshotInterval    = 8 << 20
	snapshotIntervalFactor = 4
	// snapshotStepSize is the size from which a commit takes no further snapshot entry.
	snapshotStepSize = 64 << 10
)

var errUnavailable = errors.New("the journal failed after the request of this commit")

// JournalWriter is the writer of a log. The journal calls it in tasks of the loop, so it must not block or panic.
type JournalWriter interface {
	// PrepareCommit runs when the commit begins. If FitsJournal allows it, it appends to the log and returns
	// that. Otherwise it returns nil, and takes no part in the commit.
	PrepareCommit() *Log
	// FinishCommit follows a PrepareCommit that returned the log. Unless isSynced, the writer must call Sync.
	FinishCommit(isSynced bool)
}

// commitState belongs to the running commit or rebuild.
type commitState struct {
	// start and finish are method values, which would otherwise be allocated for each commit.
	start   func()
	finish  func(error)
	writers []JournalWriter
	// logs has an element for each of writers.
	logs      []*Log
	snapshots []*stream
	entryData []byte
	lastIndex uint64

	// remainingSize is how many more bytes the journal takes before it snapshots all streams.
	remainingSize int
	// obsoleteIndex, unless it is 0, is the last entry that precedes the running round of snapshots.
	obsoleteIndex uint64
	truncation    *backgroundStep
}

func (j *Journal) requestCommit(writer JournalWriter, urgency Urgency) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	if !j.isAvailable {
		return false
	}
	j.deferral.addRequest(writer, urgency, len(j.writers) == 0)
	j.writers = append(j.writers, writer)
	j.scheduleLocked()
	return true
}

// scheduleLocked starts the next commit or rebuild, if one is due and none is running.
func (j *Journal) scheduleLocked() {
	switch {
	case j.isBusy || j.isClosed:
	case j.isCommitDueLocked():
		j.timer.Stop()
		j.isBusy = true
		j.workers.Add(1)
		j.config.Loop.Post(j.commit.start)
	case !j.isAvailable:
		j.startRebuildLocked()
	}
}

// finishWork ends a commit or rebuild.
func (j *Journal) finishWork() {
	defer j.workers.Done()
	j.mu.Lock()
	defer j.mu.Unlock()
	j.isBusy = false
	j.scheduleLocked()
}

// startCommit writes one record with the operations of all waiting writers.
func (j *Journal) startCommit() {
	c := &j.commit
	j.mu.Lock()
	c.writers, j.writers = j.writers, c.writers
	isAvailable := j.isAvailable
	if isAvailable {
		j.appendSnapshotsLocked(j.log, snapshotStepSize)
	}
	j.mu.Unlock()

	for _, writer := range c.writers {
		source := writer.PrepareCommit()
		if c.logs = append(c.logs, source); source != nil && isAvailable {
			j.appendEntry(j.log, journalEntry{journalLink: source.link, operations: source.getUnsyncedOperations()})
		}
	}
	switch {
	case !isAvailable:
		j.finishCommit(errUnavailable)
	case j.log.CanStartSync(j.config.Queue):
		j.log.StartSync(j.config.Queue, c.finish)
	default:
		j.config.Loop.PrepareToBlock()
		j.finishCommit(callWithoutPanic(func() error { return j.log.SyncWithQueue(j.config.Queue) }))
	}
}

func callWithoutPanic(call func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("panic: %v", value)
		}
	}()
	return call()
}

func (j *Journal) appendEntry(target *Log, entry journalEntry) {
	c := &j.commit
	c.entryData = entry.appendTo(c.entryData[:0])
	c.lastIndex++
	c.remainingSize -= len(c.entryData)
	target.record = operation{operationEntry, [3]uint64{c.lastIndex}, c.entryData}.appendTo(target.record)
}

// appendSnapshotsLocked takes streams from snapshotQueue until the record of target has maxSize bytes.
func (j *Journal) appendSnapshotsLocked(target *Log, maxSize int) {
	for len(j.snapshotQueue) > 0 && len(target.record) < maxSize {
		next := j.snapshotQueue[0]
		j.snapshotQueue = j.snapshotQueue[1:]
		if j.streams[next.streamID] == next {
			j.appendEntry(target, journalEntry{next.journalLink, next.name, next.operations})
			j.commit.snapshots = append(j.commit.snapshots, next)
		}
	}
}

func (j *Journal) finishCommit(err error) {
	c := &j.commit
	j.mu.Lock()
	if err == nil && c.truncation.isDone() {
		err = c.truncation.wait()
	}
	if err != nil {
		j.failLocked(err)
	} else {
		j.publishCommitLocked()
	}
	j.mu.Unlock()

	// Writers that request the next commit now are part of it.
	for i, writer := range c.writers {
		if source := c.logs[i]; source != nil {
			// The writer's Sync reports invalid operations.
			writer.FinishCommit(err == nil && source.publishJournaled() == nil)
		}
	}
	clear(c.writers)
	clear(c.logs)
	c.writers, c.logs = c.writers[:0], c.logs[:0]
	j.finishWork()
}

func (j *Journal) publishCommitLocked() {
	c := &j.commit
	for _, source := range c.logs {
		if source != nil {
			source.stream.operations = source.record[recordHeaderSize:]
		}
	}
	c.markSnapshotsDurable()
	switch {
	case len(j.snapshotQueue) > 0 || !c.truncation.isDone():
	case c.obsoleteIndex > 0:
		log, index := j.log, c.obsoleteIndex
		c.obsoleteIndex = 0
		j.workers.Add(1)
		c.truncation = startBackgroundStep(func() error {
			defer j.workers.Done()
			return callWithoutPanic(func() error { return j.truncate(log, index) })
		})
	case c.remainingSize <= 0:
		c.obsoleteIndex = c.lastIndex
		j.queueAllSnapshotsLocked()
	}
}

// markSnapshotsDurable requires the journal's mutex.
func (c *commitState) markSnapshotsDurable() {
	for _, written := range c.snapshots {
		written.isDurable = true
	}
	c.snapshots = nil
}

func (j *Journal) queueAllSnapshotsLocked() {
	j.snapshotQueue = slices.Collect(maps.Values(j.streams))
	size := 0
	for _, listed := range j.snapshotQueue {
		size += len(listed.operations)
	}
	j.commit.remainingSize = size + max(j.minSnapshotInterval, snapshotIntervalFactor*size)
}
