package storage

import (
	"bytes"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vokara/cellindex/internal/dutycycle"
	"github.com/vokara/cellindex/internal/kv"
	"github.com/vokara/cellindex/internal/wait"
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

	// Range deletions that cover minReclaimedSize bytes on disk within
	// reclaimDelay get a flush. Flushing for the small ones that expire retry
	// results would multiply the compactions of a lightly loaded store.
	reclaimDelay     = 10 * time.Second
	minReclaimedSize = 8 << 20
)

// rangeIterator is the kv.Iterator of a View. It reports runs of tombstones.
type rangeIterator struct {
	*pebble.Iterator
	sweeper *sweeper
	// start is the argument of the first SeekGE, and end the upper bound.
	start, end []byte
}

func (i *rangeIterator) SeekGE(key []byte) bool {
	if i.start == nil {
		i.start = bytes.Clone(key)
	}
	return i.Iterator.SeekGE(key)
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
		i.sweeper.requestSweep(kv.Range{Start: i.start, End: bytes.Clone(end)})
	}
	return classifyError(i.Iterator.Close())
}

// sweeper compacts ranges in which scans meet many tombstones. Pebble's own
// heuristics miss those in the memtable and those that are few for their table.
// It also flushes large range deletions, which free no space from a memtable.
type sweeper struct {
	store   *Store
	limiter *dutycycle.Limiter
	// running is locked for the duration of a sweep.
	running sync.Mutex
	done    sync.WaitGroup

	rangesMutex sync.Mutex
	// deletedRanges is not empty while a call of reclaimRanges is waiting.
	deletedRanges []kv.Range
}

func newSweeper(store *Store) *sweeper {
	return &sweeper{store: store, limiter: dutycycle.NewLimiter(sweepTimeShare, sweepBurst)}
}

// requestSweep may ignore the request, which the next slow scan repeats.
func (s *sweeper) requestSweep(bounds kv.Range) {
	startTime := time.Now()
	if bounds.IsEmpty() || !s.limiter.Allows(startTime) || !s.running.TryLock() {
		return
	}
	s.done.Go(func() {
		defer s.running.Unlock()
		const parallelize = false
		closing := s.store.health.closing
		if err := s.store.db.Compact(closing, bounds.Start, bounds.End, parallelize); err != nil && closing.Err() == nil {
			s.store.logger.Warn("compaction of tombstones failed", "error", err)
		}
		s.limiter.Charge(startTime, time.Now())
	})
}

func (s *sweeper) recordRangeDeletion(bounds kv.Range) {
	s.rangesMutex.Lock()
	defer s.rangesMutex.Unlock()
	if len(s.deletedRanges) == 0 {
		s.done.Go(s.reclaimRanges)
	}
	s.deletedRanges = append(s.deletedRanges, kv.Range{Start: bytes.Clone(bounds.Start), End: bytes.Clone(bounds.End)})
}

func (s *sweeper) reclaimRanges() {
	if !wait.Sleep(s.store.health.closing, reclaimDelay) {
		return
	}
	s.rangesMutex.Lock()
	deletedRanges := s.deletedRanges
	s.deletedRanges = nil
	s.rangesMutex.Unlock()

	var deletedSize uint64
	for _, bounds := range deletedRanges {
		size, _ := s.store.EstimateSize(bounds) // After an error the next ordinary flush frees the space.
		deletedSize += size
	}
	if deletedSize >= minReclaimedSize {
		_, _ = s.store.db.AsyncFlush() // It fails only on a read-only database.
	}
}

func (s *sweeper) wait() { s.done.Wait() }
