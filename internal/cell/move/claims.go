package move

import (
	"slices"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// publishClaims keeps the claims in the fence of a recovered cell current, until the term ends.
func (t *term) publishClaims() {
	incarnation := t.leader.Replica().Descriptor().Incarnation
	for incarnation > 1 {
		state, changed := t.leader.Ownership()
		// Without a map, no span counts as routed.
		routes := slices.Values([]routing.Route{})
		if routingMap := t.config.GetMap(); routingMap != nil {
			routes = routingMap.Routes()
		}
		claims := state.ListUnroutedClaims(routes, t.config.Fences.GetKnownClaims(state.Cell))
		t.config.Fences.ConfirmClaims(t.ctx, state.Cell, incarnation, claims)
		if err := concurrent.WaitForClose(t.ctx, changed); err != nil {
			return
		}
	}
}

// regionReader implements ownership.RegionReader for a term that has read its peer, and so has a routing map.
type regionReader struct{ *term }

func (r regionReader) ListClaimants(span routing.Span) []routing.CellID {
	routingMap := r.config.GetMap()
	cells := slices.DeleteFunc(r.config.Fences.ListClaimants(span), func(id routing.CellID) bool {
		_, isMapped := routingMap.Cell(id)
		return !isMapped
	})
	for route := range routingMap.RoutesIn(span) {
		cells = append(cells, route.Cell, route.MoveDestination)
	}
	return cells
}

func (r regionReader) CollectEvidence() (ownership.Evidence, error) {
	return r.config.CollectEvidence(r.ctx)
}

func (r regionReader) ReadState(id routing.CellID) (*ownership.State, error) {
	return r.fetchCellState(id)
}
