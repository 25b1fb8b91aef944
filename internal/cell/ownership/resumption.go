package ownership

import (
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	year = 365 * 24 * time.Hour
	// minResumeTime exceeds the time of every span that has never been resumed.
	minResumeTime = 50 * year
	// maxWallClockAge keeps a resume time far from overflowing.
	maxWallClockAge = 90 * year
	// fallbackJump is taken to exceed the time that a recovery has lost, if the wall clock gives no bound.
	fallbackJump = 30 * 24 * time.Hour
)

var wallClockOrigin = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// chooseResumeTime returns a time above all that a span has had, of which only knownTime has survived.
//
// A span's first resumption needs no correct clock for that. The result grows twice as fast as a
// span's time can, so a later one tolerates a clock error of half the interval between the two.
func chooseResumeTime(knownTime time.Duration, wallTime time.Time) time.Duration {
	resumeTime := minResumeTime + 2*min(max(wallTime.Sub(wallClockOrigin), 0), maxWallClockAge)
	if resumeTime <= knownTime {
		return knownTime + fallbackJump
	}
	return resumeTime
}

// ResumeSpans makes the time of each owned span jump, unless previous owns it or receives it by a move. Any other
// span comes from a recovery, which can have lost entries with later times. now is the cell time.
func (s *State) ResumeSpans(previous *State, now time.Duration, wallTime time.Time) *State {
	next := s
	for _, record := range s.ListOwned() {
		spanTime := now + record.TimeOffset
		record.ResumeTime = chooseResumeTime(spanTime, wallTime)
		record.TimeOffset += record.ResumeTime - spanTime
		record.SkippedTime += record.ResumeTime - spanTime
		for _, record.Span = range previous.subtractContinuedSpans(record.Span) {
			next = next.clone()
			next.setRecord(record)
		}
	}
	return next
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
