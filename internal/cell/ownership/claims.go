package ownership

import (
	"iter"

	"github.com/vokara/cellindex/internal/base/routing"
)

// ListUnroutedClaims returns the keys that a recovered cell can serve or dispute without routes naming it.
// Its fence publishes them, so that a dispute of other keys need not wait for the cell. A key of
// published stays while the cell holds it, because the routes of another node can be older.
func (s *State) ListUnroutedClaims(routes iter.Seq[routing.Route], published routing.SpanSet) routing.SpanSet {
	var held, routed, disputed []routing.Span
	for _, record := range s.ListOwned() {
		held = append(held, record.Span)
	}
	for _, outgoing := range s.Outgoing {
		held = append(held, outgoing.Span)
	}
	for route := range routes {
		if route.Cell == s.Cell {
			routed = append(routed, route.Span)
		}
	}
	for _, dispute := range s.Disputes {
		disputed = append(disputed, dispute.Span)
	}
	omitted := routing.NewSpanSet(routed...).Subtract(published)
	return routing.NewSpanSet(held...).Subtract(omitted).Union(routing.NewSpanSet(disputed...))
}
