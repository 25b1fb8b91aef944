package raftlog

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/kv"
)

// HardState returns the last synced hard state.
func (l *Log) HardState() *raftpb.HardState {
	l.mu.RLock()
	defer l.mu.RUnlock()
	state := l.index.hardState
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}
}

// FirstIndex returns the index of the first entry, or LastIndex()+1 if there is none.
func (l *Log) FirstIndex() uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.index.baseIndex + 1
}

// LastIndex returns the index that the next entry follows.
func (l *Log) LastIndex() uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.index.lastIndex()
}

// Term returns the term of an entry from FirstIndex()-1 to LastIndex(). Outside
// that range it returns raft.ErrCompacted or raft.ErrUnavailable.
func (l *Log) Term(index uint64) (uint64, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	switch {
	case index < l.index.baseIndex:
		return 0, raft.ErrCompacted
	case index > l.index.lastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.index.getTerm(index), nil
}

// FindChecksum returns the ComputeChecksum of the data of the entry (index, term), without I/O.
func (l *Log) FindChecksum(index, term uint64) (checksum uint32, found bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if index <= l.index.baseIndex || index > l.index.lastIndex() || l.index.getTerm(index) != term {
		return 0, false
	}
	return l.index.locations[index-l.index.baseIndex-1].checksum, true
}

// Entries returns a prefix of the entries in [low, high): at least one, and as
// many as one read of maxSize bytes yields. Its range errors are those of Term.
func (l *Log) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	l.filesMu.RLock()
	defer l.filesMu.RUnlock()
	source, locations, content, err := l.locateEntries(low, high, maxSize)
	if err != nil {
		return nil, err
	}
	start := locations[0].offset
	if source != nil {
		content = make([]byte, locations[len(locations)-1].getEndOffset()-start)
		if err := l.readRecords(source, content, int64(start)); err != nil {
			return nil, fmt.Errorf("read log entry %d: %w", low, err)
		}
	}

	entries := make([]*raftpb.Entry, len(locations))
	for i := range locations {
		location, index := &locations[i], low+uint64(i)
		data := slices.Clip(content[location.offset-start:][:location.size])
		if actual := ComputeChecksum(data); actual != location.checksum {
			return nil, fmt.Errorf(
				"read log entry %d: %w: checksum is %#08x, expected %#08x",
				index,
				kv.ErrCorruption,
				actual,
				location.checksum,
			)
		}
		entries[i] = &raftpb.Entry{Index: &index, Term: &location.term, Type: &location.entryType, Data: data}
	}
	return entries, nil
}

// readRecords fills content with synced bytes of source.
func (l *Log) readRecords(source *segment, content []byte, offset int64) error {
	synced, _ := l.getExtent(source)
	tailOffset := synced.getTailOffset()
	if offset >= tailOffset {
		copy(content, synced.tail[offset-tailOffset:])
		return nil
	}
	storedSize := min(int(tailOffset-offset), len(content))
	copy(content[storedSize:], synced.tail)
	if count, err := source.getReader().ReadAt(content[:storedSize], offset); count < storedSize {
		return err
	}
	return nil
}

func (l *Log) getExtent(target *segment) (synced extent, isLive bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return target.extent, target.sequence >= l.segments[0].sequence
}

// locateEntries returns either the segment of the entries, or a copy of the journaled bytes that they span.
func (l *Log) locateEntries(low, high, maxSize uint64) (*segment, []entryLocation, []byte, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	switch {
	case low <= l.index.baseIndex:
		return nil, nil, nil, raft.ErrCompacted
	case low >= high || high-1 > l.index.lastIndex():
		return nil, nil, nil, raft.ErrUnavailable
	}
	locations := l.index.locations[low-l.index.baseIndex-1 : high-l.index.baseIndex-1]
	first, count := locations[0], 1
	for _, next := range locations[1:] {
		if next.sequence != first.sequence || uint64(next.getEndOffset()-first.offset) > maxSize {
			break
		}
		count++
	}
	locations = slices.Clone(locations[:count])
	if first.sequence == journaledSequence {
		return nil, locations, slices.Clone(l.journaled[first.offset:locations[count-1].getEndOffset()]), nil
	}
	return l.segments[first.sequence-l.segments[0].sequence], locations, nil, nil
}
