package replica

import (
	"fmt"
	"sort"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage"
)

const (
	// A replica tries to truncate its log after truncationTicks ticks or truncationSize bytes.
	truncationTicks = 100
	truncationSize  = 1 << 20
	// A replica retains flushed entries for a lagging member up to the size of its
	// store divided by retentionDivisor, because applying them is then cheaper than
	// a snapshot. The limit is at least minRetainedSize.
	retentionDivisor = 4
	minRetainedSize  = 64 << 20
	// maxRetainedSize caps that limit. It also replaces it for a member that is
	// catching up from a snapshot, which would otherwise need another.
	maxRetainedSize = 1 << 30
)

// logTruncator decides which entries the log retains.
type logTruncator struct {
	executor *executor
	local    *localState
	role     *role
	follower *follower
	log      *logView
	store    *storage.Store

	// writtenSize counts the entry bytes since the last truncation began.
	writtenSize int
	isRunning   bool
}

// startIfDueLocked truncates the log beside the logWriter, which would otherwise wait for a sync per freed segment.
func (t *logTruncator) startIfDueLocked() {
	if t.isRunning || t.local.tickCount%truncationTicks != 0 && t.writtenSize < truncationSize {
		return
	}
	t.isRunning, t.writtenSize = true, 0
	t.executor.postTask(func() error {
		t.executor.loop.PrepareToBlock()
		if err := t.truncateLog(); err != nil {
			return fmt.Errorf("truncate log: %w", err)
		}
		t.executor.runEvent(func() { t.isRunning = false })
		return nil
	})
}

// truncateLog drops the entries that the store has flushed and no member needs.
func (t *logTruncator) truncateLog() error {
	log, flushedIndex := t.log.durable, t.store.FlushedIndex()
	retainedSize := int64(minRetainedSize)
	if log.SizeBetween(0, flushedIndex) > retainedSize {
		storeSize, _ := t.store.EstimateSize(kv.AllKeys()) // An error only shortens the retention.
		retainedSize = min(max(int64(storeSize/retentionDivisor), minRetainedSize), maxRetainedSize)
	}
	var index uint64
	t.executor.runEvent(func() {
		index = min(flushedIndex, t.log.appliedIndex, t.log.lastIndex)
		if replicatedIndex := t.getReplicatedIndexLocked(); log.SizeBetween(replicatedIndex, index) <= retainedSize {
			index = min(index, replicatedIndex)
		} else if t.role.leading != nil && log.SizeBetween(t.getCatchUpIndexLocked(), index) <= maxRetainedSize {
			index = min(index, t.getCatchUpIndexLocked())
		}
		if !t.knowsRetainedIndexLocked() {
			index = min(index, max(t.follower.replicatedIndex, t.findTailStart(index, retainedSize)))
		}
		// RetainLog applies even if a member needs more than retainedSize.
		if lead := t.role.leading; lead != nil && lead.firstRetainedIndex > 0 &&
			log.SizeBetween(lead.firstRetainedIndex-1, index) <= retainedSize {
			index = min(index, lead.firstRetainedIndex-1)
		}
		t.log.hideEntries(index)
	})
	t.store.Tables().Release(index)
	return log.Truncate(index)
}

// knowsRetainedIndexLocked is false for a follower, which learns only the minimum of RetainLog and the
// slowest member, and for a new leader, whose state machine may be about to call RetainLog.
func (t *logTruncator) knowsRetainedIndexLocked() bool {
	lead := t.role.leading
	return lead != nil && (lead.firstRetainedIndex > 0 || lead.local.ticksSince(lead.startTick) >= electionTicks)
}

// findTailStart returns the lowest index after which the entries up to lastIndex have at most maxSize bytes.
func (t *logTruncator) findTailStart(lastIndex uint64, maxSize int64) uint64 {
	isWithinSize := func(index int) bool { return t.log.durable.SizeBetween(uint64(index), lastIndex) <= maxSize }
	return uint64(sort.Search(int(lastIndex), isWithinSize))
}

// getReplicatedIndexLocked returns the last entry that no member needs from the log.
func (t *logTruncator) getReplicatedIndexLocked() uint64 {
	lead := t.role.leading
	if lead == nil {
		return t.follower.replicatedIndex
	}
	index := t.log.appliedIndex
	if lead.firstRetainedIndex > 0 {
		index = min(index, lead.firstRetainedIndex-1)
	} else if !t.knowsRetainedIndexLocked() {
		index = min(index, t.follower.replicatedIndex)
	}
	for _, peer := range lead.peers.byID {
		index = min(index, max(peer.matchIndex, peer.snapshotIndex))
	}
	return index
}

// getCatchUpIndexLocked is like getReplicatedIndexLocked, but considers only the
// members that were sent a snapshot and still answer.
func (t *logTruncator) getCatchUpIndexLocked() uint64 {
	index := t.log.appliedIndex
	for _, peer := range t.role.leading.peers.byID {
		if peer.snapshotIndex > 0 && t.role.leading.peers.isActive(peer) {
			index = min(index, max(peer.matchIndex, peer.snapshotIndex))
		}
	}
	return index
}
