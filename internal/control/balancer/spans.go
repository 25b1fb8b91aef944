package balancer

import (
	"cmp"
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// A new cell is filled until it has minFillFraction of an even share.
	minFillFraction = 0.9
	// A leaving cell transfers at least minSpanFraction of an even share at a
	// time, which limits the number of routes.
	minSpanFraction = 0.25
)

// SpanMove is a decision to move a span.
type SpanMove struct {
	Span        routing.Span
	Destination routing.CellID
}

// cellShare is the part of the routing keys that a cell owns.
type cellShare struct {
	id       routing.CellID
	fraction float64
	spans    []routing.Span
	isMoving bool
}

// SpanPlanner fills new cells and empties leaving ones. Accounts are hashed, so
// equal shares of the routing keys hold about equal numbers of them. A cell
// takes part in one move at a time.
type SpanPlanner struct {
	shares       map[routing.CellID]*cellShare
	retained     []*cellShare
	evenFraction float64
}

// NewSpanPlanner plans on routingMap. It moves nothing to or from a cell for
// which isAvailable is false, and nothing to one of leavingCells.
func NewSpanPlanner(
	routingMap *routing.Map, leavingCells []routing.CellID, isAvailable func(routing.CellID) bool,
) *SpanPlanner {
	planner := &SpanPlanner{shares: map[routing.CellID]*cellShare{}}
	for _, cell := range routingMap.DataCells() {
		planner.shares[cell.ID] = &cellShare{id: cell.ID, isMoving: !isAvailable(cell.ID)}
		if !slices.Contains(leavingCells, cell.ID) {
			planner.retained = append(planner.retained, planner.shares[cell.ID])
		}
	}
	for route := range routingMap.Routes() {
		share := planner.shares[route.Cell]
		share.fraction, share.spans = share.fraction+route.Span.Fraction(), append(share.spans, route.Span)
		if route.MoveDestination != 0 {
			share.isMoving, planner.shares[route.MoveDestination].isMoving = true, true
		}
	}
	planner.evenFraction = 1 / float64(len(planner.retained))
	return planner
}

// IsFilled reports whether a new cell has received its share.
func (p *SpanPlanner) IsFilled(id routing.CellID) bool {
	return p.shares[id] != nil && p.shares[id].fraction >= minFillFraction*p.evenFraction
}

// IsEmpty reports whether a cell owns no routing key.
func (p *SpanPlanner) IsEmpty(id routing.CellID) bool {
	return p.shares[id] == nil || len(p.shares[id].spans) == 0
}

// PlanFill returns the next move into a new cell, if one can start.
func (p *SpanPlanner) PlanFill(id routing.CellID) (SpanMove, bool) {
	destination, partners := p.shares[id], p.listIdleCells()
	if destination == nil || destination.isMoving || p.IsFilled(id) || len(partners) == 0 {
		return SpanMove{}, false
	}
	source := slices.MaxFunc(partners, compareShares)
	if source.fraction <= p.evenFraction {
		return SpanMove{}, false
	}
	return planMove(
		source, destination, min(p.evenFraction-destination.fraction, (source.fraction-destination.fraction)/2),
	), true
}

// PlanEvacuation returns the next move out of a leaving cell, if one can start.
func (p *SpanPlanner) PlanEvacuation(id routing.CellID) (SpanMove, bool) {
	source, partners := p.shares[id], p.listIdleCells()
	if p.IsEmpty(id) || source.isMoving || len(partners) == 0 {
		return SpanMove{}, false
	}
	destination := slices.MinFunc(partners, compareShares)
	return planMove(
		source, destination, max(p.evenFraction-destination.fraction, minSpanFraction*p.evenFraction),
	), true
}

func (p *SpanPlanner) listIdleCells() []*cellShare {
	return slices.DeleteFunc(slices.Clone(p.retained), func(share *cellShare) bool { return share.isMoving })
}

func compareShares(a, b *cellShare) int { return cmp.Compare(a.fraction, b.fraction) }

// planMove takes about fraction of all routing keys from source's widest span.
func planMove(source, destination *cellShare, fraction float64) SpanMove {
	source.isMoving, destination.isMoving = true, true
	span := slices.MaxFunc(source.spans, func(a, b routing.Span) int { return cmp.Compare(a.Fraction(), b.Fraction()) })
	// A span moves whole if fraction is at least minFillFraction of it, since the remainder would need its
	// own move and route.
	if span.Fraction()*minFillFraction > fraction {
		span = span.TakeLast(fraction)
	}
	return SpanMove{span, destination.id}
}
