package routing

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func newTestMap(t require.TestingT, cellCount int) *Map {
	config := MapConfig{
		RegionID: "region",
		Version:  Version{ControlEpoch: 1, Sequence: 1},
		Hasher:   newTestHasher(t, 2),
		Nodes: []Node{
			{Name: "node-1", Rack: "rack-1", Zone: "zone-1", Address: "a:1"},
			{Name: "node-2", Rack: "rack-2", Zone: "zone-2", Address: "b:1"},
			{Name: "node-3", Rack: "rack-3", Zone: "zone-3", Address: "c:1"},
		},
		Routes: InitialRoutes(cellCount),
	}
	for id := range cellCount + 1 {
		config.Cells = append(config.Cells, Cell{ID: CellID(id), Nodes: []string{"node-1", "node-2", "node-3"}})
	}
	routingMap, err := NewMap(config)
	require.NoError(t, err)
	return routingMap
}

// The keys are adjacent runs at both ends of the key space and across the
// 64-bit carry, so random spans often touch each other and the limits.
var boundaryKeys = []Key{
	{}, joinKey(0, 1), joinKey(0, 2), joinKey(1, 0).Previous(), joinKey(1, 0), joinKey(1, 1),
	joinKey(1<<63, 0).Previous(), joinKey(1<<63, 0), MaxKey.Previous(), MaxKey,
}

// boundaryPositions are sorted, and end with EndPosition.
var boundaryPositions = func() (positions []Position) {
	for _, key := range boundaryKeys {
		for _, objectKey := range []string{"", "a", "aé", "aü"} {
			positions = append(positions, Position{key, objectKey})
		}
	}
	return append(positions, EndPosition)
}()

func drawSpan(t *rapid.T) Span {
	start := rapid.IntRange(0, len(boundaryPositions)-2).Draw(t, "start")
	return NewSpan(boundaryPositions[start], rapid.SampledFrom(boundaryPositions[start+1:]).Draw(t, "end"))
}

// parseWithoutBoundaries reads a map like a program before protocol version 5.
func parseWithoutBoundaries(routingMap *Map) *Map {
	message := routingMap.Proto()
	for _, entry := range message.Entries {
		entry.Boundaries = nil
	}
	return MustParseMap(message)
}

func TestMapApplyMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		versions := []*Map{newTestMap(t, 4)}
		history, isBoundary := InitialRoutes(4), map[Position]bool{}
		for range rapid.IntRange(1, 8).Draw(t, "changeCount") {
			route := Route{
				Span:  drawSpan(t),
				Cell:  CellID(rapid.IntRange(1, 2).Draw(t, "cell")),
				Epoch: Epoch(rapid.IntRange(1, 2).Draw(t, "epoch")),
			}
			history = slices.Insert(history, 0, route)
			maps.DeleteFunc(isBoundary, func(position Position, _ bool) bool { return route.Span.Contains(position) })
			isBoundary[route.Span.Start()], isBoundary[route.Span.End()] = true, true
			next, err := versions[len(versions)-1].Apply(Change{SetRoutes: []Route{route}})
			require.NoError(t, err)
			versions = append(versions, next)
		}
		current := versions[len(versions)-1]
		for _, position := range boundaryPositions[:len(boundaryPositions)-1] {
			containsPosition := func(route Route) bool { return route.Span.Contains(position) }
			expected, actual := history[slices.IndexFunc(history, containsPosition)], current.Lookup(position)
			require.True(t, actual.Span.Contains(position))
			require.True(t, !actual.Span.IsPartial() || actual.Span.First == actual.Span.Last)
			if position.IsInsideBucket() {
				require.Equal(t, isBoundary[position], actual.Span.Start() == position)
			}
			actual.Span = expected.Span
			require.Equal(t, expected, actual)
		}
		require.Equal(t, current, MustParseMap(current.Proto()))

		base := rapid.SampledFrom(versions).Draw(t, "base")
		delta := current.DeltaFrom(base)
		patched, err := base.ApplyDelta(delta)
		require.NoError(t, err)
		require.Equal(t, current, patched)

		delta.ExactRoutes = nil
		require.False(t, slices.ContainsFunc(delta.SetRoutes, func(route *cellindexv1.Route) bool {
			return route.Span.StartKey != "" || route.Span.EndKey != ""
		}))
		patched, err = parseWithoutBoundaries(base).ApplyDelta(delta)
		require.NoError(t, err)
		require.Equal(t, parseWithoutBoundaries(current), patched)
	})
}

