package cell

import (
	"context"
	"sync"

	"github.com/vokara/cellindex/internal/base/routing"
)

// sharedRounds lets all who need an exchange with the partitions of a bucket share it. The cost would otherwise be
// that of calls times partitions. It is safe for concurrent use.
//
// Invariant: a waiter gets the result of a round that has begun after its arrival. A bucket has one running round,
// whose context ends once it has no waiter.
type sharedRounds[Outcome any] struct {
	cell *Cell
	term context.Context
	// run performs one round. All waiters get its outcome, so none may modify that.
	run func(context.Context, routing.Key) (Outcome, error)

	mutex sync.Mutex
	// nextRounds has an entry while a round of the bucket runs. The value is nil unless another round has waiters.
	nextRounds map[routing.Key]*sharedRound[Outcome]
	// entryRemoved uses mutex.
	entryRemoved sync.Cond
}

type sharedRound[Outcome any] struct {
	waiters map[*roundWaiter[Outcome]]struct{}
	// cancel is nil until the round begins.
	cancel context.CancelFunc
}

type roundWaiter[Outcome any] struct {
	finish func(Outcome, error)
	// stopExpiry returns false if the waiter's context has ended.
	stopExpiry func() bool
}

func newSharedRounds[Outcome any](
	term context.Context, cell *Cell, run func(context.Context, routing.Key) (Outcome, error),
) *sharedRounds[Outcome] {
	s := &sharedRounds[Outcome]{cell: cell, term: term, run: run, nextRounds: map[routing.Key]*sharedRound[Outcome]{}}
	s.entryRemoved.L = &s.mutex
	return s
}

// joinRound calls finish once, on another goroutine, and with errRoundUnfinished if ctx ends first. It does not block.
func (s *sharedRounds[Outcome]) joinRound(ctx context.Context, key routing.Key, finish func(Outcome, error)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	round, isRunning := s.nextRounds[key]
	if round == nil {
		round = &sharedRound[Outcome]{waiters: map[*roundWaiter[Outcome]]struct{}{}}
		s.nextRounds[key] = round
	}
	waiter := &roundWaiter[Outcome]{finish: finish}
	round.waiters[waiter] = struct{}{}
	waiter.stopExpiry = context.AfterFunc(ctx, func() {
		s.removeWaiter(round, waiter)
		var none Outcome
		finish(none, errRoundUnfinished)
	})
	if !isRunning {
		go func() {
			for s.runNextRound(key) {
			}
		}()
	}
}

// waitForRound is joinRound for a caller that can block.
func (s *sharedRounds[Outcome]) waitForRound(ctx context.Context, key routing.Key) (outcome Outcome, err error) {
	done := make(chan struct{})
	s.joinRound(ctx, key, func(received Outcome, failure error) {
		outcome, err = received, failure
		close(done)
	})
	<-done
	return outcome, err
}

func (s *sharedRounds[Outcome]) isRunning(key routing.Key) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, isRunning := s.nextRounds[key]
	return isRunning
}

func (s *sharedRounds[Outcome]) waitUntilIdle() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.nextRounds) > 0 {
		s.entryRemoved.Wait()
	}
}

func (s *sharedRounds[Outcome]) removeWaiter(round *sharedRound[Outcome], waiter *roundWaiter[Outcome]) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if delete(round.waiters, waiter); len(round.waiters) == 0 && round.cancel != nil {
		round.cancel()
	}
}

// runNextRound returns false if the bucket has no waiter.
func (s *sharedRounds[Outcome]) runNextRound(key routing.Key) (hasRun bool) {
	ctx, cancel := context.WithCancel(s.term)
	defer cancel()
	s.mutex.Lock()
	round := s.nextRounds[key]
	if round == nil || len(round.waiters) == 0 {
		delete(s.nextRounds, key)
		s.entryRemoved.Broadcast()
		s.mutex.Unlock()
		return false
	}
	s.nextRounds[key], round.cancel = nil, cancel
	s.mutex.Unlock()

	var outcome Outcome
	var err error = errPartitionWorkStopped // It outlasts a panic.
	func() {
		defer s.cell.replica.Load().ContainPanic()
		outcome, err = s.run(ctx, key)
	}()

	s.mutex.Lock()
	waiters := round.waiters
	round.waiters = nil
	s.mutex.Unlock()
	for waiter := range waiters {
		if waiter.stopExpiry() {
			waiter.finish(outcome, err)
		}
	}
	return true
}
