package cell

import (
	"sync"

	"github.com/vokara/cellindex/internal/base/routing"
)

// sharedRounds lets the concurrent calls on a bucket share their exchanges with its partitions, whose cost would
// otherwise be that of calls times partitions. The zero value is ready for use.
//
// Invariant: a call gets the result of a round that has begun after its arrival, and a bucket has one running round.
type sharedRounds struct {
	mutex sync.Mutex
	// lastRounds has the running round of a bucket, or the one that waits for it.
	lastRounds map[routing.Key]*sharedRound
}

type sharedRound struct {
	hasBegun        bool
	done            chan struct{}
	deletionRefusal string
	err             error
}

// joinRound returns the results of run, or of another caller's equivalent function.
func (s *sharedRounds) joinRound(
	key routing.Key, run func() (deletionRefusal string, _ error),
) (deletionRefusal string, _ error) {
	s.mutex.Lock()
	last := s.lastRounds[key]
	if last != nil && !last.hasBegun {
		s.mutex.Unlock()
		<-last.done
		return last.deletionRefusal, last.err
	}
	round := &sharedRound{done: make(chan struct{}), err: errPartitionWorkStopped} // The error outlasts a panic.
	if s.lastRounds == nil {
		s.lastRounds = map[routing.Key]*sharedRound{}
	}
	s.lastRounds[key] = round
	s.mutex.Unlock()
	defer s.endRound(key, round)

	if last != nil {
		<-last.done
	}
	s.mutex.Lock()
	round.hasBegun = true
	s.mutex.Unlock()
	round.deletionRefusal, round.err = run()
	return round.deletionRefusal, round.err
}

func (s *sharedRounds) endRound(key routing.Key, round *sharedRound) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if close(round.done); s.lastRounds[key] == round {
		delete(s.lastRounds, key)
	}
}