func TestBoundariesWithALongSharedPrefixTakeFewBytes(t *testing.T) {
	const partitionCount = 10_000
	base, key := newTestMap(t, 4), joinKey(1, 1)
	var change Change
	start := key.Start()
	for i := range partitionCount {
		end := Position{key, fmt.Sprintf("%01024d", i)}
		change.SetRoutes = append(change.SetRoutes, Route{Span: NewSpan(start, end), Cell: 2, Epoch: 2})
		start = end
	}
	split, err := base.Apply(change)
	require.NoError(t, err)
	require.Less(t, split.Proto().SizeVT()-base.Proto().SizeVT(), 20*partitionCount)
}

func TestMapDeltaCarriesNodesAndCells(t *testing.T) {
	base := newTestMap(t, 2)
	next, err := base.Apply(Change{
		SetNodes:     []Node{{Name: "node-4", Rack: "rack-3", Zone: "zone-2", Address: "d:1"}},
		RemovedNodes: []string{"node-3"},
		SetCells:     []Cell{{ControlCell, []string{"node-1"}}, {1, []string{"node-2", "node-4"}}},
		RemovedCells: []CellID{2},
		SetRoutes:    []Route{{Span: FullSpan, Cell: 1, Epoch: 2}},
	})
	require.NoError(t, err)
	actual, err := base.ApplyDelta(next.DeltaFrom(base))
	require.NoError(t, err)
	require.Equal(t, next, actual)

	_, err = next.ApplyDelta(next.DeltaFrom(base))
	require.ErrorContains(t, err, "applies to version 1.1")
}

func TestParseMapRejectsInvalidMaps(t *testing.T) {
	for expected, damage := range map[string]func(*cellindexv1.RoutingMap){
		"hash seed has 0 bytes":   func(m *cellindexv1.RoutingMap) { m.Reset() },
		"no route contains":       func(m *cellindexv1.RoutingMap) { m.Entries = nil },
		"route 0 starts at key":   func(m *cellindexv1.RoutingMap) { m.Entries = m.Entries[1:] },
		"is above last key":       func(m *cellindexv1.RoutingMap) { slices.Reverse(m.Entries[1:]) },
		"routing key has 1 bytes": func(m *cellindexv1.RoutingMap) { m.Entries[1].First = []byte{1} },
		"not a data cell":         func(m *cellindexv1.RoutingMap) { m.Entries[1].Cell = 0 },
		"moves to unknown":        func(m *cellindexv1.RoutingMap) { m.Entries[1].MoveDestination = 9 },
		"names unknown node":      func(m *cellindexv1.RoutingMap) { m.Nodes = m.Nodes[1:] },
		"has no nodes":            func(m *cellindexv1.RoutingMap) { m.Cells[1].Nodes = nil },
	} {
		message := newTestMap(t, 4).Proto()
		damage(message)
		_, err := ParseMap(message)
		require.ErrorContains(t, err, expected)
	}
}

func TestParseMapRejectsInvalidBoundaries(t *testing.T) {
	key := joinKey(1, 1)
	split, err := newTestMap(t, 1).Apply(Change{SetRoutes: []Route{
		{Span: Span{First: key, Last: key, StartKey: "b", EndKey: "c"}, Cell: 1, Epoch: 2},
	}})
	require.NoError(t, err)
	for expected, damage := range map[string]func(*cellindexv1.RoutingEntry){
		"expected a single bucket": func(e *cellindexv1.RoutingEntry) { e.First[15]-- },
		"shares 2 bytes":           func(e *cellindexv1.RoutingEntry) { e.Boundaries[1].SharedSize = 2 },
		"does not follow":          func(e *cellindexv1.RoutingEntry) { slices.Reverse(e.Boundaries) },
		"not valid UTF-8":          func(e *cellindexv1.RoutingEntry) { e.Boundaries[1].Suffix = []byte{0xff} },
		"has 1025 bytes":           func(e *cellindexv1.RoutingEntry) { e.Boundaries[1].Suffix = make([]byte, 1025) },
		"not a data cell":          func(e *cellindexv1.RoutingEntry) { e.Boundaries[1].Cell = 9 },
	} {
		message := split.Proto()
		damage(message.Entries[1])
		_, err := ParseMap(message)
		require.ErrorContains(t, err, expected)
	}
}
