package replica

import "time"

const (
	// minRoundsInFlight rounds may start at any time. Further ones are spread evenly,
	// roundsPerRoundTrip over one round trip, so a read waits for only that part of it.
	minRoundsInFlight  = 2
	roundsPerRoundTrip = 2
)

// readQueue holds the reads that wait for an exchange with other members.
//
// A read joins a round that no message has carried yet, so the answer to that
// round, or to a later one, was given after the read began.
type readQueue struct {
	// waiting is sorted by round.
	waiting []pendingRead
	// Invariant: answeredRound <= sentRound, and no waiting round exceeds sentRound+1.
	sentRound, answeredRound uint64
	roundStartTime           time.Time
}

type pendingRead struct {
	round uint64
	// index is the entry that the store must include. The answer to round sets it.
	index     uint64
	startTick uint64
	complete  func(error)
}

func (q *readQueue) addRead(tick uint64, complete func(error)) {
	q.waiting = append(q.waiting, pendingRead{round: q.sentRound + 1, startTick: tick, complete: complete})
}

func (q *readQueue) needsRound() bool {
	return len(q.waiting) > 0 && q.waiting[len(q.waiting)-1].round > q.sentRound
}

// mayStartRound needs no timer: while it is false, an answer is outstanding.
func (q *readQueue) mayStartRound(roundTrip time.Duration, now time.Time) bool {
	isSpaced := roundTrip > 0 && now.Sub(q.roundStartTime) >= roundTrip/roundsPerRoundTrip
	return isSpaced || q.sentRound-q.answeredRound < minRoundsInFlight
}

func (q *readQueue) startRound(now time.Time) uint64 {
	q.sentRound++
	q.roundStartTime = now
	return q.sentRound
}

// recordAnswer ignores a round that is not outstanding, and reports whether it was.
func (q *readQueue) recordAnswer(round, index uint64) bool {
	if round <= q.answeredRound || round > q.sentRound {
		return false
	}
	for i := 0; i < len(q.waiting) && q.waiting[i].round <= round; i++ {
		if q.waiting[i].round > q.answeredRound {
			q.waiting[i].index = index
		}
	}
	q.answeredRound = round
	return true
}

// takeReady removes the answered reads whose index is applied.
func (q *readQueue) takeReady(appliedIndex uint64) []pendingRead {
	return q.takeWhile(func(read pendingRead) bool {
		return read.round <= q.answeredRound && read.index <= appliedIndex
	})
}

func (q *readQueue) takeWhile(matches func(pendingRead) bool) []pendingRead {
	count := 0
	for count < len(q.waiting) && matches(q.waiting[count]) {
		count++
	}
	taken := q.waiting[:count]
	q.waiting = q.waiting[count:]
	return taken
}

func completeReads(reads []pendingRead, err error) {
	for _, read := range reads {
		read.complete(err)
	}
	clear(reads)
}
