package replica

import (
	"cmp"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// logPosition identifies an entry, and with it all earlier ones.
type logPosition struct{ term, index uint64 }

// isBefore is Raft's order of logs by their last entries.
func (p logPosition) isBefore(other logPosition) bool {
	return cmp.Or(cmp.Compare(p.term, other.term), cmp.Compare(p.index, other.index)) < 0
}

// ReadBarrier holds the entries that the view of a read may lack, although they may have
// committed before the read began. It is safe for concurrent use. A nil ReadBarrier has none.
type ReadBarrier struct {
	position   logPosition
	descriptor *peerpb.CellDescriptor
	// affectsAll is true if an entry is not in memory, or can change the membership.
	affectsAll bool
	writeSets  []lazyWriteSet
}

// lazyWriteSet indexes an entry at its first use, which is outside of executor.mu.
type lazyWriteSet func() *kv.WriteSet

// Affects reports whether any of the entries can change a result that depends on reads.
func (b *ReadBarrier) Affects(reads []kv.Dependency) bool {
	isAffectedBy := func(getWriteSet lazyWriteSet) bool { return getWriteSet().Affects(reads) }
	return b != nil && (b.affectsAll || slices.ContainsFunc(b.writeSets, isAffectedBy))
}

// writeSetCache lets consecutive barriers share the index of an entry.
type writeSetCache map[*raftpb.Entry]lazyWriteSet

// newBarrier describes the entries between the view and the barrier of read. log must hold the barrier.
func (c writeSetCache) newBarrier(read *pendingRead, log *logView) *ReadBarrier {
	entries := sliceEntries(log.cached, read.AppliedIndex+1, read.barrier.index+1)
	barrier := &ReadBarrier{
		position:   read.barrier,
		descriptor: read.descriptor,
		affectsAll: len(entries) == 0 || len(entries) > maxCachedEntryCount ||
			slices.ContainsFunc(entries, isSystemEntry),
	}
	if barrier.affectsAll {
		return barrier
	}
	for _, entry := range entries {
		if c[entry] == nil {
			c[entry] = sync.OnceValue(func() *kv.WriteSet { return kv.NewWriteSet(entry.Data) })
		}
		barrier.writeSets = append(barrier.writeSets, c[entry])
	}
	return barrier
}
