package routing

import cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"

// Epoch orders the owners of a routing key. Each move raises it.
type Epoch uint64

// InitialEpoch is the epoch of the spans that a region starts with.
const InitialEpoch Epoch = 1

// Route assigns a span to a cell.
type Route struct {
	Span  Span
	Cell  CellID
	Epoch Epoch
	// MoveDestination is the destination of an announced move, or 0.
	MoveDestination CellID
}

// AnnouncesMoveOf reports whether cell is the source or the destination of an announced move.
func (r Route) AnnouncesMoveOf(cell CellID) bool {
	return r.MoveDestination != 0 && (cell == r.Cell || cell == r.MoveDestination)
}

// InitialRoutes assigns one span of equal width to each of the cells 1 to cellCount.
func InitialRoutes(cellCount int) []Route {
	routes := make([]Route, cellCount)
	for i, span := range SplitEvenly(cellCount) {
		routes[i] = Route{Span: span, Cell: CellID(i + 1), Epoch: InitialEpoch}
	}
	return routes
}

// ParseRoute converts and validates the wire form of a route.
func ParseRoute(message *cellindexv1.Route) (Route, error) {
	span, err := ParseSpan(message.GetSpan())
	return Route{
		Span:            span,
		Cell:            CellID(message.GetCell()),
		Epoch:           Epoch(message.GetEpoch()),
		MoveDestination: CellID(message.GetMoveDestination()),
	}, err
}

// Proto returns the wire form of r.
func (r Route) Proto() *cellindexv1.Route {
	return &cellindexv1.Route{
		Span:            r.Span.Proto(),
		Cell:            uint32(r.Cell),
		Epoch:           uint64(r.Epoch),
		MoveDestination: uint32(r.MoveDestination),
	}
}
