package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/storage/raftlog"
)

const (
	// maxAppendSize limits the entry bytes in one message, except for its first entry.
	maxAppendSize = 1 << 20
	// Applied entries stay cached for retransmission up to maxCachedEntryCount and maxCachedEntrySize.
	maxCachedEntryCount = 128
	maxCachedEntrySize  = 1 << 20
)

// logView is the durable part of the log as the Raft library sees it. It
// implements raft.Storage without I/O, because the library calls it under
// executor.mu, often on a goroutine that serves other cells too.
//
// A request for entries that are not cached returns none, which the library
// treats like a size limit. The leader then reads them in the background.
type logView struct {
	// durable is safe for concurrent use.
	durable *raftlog.Log

	// The view holds the entries in [firstIndex, lastIndex]. firstIndex advances
	// before the log is truncated, and lastIndex after the log is synced.
	firstIndex, lastIndex uint64
	lastTerm              uint64
	// appliedIndex is the last entry that the store includes. It can exceed
	// lastIndex: see applyQueue.addUnsyncedCommits.
	appliedIndex uint64
	// cached is a suffix of those entries that includes all that raft considers
	// unapplied.
	cached     []*raftpb.Entry
	cachedSize int
	// loaded holds older entries while they are sent to a follower.
	loaded []*raftpb.Entry
	// missed is set when Entries lacks the first requested entry.
	missed bool

	initialHardState *raftpb.HardState
	initialConfState *raftpb.ConfState
}

func (v *logView) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return v.initialHardState, v.initialConfState, nil
}

func (v *logView) FirstIndex() (uint64, error) { return v.firstIndex, nil }

func (v *logView) LastIndex() (uint64, error) { return v.lastIndex, nil }

func (v *logView) getLastPosition() logPosition { return logPosition{v.lastTerm, v.lastIndex} }

func (v *logView) Term(index uint64) (uint64, error) {
	switch {
	case index+1 < v.firstIndex:
		return 0, raft.ErrCompacted
	case index > v.lastIndex:
		return 0, raft.ErrUnavailable
	case index == v.lastIndex:
		return v.lastTerm, nil
	}
	if entries := sliceEntries(v.cached, index, index+1); len(entries) > 0 {
		return entries[0].GetTerm(), nil
	}
	return v.durable.Term(index)
}

func (v *logView) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if low < v.firstIndex {
		return nil, raft.ErrCompacted
	}
	entries := sliceEntries(v.cached, low, high)
	if len(entries) == 0 {
		entries = sliceEntries(v.loaded, low, high)
	}
	v.missed = v.missed || len(entries) == 0
	size := uint64(0)
	for i, entry := range entries {
		size += uint64(len(entry.Data))
		if size > maxSize && i > 0 {
			entries = entries[:i]
			break
		}
	}
	return slices.Clone(entries), nil
}

// Snapshot returns a placeholder. The actual snapshot is taken when it is sent,
// at a later index, which the library allows.
func (v *logView) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(v.appliedIndex)}}, nil
}

// loadEntries initializes the view for a store that ends at the given entry.
func (v *logView) loadEntries(appliedIndex, appliedTerm uint64) error {
	v.reset(appliedIndex, appliedTerm)
	v.firstIndex, v.appliedIndex = v.durable.FirstIndex(), appliedIndex
	return scanLog(v.durable, appliedIndex+1, v.durable.LastIndex(), func(entries []*raftpb.Entry) error {
		v.appendEntries(entries)
		return nil
	})
}

// appendEntries adds synced entries, which replace any at the same or a later index.
func (v *logView) appendEntries(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	keptCount := len(v.cached) - len(sliceEntries(v.cached, entries[0].GetIndex(), v.lastIndex+1))
	v.cachedSize += getPayloadSize(entries) - getPayloadSize(v.cached[keptCount:])
	v.cached = append(v.cached[:keptCount], entries...)
	last := entries[len(entries)-1]
	v.lastIndex, v.lastTerm = last.GetIndex(), last.GetTerm()
}

// reset empties the view, so that the next entry follows the given one.
func (v *logView) reset(index, term uint64) {
	v.firstIndex, v.lastIndex, v.lastTerm = index+1, index, term
	v.cached, v.cachedSize = nil, 0
}

// hideEntries makes the entries up to lastHiddenIndex appear compacted.
func (v *logView) hideEntries(lastHiddenIndex uint64) {
	v.firstIndex = max(v.firstIndex, lastHiddenIndex+1)
}

// evictEntries shrinks the cache. Raft must know that the entries up to
// appliedIndex are applied, because it reads later ones before it campaigns.
func (v *logView) evictEntries(appliedIndex uint64) {
	for v.exceedsCacheLimits() && v.cached[0].GetIndex() <= appliedIndex {
		v.cachedSize -= len(v.cached[0].Data)
		v.cached[0] = nil
		v.cached = v.cached[1:]
	}
}

func (v *logView) exceedsCacheLimits() bool {
	return len(v.cached) > maxCachedEntryCount || v.cachedSize > maxCachedEntrySize
}

// sliceEntries returns those of the consecutive entries that are in [low, high),
// or none if they do not include low.
func sliceEntries(entries []*raftpb.Entry, low, high uint64) []*raftpb.Entry {
	if len(entries) == 0 {
		return nil
	}
	first, count := entries[0].GetIndex(), uint64(len(entries))
	if low < first || low >= first+count {
		return nil
	}
	return entries[low-first : min(high-first, count)]
}

func getPayloadSize(entries []*raftpb.Entry) int {
	size := 0
	for _, entry := range entries {
		size += len(entry.Data)
	}
	return size
}
