package replica

import (
	"go.etcd.io/raft/v3"

	"github.com/vokara/cellindex/internal/base/kv"
)

// ErrTruncated reports that the log no longer holds a requested entry.
var ErrTruncated = raft.ErrCompacted

// RetainLog makes every replica keep the entries from firstIndex, within the same limits
// as for a lagging member. It lasts until the term ends. 0 retains nothing.
func (r *Replica) RetainLog(firstIndex uint64) {
	r.update(func() {
		if r.leading != nil {
			r.leading.firstRetainedIndex = firstIndex
		}
	})
}

// ReadEffects returns the effects of a page of applied entries from firstIndex, or none at
// the end of the synced log. Those of a system entry are empty.
func (r *Replica) ReadEffects(firstIndex uint64) ([]kv.Batch, error) {
	var lastIndex uint64
	r.update(func() { lastIndex = min(r.log.appliedIndex, r.log.lastIndex) })
	if firstIndex > lastIndex {
		return nil, nil
	}
	entries, err := r.config.Log.Entries(firstIndex, lastIndex+1, scanPageSize)
	effects := make([]kv.Batch, len(entries))
	for i, entry := range entries {
		if !isSystemEntry(entry) {
			effects[i] = entry.Data
		}
	}
	return effects, err
}
