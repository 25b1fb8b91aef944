package ownership

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// MaxDeadlineDistance bounds how far ahead of span time the commit deadline of
	// an accepted mutation can be.
	MaxDeadlineDistance = 2 * time.Minute
	// RetentionMargin is how long a result outlives its commit deadline.
	RetentionMargin = time.Second
	// MaxDeadlineRetention is the span time after which no accepted deadline needs its result.
	MaxDeadlineRetention = MaxDeadlineDistance + RetentionMargin
)

// ErrRefused is wrapped by the error of a transition that the state does not allow.
var ErrRefused = errors.New("refused")

func newRefusal(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrRefused, fmt.Sprintf(format, arguments...))
}

// Record is what a cell knows about a span that it owns or has owned.
type Record struct {
	Span routing.Span
	// Cell is the cell itself, or a later owner of the span.
	Cell  routing.CellID
	Epoch routing.Epoch
	// TimeOffset is the span's time minus its owner's cell time.
	TimeOffset time.Duration
	// SkippedTime is the sum of the forward jumps of the span's time. Grace
	// periods and retentions do not count it.
	SkippedTime time.Duration
	// ResumeTime is the span time after the last jump of ResumeSpans, an upper bound of it, or 0.
	ResumeTime time.Duration
	// HistoryID is the one that ResumeSpans has set last, or 0.
	HistoryID HistoryID
	// HandoverEpoch is the cellindexv1.Handovers.Epoch at that time.
	HandoverEpoch uint64
	LostReleases
}

// GetElapsedTimeOffset returns the span's time without its jumps, minus its owner's cell time.
func (r Record) GetElapsedTimeOffset() time.Duration { return r.TimeOffset - r.SkippedTime }

// State lists the spans and moves of one cell.
//
// Invariant: the spans of all outgoing and incoming moves are disjoint, and no
// incoming move overlaps an owned span. Deleting the data of a finished or
// discarded move therefore never deletes data that is in use.
type State struct {
	Cell routing.CellID
	// Records is sorted and disjoint. The epoch of a routing key never decreases.
	Records  []Record
	Outgoing []Outgoing
	Incoming []Move
	// Canceled holds the most recent cancellations, oldest first.
	Canceled []Cancellation
	// Disputes overlap no record and no move.
	Disputes []Dispute
}

// NewState returns the state of a new cell that owns disjoint spans.
func NewState(cell routing.CellID, spans ...routing.Span) *State {
	state := &State{Cell: cell}
	for _, span := range spans {
		state.setRecord(Record{Span: span, Cell: cell, Epoch: routing.InitialEpoch})
	}
	return state
}

// FindRecord returns the record that contains position, or nil.
func (s *State) FindRecord(position routing.Position) *Record {
	lower, upper := 0, len(s.Records)
	for lower < upper {
		middle := (lower + upper) / 2
		switch record := &s.Records[middle]; {
		case record.Span.Contains(position):
			return record
		case record.Span.Start().Compare(position) > 0:
			upper = middle
		default:
			lower = middle + 1
		}
	}
	return nil
}

// FindOwned returns the record that contains position if the cell owns position, or nil.
func (s *State) FindOwned(position routing.Position) *Record {
	if record := s.FindRecord(position); record != nil && record.Cell == s.Cell {
		return record
	}
	return nil
}

// HasRecord reports whether s has a record that equals expected.
func (s *State) HasRecord(expected Record) bool {
	found := s.FindRecord(expected.Span.Start())
	return found != nil && *found == expected
}

// ListOwned returns the records of the spans that the cell owns.
func (s *State) ListOwned() []Record {
	return slices.DeleteFunc(slices.Clone(s.Records), func(record Record) bool { return record.Cell != s.Cell })
}

func (s *State) ownsAnyKey(span routing.Span) bool {
	return slices.ContainsFunc(s.clipRecords(span), func(record Record) bool { return record.Cell == s.Cell })
}

// IsFenced reports whether a move has stopped the writes to any key of span.
func (s *State) IsFenced(span routing.Span) bool {
	for i := range s.Outgoing {
		if outgoing := &s.Outgoing[i]; outgoing.Phase == Fenced && outgoing.Span.Overlaps(span) {
			return true
		}
	}
	return false
}

// clipRecords returns the records that overlap span, clipped to it.
func (s *State) clipRecords(span routing.Span) []Record {
	var clipped []Record
	for _, record := range s.Records {
		var overlaps bool
		record.Span, overlaps = record.Span.Intersect(span)
		if overlaps {
			clipped = append(clipped, record)
		}
	}
	return clipped
}

// CheckOwned refuses a span of which the cell does not own every key.
func (s *State) CheckOwned(span routing.Span) error {
	if !s.coversSpan(span, func(record *Record) bool { return record.Cell == s.Cell }) {
		return newRefusal("%v does not own all of span %v", s.Cell, span)
	}
	return nil
}

// HasHandedOff reports whether all of the span of move has passed to its destination.
func (s *State) HasHandedOff(move Move) bool {
	return s.coversSpan(move.Span, func(record *Record) bool {
		return record.Cell == move.Destination && record.Epoch >= move.Epoch
	})
}

// coversSpan reports whether every key of span has a record that matches.
func (s *State) coversSpan(span routing.Span, matches func(*Record) bool) bool {
	record := s.FindRecord(span.Start())
	for record != nil && matches(record) {
		if record.Span.End().Compare(span.End()) >= 0 {
			return true
		}
		record = s.FindRecord(record.Span.End())
	}
	return false
}

// setRecord replaces what s records about the span of replacement.
func (s *State) setRecord(replacement Record) {
	s.deleteRecords(replacement.Span)
	s.Records = append(s.Records, replacement)
	sortRecords(s.Records)
}

// deleteRecords replaces Records by a new slice without the keys of span.
func (s *State) deleteRecords(span routing.Span) {
	var records []Record
	for _, record := range s.Records {
		for _, record.Span = range record.Span.Subtract(span) {
			records = append(records, record)
		}
	}
	s.Records = records
}

func sortRecords(records []Record) {
	slices.SortFunc(records, func(a, b Record) int { return routing.CompareStarts(a.Span, b.Span) })
}

// clone returns a copy that a transition may modify. It shares Records, which
// setRecord replaces as a whole.
func (s *State) clone() *State {
	return &State{
		s.Cell,
		s.Records,
		slices.Clone(s.Outgoing),
		slices.Clone(s.Incoming),
		slices.Clone(s.Canceled),
		slices.Clone(s.Disputes),
	}
}
