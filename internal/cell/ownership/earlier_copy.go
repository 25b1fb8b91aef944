package ownership

import (
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

// ListOwnedParts returns the records of the parts of span that the cell owns.
func (s *State) ListOwnedParts(span routing.Span) []Record {
	return slices.DeleteFunc(s.clipRecords(span), func(record Record) bool { return record.Cell != s.Cell })
}

// AddEarlierCopy returns s with the record of an earlier owner as its own, as if the cell had been that owner.
// RecoverAll then finds an outdated copy. The cell must have no copy and no dispute of the span. The caller
// deletes the data of partialCopies.
func (s *State) AddEarlierCopy(record Record) (next *State, partialCopies []routing.Span) {
	next, record.Cell = s.clone(), s.Cell
	next.setRecord(record)
	next.Incoming = slices.DeleteFunc(next.Incoming, func(move Move) bool {
		if move.Span.Overlaps(record.Span) {
			partialCopies = append(partialCopies, move.Span)
		}
		return move.Span.Overlaps(record.Span)
	})
	return next, partialCopies
}
