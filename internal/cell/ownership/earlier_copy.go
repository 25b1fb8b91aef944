package ownership

import (
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

// ListOwnedParts returns the records of the parts of span that the cell owns.
func (s *State) ListOwnedParts(span routing.Span) []Record {
	return slices.DeleteFunc(s.clipRecords(span), func(record Record) bool { return record.Cell != s.Cell })
}

// OutdatedSpan is a span of which no stopped cell has a copy from its latest known owner.
type OutdatedSpan struct {
	Span  routing.Span
	Owner routing.CellID
	// CopyEpoch is that of the newest complete copy, or 0.
	CopyEpoch routing.Epoch
}

// ListOutdatedSpans takes the arguments of RecoverAll.
func ListOutdatedSpans(states []ReplicaState, routes []routing.Route) (outdated []OutdatedSpan) {
	type spanEpochs struct {
		owner                 routing.CellID
		ownerEpoch, copyEpoch routing.Epoch
	}
	var table spanTable[spanEpochs]
	for _, route := range routes {
		table.update(route.Span, func(e *spanEpochs) { e.owner, e.ownerEpoch = route.Cell, route.Epoch })
	}
	for _, state := range states {
		for _, stored := range state.listCompleteCopies() {
			epoch := max(stored.Version.Epoch, routing.InitialEpoch)
			table.update(stored.span, func(e *spanEpochs) { e.copyEpoch = max(e.copyEpoch, epoch) })
		}
		for _, record := range state.Records {
			table.update(record.Span, func(e *spanEpochs) {
				if record.Epoch > e.ownerEpoch {
					e.owner, e.ownerEpoch = record.Cell, record.Epoch
				}
			})
		}
	}
	for _, row := range table.listRows() {
		if row.value.copyEpoch < row.value.ownerEpoch {
			outdated = append(outdated, OutdatedSpan{row.span, row.value.owner, row.value.copyEpoch})
		}
	}
	return outdated
}

// AddEarlierCopy returns s with the record of an earlier owner as its own, as if the cell had been that owner.
// RecoverAll then finds an outdated copy. The cell must have no newer copy, outgoing move or dispute of the span.
// The caller deletes the data of partialCopies.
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
