package storage

import (
	"sync"
	"time"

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
