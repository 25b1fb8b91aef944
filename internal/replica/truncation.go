package replica

import "github.com/vokara/cellindex/internal/base/kv"

const (
	// A replica retains flushed entries for a lagging member up to the size of its
	// store divided by retentionDivisor, because applying them is then cheaper than
	// a snapshot. The limit is at least minRetainedSize.
	retentionDivisor = 4
	minRetainedSize  = 64 << 20
	// maxRetainedSize caps that limit. It also replaces it for a member that is
	// catching up from a snapshot, which would otherwise need another.
	maxRetainedSize = 1 << 30
)

// truncateLog drops the entries that the store has flushed and no member needs.
func (r *Replica) truncateLog() error {
	log, flushedIndex := r.config.Log, r.config.Store.FlushedIndex()
	retainedSize := int64(minRetainedSize)
	if log.SizeBetween(0, flushedIndex) > retainedSize {
		storeSize, _ := r.config.Store.EstimateSize(kv.AllKeys()) // An error only shortens the retention.
		retainedSize = min(max(int64(storeSize/retentionDivisor), minRetainedSize), maxRetainedSize)
	}
	var index uint64
	r.update(func() {
		index = min(flushedIndex, r.log.appliedIndex, r.log.lastIndex)
		if replicatedIndex := r.getReplicatedIndexLocked(); log.SizeBetween(replicatedIndex, index) <= retainedSize {
			index = min(index, replicatedIndex)
		} else if r.leading != nil && log.SizeBetween(r.getCatchUpIndexLocked(), index) <= maxRetainedSize {
			index = min(index, r.getCatchUpIndexLocked())
		}
		r.log.firstIndex = max(r.log.firstIndex, index+1)
	})
	r.config.Store.Tables().Release(index)
	return log.Truncate(index)
}
