package storage

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
)

const (
	// The delay after a deletion is random, between minReclaimDelay and maxReclaimDelay. Otherwise all
	// replicas of a cell, and of the cells that started together, would flush at the same moment.
	minReclaimDelay = 10 * time.Second
	maxReclaimDelay = 30 * time.Second
	// Deleted ranges are reclaimed once they occupy minReclaimedSize and also
	// 1/reclaimedShareDivisor of the store, or maxUnreclaimedSize. A flush for
	// less would multiply the compactions of a lightly loaded store.
	minReclaimedSize      = 1 << 20
	reclaimedShareDivisor = 25
	maxUnreclaimedSize    = 32 << 20
	// minTrackedSize exceeds the estimated size of a range without keys.
	minTrackedSize = 128 << 10
	// tableDeletionDelay lets Pebble delete, without reading them, the tables that a flushed deletion covers.
	tableDeletionDelay = time.Second
)

// reclaimer frees the disk space of deleted ranges, such as expired retry results
// and moved spans. Pebble would keep it until later writes cause compactions.
type reclaimer struct {
	store *Store
	done  sync.WaitGroup

	mutex         sync.Mutex
	deletedRanges []kv.Range
	isScheduled   bool
}

func (r *reclaimer) recordRangeDeletion(bounds kv.Range) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if last := len(r.deletedRanges) - 1; last >= 0 && bytes.Equal(r.deletedRanges[last].End, bounds.Start) {
		r.deletedRanges[last].End = bytes.Clone(bounds.End)
	} else {
		r.deletedRanges = append(r.deletedRanges, kv.Range{
			Start: bytes.Clone(bounds.Start),
			End:   bytes.Clone(bounds.End),
		})
	}
	r.scheduleLocked()
}

func (r *reclaimer) scheduleLocked() {
	if !r.isScheduled {
		r.isScheduled = true
		r.done.Go(r.reclaimAfterDelay)
	}
}

func (r *reclaimer) reclaimAfterDelay() {
	r.store.engine.config.Crashes.LabelGoroutine(r.store.directory)
	flushedIndex := r.store.FlushedIndex()
	if !concurrent.Sleep(r.store.health.closing, minReclaimDelay+rand.N(maxReclaimDelay-minReclaimDelay)) {
		return
	}
	ranges, deletedSize := r.selectOccupied(r.takeRanges())
	switch {
	case !r.shouldReclaim(deletedSize):
		r.restoreRanges(ranges)
	case r.store.FlushedIndex() != flushedIndex:
		// A busy store's own compactions may free the space.
		r.restoreRanges(ranges)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.scheduleLocked()
	default:
		r.reclaimRanges(ranges)
	}
}

func (r *reclaimer) reclaimRanges(ranges []kv.Range) {
	if r.store.flushInBackground() != nil {
		return
	}
	if !concurrent.Sleep(r.store.health.closing, tableDeletionDelay) {
		return
	}
	if remaining, size := r.selectOccupied(ranges); r.shouldReclaim(size) {
		for _, bounds := range remaining {
			r.store.compactRange(bounds)
		}
	}
}

func (r *reclaimer) takeRanges() (taken []kv.Range) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	taken, r.deletedRanges, r.isScheduled = r.deletedRanges, nil, false
	return taken
}

// restoreRanges makes ranges count together with the next deletions.
func (r *reclaimer) restoreRanges(ranges []kv.Range) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.deletedRanges = append(ranges, r.deletedRanges...)
}

func (r *reclaimer) selectOccupied(ranges []kv.Range) (occupied []kv.Range, totalSize uint64) {
	for _, bounds := range ranges {
		// After an error, ordinary compactions free the space.
		if size, _ := r.store.EstimateSize(bounds); size >= minTrackedSize {
			occupied, totalSize = append(occupied, bounds), totalSize+size
		}
	}
	return occupied, totalSize
}

func (r *reclaimer) shouldReclaim(size uint64) bool {
	return size >= minReclaimedSize && size >= min(r.store.DiskUsage()/reclaimedShareDivisor, maxUnreclaimedSize)
}

func (r *reclaimer) wait() { r.done.Wait() }
