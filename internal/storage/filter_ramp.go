package storage

import (
	"math/rand/v2"
	"sync/atomic"
)

const (
	// A store is cold for one lookup per bytesPerColdLookup of its tables: 256 for each full table.
	bytesPerColdLookup = 128 << 10
	// One iterator in coldFilterPeriod of a cold store uses the filters.
	coldFilterPeriod = 128
)

// filterRamp spreads the loading of the last level's Bloom filters over the first lookups
// of a store. One filter has the size of 50 data blocks, and all tables get their first lookup
// within seconds of a restart or an election. It is safe for concurrent use.
type filterRamp struct {
	remainingLookupCount atomic.Int64
}

func (r *filterRamp) start(storeSize uint64) {
	r.remainingLookupCount.Store(int64(storeSize / bytesPerColdLookup))
}

func (r *filterRamp) finish() { r.remainingLookupCount.Store(0) }

func (r *filterRamp) isCold() bool { return r.remainingLookupCount.Load() > 0 }

func (r *filterRamp) countLookup() {
	if r.isCold() {
		r.remainingLookupCount.Add(-1)
	}
}

func (r *filterRamp) shouldUseFilters() bool { return !r.isCold() || rand.IntN(coldFilterPeriod) == 0 }
