package ownership

import (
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

// ComputeResumeTime returns the time at which a span resumes by a wall clock. It exceeds the time of every span
// that has never been resumed, whatever the clock shows. It grows twice as fast as a span's time can, so a later
// resumption tolerates a clock error of half the interval between the two.
func ComputeResumeTime(wallTime time.Time) time.Duration {
	return MinResumeTime + 2*min(max(wallTime.Sub(wallClockOrigin), 0), maxWallClockAge)
}

// chooseResumeTime returns a time above all that a span has had, of which only knownTime has survived.
// previousTime is the result for its last known resumption, or 0. resumeTime is the bound that the clocks give.
// It tolerates any error of that bound if less time was lost than has survived since previousTime.
func chooseResumeTime(knownTime, previousTime, resumeTime time.Duration) time.Duration {
	if resumeTime <= knownTime {
		return knownTime + fallbackJump
	}
	// A correct clock gives at least the second time, so the next resumption need not know of it.
	return max(resumeTime, knownTime+min(knownTime-previousTime, fallbackJump))
}

// ResumeSpans makes the time of each owned span jump, unless previous owns it or receives it by a move. Any other
// span comes from a recovery, which can have lost entries with later times. now is the cell time, and
// resumeTime at least a result of ComputeResumeTime.
func (s *State) ResumeSpans(previous *State, now, resumeTime time.Duration) *State {
	return s.advanceSpans(previous, now, func(record Record) time.Duration {
		spanTime := now + record.TimeOffset
		return chooseResumeTime(spanTime, record.ResumeTime, resumeTime) - spanTime
	})
}

// advanceSpans skips time in the owned spans that previous neither owns nor receives.
func (s *State) advanceSpans(previous *State, now time.Duration, chooseSkip func(Record) time.Duration) *State {
	next := s
	for _, record := range s.ListOwned() {
		record.skipTime(now, chooseSkip(record))
		for _, record.Span = range previous.subtractContinuedSpans(record.Span) {
			next = next.clone()
			next.setRecord(record)
		}
	}
	return next
}

func (r *Record) skipTime(now, skippedTime time.Duration) {
	r.TimeOffset += skippedTime
	r.SkippedTime += skippedTime
	r.ResumeTime = now + r.TimeOffset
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
