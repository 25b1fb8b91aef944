package routing

import (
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

func TestMapApplyMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		initial := newTestMap(t, 4)
		current := initial
		history := InitialRoutes(4)
		for range rapid.IntRange(1, 8).Draw(t, "changeCount") {
			first := rapid.IntRange(0, len(boundaryKeys)-1).Draw(t, "first")
			route := Route{
				Span:  Span{boundaryKeys[first], rapid.SampledFrom(boundaryKeys[first:]).Draw(t, "last")},
				Cell:  CellID(rapid.IntRange(1, 4).Draw(t, "cell")),
				Epoch: Epoch(rapid.IntRange(1, 2).Draw(t, "epoch")),
			}
			history = slices.Insert(history, 0, route)
			var err error
			current, err = current.Apply(Change{SetRoutes: []Route{route}})
			require.NoError(t, err)
		}
		for _, key := range boundaryKeys {
			expected := history[slices.IndexFunc(history, func(route Route) bool { return route.Span.Contains(key) })]
			actual := current.Lookup(key)
			require.True(t, actual.Span.Contains(key))
			actual.Span = expected.Span
			require.Equal(t, expected, actual)
		}

		patched, err := initial.ApplyDelta(current.DeltaFrom(initial))
		require.NoError(t, err)
		require.Equal(t, current, patched)
		parsed, err := ParseMap(current.Proto())
		require.NoError(t, err)
		require.Equal(t, current, parsed)
	})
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

func TestSpanSubtract(t *testing.T) {
	key := joinKey(1, 0)
	require.Equal(t, []Span{{Key{}, key.Previous()}, {key.Next(), MaxKey}}, FullSpan.Subtract(SingleKeySpan(key)))
	require.Empty(t, SingleKeySpan(key).Subtract(FullSpan))
	require.Equal(t, []Span{SingleKeySpan(key)}, SingleKeySpan(key).Subtract(SingleKeySpan(MaxKey)))
}
