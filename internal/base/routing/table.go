package routing

import (
	"fmt"
	"iter"
	"slices"
)

// owner is a Route without its span.
type owner struct {
	epoch           Epoch
	cell            CellID
	moveDestination CellID
}

type entry struct {
	start Position
	owner
}

func (e entry) toRoute(span Span) Route {
	return Route{Span: span, Cell: e.cell, Epoch: e.epoch, MoveDestination: e.moveDestination}
}

// table is a sorted list of span boundaries. Each entry extends to the next.
//
// Invariant: a complete table starts at the zero Position, so it has no gaps and no
// overlaps by construction. An entry has either whole buckets or one partition.
type table []entry

// newTable builds a table from routes that cover every position exactly once.
func newTable(routes []Route) (table, error) {
	result := make(table, 0, len(routes))
	var expected Position
	for i, route := range sortRoutes(routes) {
		if route.Span.Start() != expected {
			return nil, fmt.Errorf("route %d starts at key %s, expected %s", i, route.Span.Start(), expected)
		}
		result = result.appendRoute(route)
		expected = route.Span.End()
	}
	if expected != EndPosition {
		return nil, fmt.Errorf("no route contains key %s", expected)
	}
	return result, nil
}

func sortRoutes(routes []Route) []Route {
	return slices.SortedFunc(slices.Values(routes), func(a, b Route) int { return CompareStarts(a.Span, b.Span) })
}

// appendRoute extends t. It merges adjacent whole buckets that have the same owner, and gives
// each partition its own entry.
func (t table) appendRoute(route Route) table {
	span, routeOwner := route.Span, owner{route.Epoch, route.Cell, route.MoveDestination}
	if span.StartKey != "" {
		if t = append(t, entry{span.Start(), routeOwner}); span.First == span.Last {
			return t
		}
		span.First = span.First.Next()
	}
	if last := len(t) - 1; last < 0 || t[last].owner != routeOwner || t[last].start.ObjectKey != "" {
		t = append(t, entry{span.First.Start(), routeOwner})
	}
	if span.EndKey != "" && t[len(t)-1].start.Key != span.Last {
		t = append(t, entry{span.Last.Start(), routeOwner})
	}
	return t
}

// findIndex returns the index of the entry that contains position, which must not
// be below the first entry.
func (t table) findIndex(position Position) int {
	keyHigh, keyLow := position.Key.high(), position.Key.low()
	lower, upper := 0, len(t)
	for upper-lower > 1 {
		middle := int(uint(lower+upper) >> 1)
		start := &t[middle].start
		high, low := start.Key.high(), start.Key.low()
		if high < keyHigh || (high == keyHigh &&
			(low < keyLow || (low == keyLow && start.ObjectKey <= position.ObjectKey))) {
			lower = middle
		} else {
			upper = middle
		}
	}
	return lower
}

func (t table) routeAt(index int) Route {
	end := EndPosition
	if index+1 < len(t) {
		end = t[index+1].start
	}
	return t[index].toRoute(NewSpan(t[index].start, end))
}

// routesIn yields the routes that overlap span, in order and clipped to it.
func (t table) routesIn(span Span) iter.Seq[Route] {
	return func(yield func(Route) bool) {
		for i := t.findIndex(span.Start()); i < len(t); i++ {
			route := t.routeAt(i)
			var overlaps bool
			route.Span, overlaps = route.Span.Intersect(span)
			if !overlaps || !yield(route) {
				return
			}
		}
	}
}

// overlayRoutes returns a copy of t in which disjoint routes replace what they cover,
// including the boundaries inside them.
func (t table) overlayRoutes(routes []Route) (table, error) {
	if len(routes) == 0 {
		return t, nil
	}
	result := make(table, 0, len(t)+2*len(routes))
	keepSpan := func(span Span) {
		for route := range t.routesIn(span) {
			result = result.appendRoute(route)
		}
	}
	routes = sortRoutes(routes)
	var next Position
	for i, route := range routes {
		if i > 0 && route.Span.Overlaps(routes[i-1].Span) {
			return nil, fmt.Errorf("span %s overlaps span %s", route.Span, routes[i-1].Span)
		}
		if route.Span.Start() != next {
			keepSpan(NewSpan(next, route.Span.Start()))
		}
		result = result.appendRoute(route)
		next = route.Span.End()
	}
	if next != EndPosition {
		keepSpan(NewSpan(next, EndPosition))
	}
	return result, nil
}

// diffRoutes returns the routes that overlayRoutes needs to turn base into t.
func (t table) diffRoutes(base table) []Route {
	var changed []Route
	for i, j := 0, 0; i < len(t); {
		route, baseRoute := t.routeAt(i), base.routeAt(j)
		shared, _ := route.Span.Intersect(baseRoute.Span)
		isRepartitioned := route.Span != baseRoute.Span && (route.Span.IsPartial() || baseRoute.Span.IsPartial())
		switch last := len(changed) - 1; {
		case t[i].owner == base[j].owner && !isRepartitioned:
		case shared.StartKey != "" && shared.Start() != route.Span.Start():
			// Only base has this boundary. One route must cover it, so that it is removed.
			changed[last].Span = NewSpan(changed[last].Span.Start(), shared.End())
		default:
			changed = append(changed, t[i].toRoute(shared))
		}
		if shared.End() == route.Span.End() {
			i++
		}
		if shared.End() == baseRoute.Span.End() {
			j++
		}
	}
	return changed
}
