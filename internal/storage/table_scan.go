package storage

import (
	"bytes"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vokara/cellindex/internal/base/kv"
)

// tableScan visits the live keys of the tables of a readSources. It merges one runCursor per run, at under half
// the cost of Pebble's iterator. That continues from the same key once a cursor is keyUndecided, and so
// remains the only code that applies the tables' range deletions and classifies their errors.
//
// A move returns pebble.IterAtLimit if no live key precedes its limit, which may be nil.
type tableScan struct {
	// key and value are valid if the last move has returned pebble.IterValid.
	key, value []byte

	sources *readSources
	bounds  kv.Range
	budget  *scanBudget
	// iterator is nil while the cursors are in use. err is the failure to open it.
	iterator *tableIterator
	err      error

	cursors []runCursor
	// sorted holds the cursors that have a record, in the order of runCursor.precedes.
	sorted []*runCursor
	// position is the last key that the scan has passed or, unless isPassed, the argument of seekGE.
	position  []byte
	isPassed  bool
	stepCount int
}

var tableScanPool = sync.Pool{New: func() any { return new(tableScan) }}

// newTableScan retains bounds. The caller must close the result.
func newTableScan(sources *readSources, bounds kv.Range, budget *scanBudget) *tableScan {
	s := tableScanPool.Get().(*tableScan)
	s.sources, s.bounds, s.budget = sources, bounds, budget
	if sources.tables != nil {
		s.cursors = slices.Grow(s.cursors, len(sources.tables.runs))[:len(sources.tables.runs)]
	}
	for age := range s.cursors {
		s.cursors[age].age, s.cursors[age].run, s.cursors[age].bounds = age, sources.tables.runs[age], bounds
	}
	return s
}

// switchToIterator makes Pebble's iterator serve all later moves, of which the first must be a seek.
func (s *tableScan) switchToIterator() {
	s.closeCursors()
	s.iterator, s.err = s.sources.takeIterator(s.bounds, s.budget)
}

// seekGE requires a key that does not precede bounds.
func (s *tableScan) seekGE(key, limit []byte) pebble.IterValidityState {
	switch {
	case s.getError() != nil: // Pebble's seek would clear it.
		return pebble.IterExhausted
	case s.iterator != nil:
		return s.loadRow(s.iterator.SeekGEWithLimit(key, limit))
	}
	s.position, s.isPassed, s.sorted = append(s.position[:0], key...), false, s.sorted[:0]
	for i := range s.cursors {
		s.cursors[i].beginSeek(s.position)
	}
	for i := range s.cursors {
		cursor := &s.cursors[i]
		cursor.finishMove()
		if cursor.state == keyUndecided {
			return s.continueWithIterator(limit)
		}
		s.sorted = slices.Insert(s.sorted, 0, cursor)
		s.sortFirstCursor()
	}
	return s.next(limit)
}

func (s *tableScan) next(limit []byte) pebble.IterValidityState {
	if s.iterator != nil {
		return s.loadRow(s.iterator.NextWithLimit(limit))
	}
	for len(s.sorted) > 0 {
		first := s.sorted[0]
		switch {
		case s.isPassed && bytes.Equal(first.key, s.position):
			s.stepCount++
			first.next()
			if first.state == keyUndecided {
				return s.continueWithIterator(limit)
			}
			s.sortFirstCursor()
		case first.state == keyDeleted && limit != nil && bytes.Compare(first.key, limit) >= 0:
			return pebble.IterAtLimit
		default:
			s.budget.countKey()
			s.position, s.isPassed = append(s.position[:0], first.key...), true
			if first.state == keyPresent {
				s.key, s.value = first.key, first.value
				return pebble.IterValid
			}
		}
	}
	return pebble.IterExhausted
}

// sortFirstCursor restores the order of sorted after its first element has moved.
func (s *tableScan) sortFirstCursor() {
	sorted := s.sorted
	if sorted[0].state == keyUnwritten {
		s.sorted = slices.Delete(sorted, 0, 1)
		return
	}
	for i := 1; i < len(sorted) && sorted[i].precedes(sorted[i-1]); i++ {
		sorted[i], sorted[i-1] = sorted[i-1], sorted[i]
	}
}

func (s *tableScan) continueWithIterator(limit []byte) pebble.IterValidityState {
	if s.isPassed {
		s.position = append(s.position, 0)
	}
	s.switchToIterator()
	return s.seekGE(s.position, limit)
}

func (s *tableScan) loadRow(state pebble.IterValidityState) pebble.IterValidityState {
	if state == pebble.IterValid {
		s.key, s.value = s.iterator.Key(), s.iterator.Value()
	}
	return state
}

func (s *tableScan) getError() error {
	if s.iterator != nil {
		return s.iterator.Error()
	}
	return s.err
}

// countSteps includes the deleted and overwritten keys that the scan has passed.
func (s *tableScan) countSteps() int {
	if s.iterator != nil {
		return s.stepCount + s.iterator.Stats().ForwardStepCount[pebble.InternalIterCall]
	}
	return s.stepCount
}

func (s *tableScan) closeCursors() {
	for i := range s.cursors {
		s.cursors[i].close()
	}
	s.cursors, s.sorted = s.cursors[:0], s.sorted[:0]
}

// close returns the first read error. The caller must not use s afterwards.
func (s *tableScan) close() error {
	err := s.err
	if s.iterator != nil {
		err = s.sources.returnIterator(s.iterator)
	}
	s.closeCursors()
	*s = tableScan{cursors: s.cursors, sorted: s.sorted, position: s.position}
	tableScanPool.Put(s)
	return err
}
