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
	first Key
	owner
}

func (e entry) toRoute(span Span) Route {
	return Route{Span: span, Cell: e.cell, Epoch: e.epoch, MoveDestination: e.moveDestination}
}

// table is a sorted list of span boundaries. Each entry extends to the next.
//
// Invariant: a complete table starts at the zero Key, so it has no gaps and no
// overlaps by construction.
type table []entry

// newTable builds a table from routes that cover every key exactly once.
func newTable(routes []Route) (table, error) {
	result := make(table, 0, len(routes))
	var expected Key
	for i, route := range sortRoutes(routes) {
		if route.Span.First != expected || (i > 0 && expected == Key{}) {
			return nil, fmt.Errorf("route %d starts at key %s, expected %s", i, route.Span.First, expected)
		}
		result = result.appendRoute(route)
		expected = route.Span.Last.Next()
	}
	if len(result) == 0 || expected != (Key{}) {
		return nil, fmt.Errorf("no route contains key %s", expected)
	}
	return result, nil
}

func sortRoutes(routes []Route) []Route {
	return slices.SortedFunc(slices.Values(routes), func(a, b Route) int { return a.Span.First.Compare(b.Span.First) })
}

// appendRoute extends t, and merges adjacent routes that have the same owner.
func (t table) appendRoute(route Route) table {
	next := entry{route.Span.First, owner{route.Epoch, route.Cell, route.MoveDestination}}
	if len(t) > 0 && t[len(t)-1].owner == next.owner {
		return t
	}
	return append(t, next)
}

// findIndex returns the index of the entry that contains key, which must not
// be below the first entry.
func (t table) findIndex(key Key) int {
	keyHigh, keyLow := key.high(), key.low()
	lower, upper := 0, len(t)
	for upper-lower > 1 {
		middle := int(uint(lower+upper) >> 1)
		first := &t[middle].first
		if high := first.high(); high < keyHigh || (high == keyHigh && first.low() <= keyLow) {
			lower = middle
		} else {
			upper = middle
		}
	}
	return lower
}

func (t table) routeAt(index int) Route {
	span := Span{First: t[index].first, Last: MaxKey}
	if index+1 < len(t) {
		span.Last = t[index+1].first.Previous()
	}
	return t[index].toRoute(span)
}

// routesIn yields the routes that overlap span, in order and clipped to it.
func (t table) routesIn(span Span) iter.Seq[Route] {
	return func(yield func(Route) bool) {
		for i := t.findIndex(span.First); i < len(t); i++ {
			route := t.routeAt(i)
			var overlaps bool
			route.Span, overlaps = route.Span.Intersect(span)
			if !overlaps || !yield(route) {
				return
			}
		}
	}
}

// overlayRoutes returns a copy of t in which disjoint routes replace what they cover.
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
	var next Key
	for i, route := range routes {
		if i > 0 && route.Span.Overlaps(routes[i-1].Span) {
			return nil, fmt.Errorf("span %s overlaps span %s", route.Span, routes[i-1].Span)
		}
		if route.Span.First != next {
			keepSpan(Span{First: next, Last: route.Span.First.Previous()})
		}
		result = result.appendRoute(route)
		next = route.Span.Last.Next()
	}
	if next != (Key{}) {
		keepSpan(Span{First: next, Last: MaxKey})
	}
	return result, nil
}

// diffRoutes returns the routes that overlayRoutes needs to turn base into t.
func (t table) diffRoutes(base table) []Route {
	var changed []Route
	for i, j := 0, 0; i < len(t); {
		route, baseRoute := t.routeAt(i), base.routeAt(j)
		shared, _ := route.Span.Intersect(baseRoute.Span)
		if t[i].owner != base[j].owner {
			changed = append(changed, t[i].toRoute(shared))
		}
		if shared.Last == route.Span.Last {
			i++
		}
		if shared.Last == baseRoute.Span.Last {
			j++
		}
	}
	return changed
}
