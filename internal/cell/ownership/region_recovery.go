package ownership

import (
	"fmt"
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

// MissingCopyError is the refusal of RecoverAll.
type MissingCopyError struct {
	// Spans have no complete copy. Each names its latest known owner.
	Spans []routing.Route
}

func (e *MissingCopyError) Error() string {
	return fmt.Sprintf("no cell has a complete copy of span %v", e.Spans[0].Span)
}

// RecoverAll is Recover for each cell of a region in turn, while none serves. The states can
// be of different times. It refuses states of which none has a complete copy of some key, unless
// its latest known owner is one of lostCells. It then owns the key without data.
func RecoverAll(states []ReplicaState, routes []routing.Route, lostCells ...routing.CellID) ([]Recovery, error) {
	unsettled, err := listUnsettledSpans(states, routes, lostCells)
	if err != nil {
		return nil, err
	}
	// Recover takes time in proportion to the region, so only the cells in doubt run it.
	isInDoubt := map[routing.CellID]bool{}
	for _, id := range lostCells {
		isInDoubt[id] = true
	}
	markIfUnsettled := func(id routing.CellID, span routing.Span) {
		isInDoubt[id] = isInDoubt[id] || slices.ContainsFunc(unsettled, span.Overlaps)
	}
	for _, route := range routes {
		markIfUnsettled(route.Cell, route.Span)
	}
	// A dispute ends only once its peer has a record, which an earlier state of the peer can lack.
	for _, state := range states {
		for _, dispute := range state.Disputes {
			isInDoubt[dispute.Peer] = true
		}
	}
	states = slices.Clone(states)
	recoveries := make([]Recovery, len(states))
	for i, state := range states {
		for _, record := range state.Records {
			markIfUnsettled(state.Cell, record.Span)
		}
		recoveries[i].State = state.State
		if !isInDoubt[state.Cell] && len(state.listChangingSpans()) == 0 {
			continue
		}
		recoveries[i], err = Recover(state, Evidence{Routes: routes, Stopped: slices.Concat(states[:i], states[i+1:])})
		if err != nil {
			return nil, err
		}
		states[i].State, states[i].Receipts = recoveries[i].State, nil
	}
	return recoveries, nil
}

// listUnsettledSpans omits the spans on whose owner routes and all states agree, and that do not change.
func listUnsettledSpans(
	states []ReplicaState, routes []routing.Route, lostCells []routing.CellID,
) (spans []routing.Span, _ error) {
	type spanClaims struct {
		route, latest                 routing.Route
		hasCopy, isOwned, hasConflict bool
	}
	var table spanTable[spanClaims]
	for _, route := range routes {
		table.update(route.Span, func(f *spanClaims) { f.route, f.latest = route, route })
	}
	for _, state := range states {
		for _, stored := range state.listCompleteCopies() {
			table.update(stored.span, func(f *spanClaims) { f.hasCopy = true })
		}
		for _, span := range state.listChangingSpans() {
			table.update(span, func(f *spanClaims) { f.hasConflict = true })
		}
		for _, record := range state.Records {
			table.update(record.Span, func(f *spanClaims) {
				if record.Epoch > f.latest.Epoch {
					f.latest.Cell, f.latest.Epoch = record.Cell, record.Epoch
				}
				if record.Cell == state.Cell && record.Cell == f.route.Cell && record.Epoch == f.route.Epoch {
					f.isOwned = true
				} else if record.Cell == state.Cell || record.Epoch > f.route.Epoch {
					f.hasConflict = true
				}
			})
		}
	}
	var missing MissingCopyError
	for _, row := range table.listRows() {
		if !row.value.hasCopy && !slices.Contains(lostCells, row.value.latest.Cell) {
			missing.Spans = append(missing.Spans, routing.Route{Span: row.span, Cell: row.value.latest.Cell})
		}
		if row.value.hasConflict || !row.value.isOwned {
			spans = append(spans, row.span)
		}
	}
	if len(missing.Spans) > 0 {
		return nil, &missing
	}
	return spans, nil
}

// listChangingSpans returns the spans of the moves and disputes of s.
func (s *State) listChangingSpans() (spans []routing.Span) {
	for _, move := range s.ListMoves() {
		spans = append(spans, move.Span)
	}
	for _, dispute := range s.Disputes {
		spans = append(spans, dispute.Span)
	}
	return spans
}
