package storage

import (
	"bytes"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/scheduling"
)

const (
	// A scan has crossed a run of tombstones if it stepped over more than
	// minTombstoneRunLength internal keys beyond maxStepsPerKey for each visible
	// one. A run of that length costs every scan about a millisecond.
	minTombstoneRunLength = 4096
	maxStepsPerKey        = 8

	// sweepTimeShare limits the time for which a store has a sweep running.
	sweepTimeShare = 0.1
	sweepBurst     = 2 * time.Second
)

// rangeIterator is the kv.Iterator of a View. It reports runs of tombstones.
type rangeIterator struct {
	*pebble.Iterator
	view *View
	// start is the argument of the first SeekGE, and end the upper bound.
	start, end []byte
}

// SeekGE keeps an earlier read error for Close, where Pebble's would clear it.
func (i *rangeIterator) SeekGE(key []byte) bool {
	if i.start == nil {
		i.start = bytes.Clone(key)
	}
	return i.Error() == nil && i.Iterator.SeekGE(key)
}

// Next uses NextPrefix, which seeks past the overwritten values of a hot key
// where Pebble's Next visits each. A key's prefix is the whole key.
func (i *rangeIterator) Next() bool { return i.NextPrefix() }

func (i *rangeIterator) Close() error {
	stats := i.Stats()
	callCount := stats.ForwardSeekCount[pebble.InterfaceCall] + stats.ForwardStepCount[pebble.InterfaceCall]
	if stats.ForwardStepCount[pebble.InternalIterCall] > callCount*maxStepsPerKey+minTombstoneRunLength {
		end := i.end
		if i.Valid() {
			end = kv.Successor(i.Key())
		}
		i.view.store.sweeper.requestSweep(kv.Range{Start: i.start, End: bytes.Clone(end)})
	}
	return i.view.releaseScanIterator(i.Iterator)
}

// sweeper compacts ranges in which scans meet many tombstones. Pebble's own
// heuristics miss those in the memtable and those that are few for their table.
type sweeper struct {
	store   *Store
	limiter *scheduling.DutyCycleLimiter
	// running is locked for the duration of a sweep.
	running sync.Mutex
	done    sync.WaitGroup
}

func newSweeper(store *Store) *sweeper {
	return &sweeper{store: store, limiter: scheduling.NewDutyCycleLimiter(sweepTimeShare, sweepBurst)}
}

// requestSweep may ignore the request, which the next slow scan repeats.
func (s *sweeper) requestSweep(bounds kv.Range) {
	startTime := time.Now()
	if bounds.IsEmpty() || !s.limiter.Allows(startTime) {
		return
	}
	if !s.running.TryLock() {
		return
	}
	s.done.Go(func() {
		defer s.running.Unlock()
		s.store.compactRange(bounds)
		s.limiter.Charge(startTime, time.Now())
	})
}

func (s *sweeper) wait() { s.done.Wait() }
