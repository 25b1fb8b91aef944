package ownership

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	year = 365 * 24 * time.Hour
	// MinResumeTime exceeds the time of every span that has never been resumed.
	MinResumeTime = 50 * year
	// maxWallClockAge keeps a resume time far from overflowing.
	maxWallClockAge = 90 * year
	// fallbackJump is taken to exceed the time that a recovery has lost, if the wall clock gives no bound.
	fallbackJump = 30 * 24 * time.Hour
)

var wallClockOrigin = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// HistoryID identifies the log entries of a span from one resumption to the next, in whichever cells. It is 0
// before the first resumption. Only the times of one history are comparable.
type HistoryID uint64

// NewHistoryID returns a random ID other than 0. Two restores of one backup could not agree on a counter.
func NewHistoryID() HistoryID { return HistoryID(1 + rand.Uint64N(math.MaxUint64)) }

// ComputeResumeTime returns the time at which a span resumes by a wall clock. It exceeds the time of every span
// that has never been resumed, whatever the clock shows. It grows twice as fast as a span's time can, so a later
// resumption tolerates a clock error of half the interval between the two.
func ComputeResumeTime(wallTime time.Time) time.Duration {
	return MinResumeTime + 2*min(max(wallTime.Sub(wallClockOrigin), 0), maxWallClockAge)
}

// chooseResumeTime returns a time above knownTime, the latest that has survived of a span. previousTime is the
// result for its last known resumption, or 0. resumeTime is a result of ComputeResumeTime. The result also exceeds
// the lost times if the wall clock is correct, or if less time was lost than has survived since previousTime.
func chooseResumeTime(knownTime, previousTime, resumeTime time.Duration) time.Duration {
	if resumeTime <= knownTime {
		return knownTime + fallbackJump
	}
	// A correct clock gives at least the second time, so the next resumption need not know of it.
	return max(resumeTime, knownTime+min(knownTime-previousTime, fallbackJump))
}

// ResumeSpans gives historyID, handoverEpoch and a later time to each owned span, unless previous owns it or receives
// it by a move. Any other span comes from a recovery, which can have lost entries with later times. now is the cell
// time, and resumeTime a result of ComputeResumeTime.
func (s *State) ResumeSpans(
	previous *State, now, resumeTime time.Duration, historyID HistoryID, handoverEpoch uint64,
) *State {
	next := s
	for _, record := range s.ListOwned() {
		knownTime := now + record.TimeOffset
		record.ResumeTime, record.HistoryID = chooseResumeTime(knownTime, record.ResumeTime, resumeTime), historyID
		record.HandoverEpoch = handoverEpoch
		record.TimeOffset += record.ResumeTime - knownTime
		record.SkippedTime += record.ResumeTime - knownTime
		for _, record.Span = range previous.subtractContinuedSpans(record.Span) {
			next = next.clone()
			next.setRecord(record)
		}
	}
	return next
}

// RestoreResumeTimes applies Record.restoreResumeTime to the owned spans. It returns s if none changes.
func (s *State) RestoreResumeTimes(now time.Duration) *State {
	next := s
	for _, record := range s.ListOwned() {
		if record.restoreResumeTime(now) {
			next = next.clone()
			next.setRecord(record)
		}
	}
	return next
}

// restoreResumeTime sets an upper bound for a ResumeTime that a leader of protocol version 3 can have erased by
// encoding the record again. That leader keeps SkippedTime, to which a recovery adds at least the margin.
func (r *Record) restoreResumeTime(now time.Duration) (isRestored bool) {
	if r.ResumeTime != 0 || r.SkippedTime < MaxDeadlineRetention {
		return false
	}
	r.ResumeTime = now + r.TimeOffset
	return true
}

// subtractContinuedSpans returns the parts of span that s neither owns nor receives.
func (s *State) subtractContinuedSpans(span routing.Span) []routing.Span {
	remaining := []routing.Span{span}
	if s.coversSpan(span, func(record *Record) bool { return record.Cell == s.Cell }) {
		return nil
	}
	for _, record := range s.ListOwned() {
		remaining = subtractSpan(remaining, record.Span)
	}
	for _, move := range s.Incoming {
		remaining = subtractSpan(remaining, move.Span)
	}
	return remaining
}

// GetEarlierTime returns a time that the span had reached delay before the cell time now.
func (r Record) GetEarlierTime(now, delay time.Duration) time.Duration {
	if spanTime := now + r.TimeOffset - delay; spanTime >= r.ResumeTime {
		return spanTime
	}
	return now + r.GetElapsedTimeOffset() - delay
}
