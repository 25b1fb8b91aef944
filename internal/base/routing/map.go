package routing

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
)

// Version orders the maps of one region. A rebuilt control cell takes a higher
// ControlEpoch; every other change raises Sequence.
type Version struct {
	ControlEpoch, Sequence uint64
}

// FirstControlEpoch is that of a new region.
const FirstControlEpoch = 1

// Compare orders versions from oldest to newest.
func (v Version) Compare(other Version) int {
	return cmp.Or(cmp.Compare(v.ControlEpoch, other.ControlEpoch), cmp.Compare(v.Sequence, other.Sequence))
}

// Next returns the following version in the same control epoch.
func (v Version) Next() Version { return Version{v.ControlEpoch, v.Sequence + 1} }

func (v Version) String() string { return fmt.Sprintf("%d.%d", v.ControlEpoch, v.Sequence) }

// Map assigns every position to a cell, and every cell to nodes.
//
// Invariant: every route names a data cell of the Map, and every cell names at
// least one node, all of which are in the Map.
type Map struct {
	regionID      string
	version       Version
	hasher        Hasher
	nodes         map[string]Node
	addresses     map[string]bool
	cells         map[CellID]Cell
	table         table
	prefixes      prefixIndex
	controlBackup []byte
	visibilityID  uint64
}

// MapConfig is the content of a new Map.
type MapConfig struct {
	RegionID string
	Version  Version
	Hasher   Hasher
	Nodes    []Node
	// Cells includes ControlCell.
	Cells []Cell
	// Routes covers every key exactly once, in any order.
	Routes        []Route
	ControlBackup []byte
	VisibilityID  uint64
}

// NewMap validates config and returns its Map.
func NewMap(config MapConfig) (*Map, error) {
	routes, err := newTable(config.Routes)
	if err != nil {
		return nil, fmt.Errorf("invalid routing map %s: %w", config.Version, err)
	}
	empty := &Map{
		regionID: config.RegionID,
		hasher:   config.Hasher,
		nodes:    map[string]Node{},
		cells:    map[CellID]Cell{},
		table:    routes,

		visibilityID: config.VisibilityID,
	}
	return empty.applyChange(config.Version, Change{
		SetNodes:      config.Nodes,
		SetCells:      config.Cells,
		ControlBackup: config.ControlBackup,
	})
}

func (m *Map) validate() error {
	if m.regionID == "" || m.hasher.shardsPerAccount == 0 {
		return errors.New("region ID or hasher is missing")
	}
	for _, node := range m.nodes {
		if node.Name == "" || node.Address == "" {
			return fmt.Errorf("node has name %q and address %q, expected both", node.Name, node.Address)
		}
	}
	for _, cell := range m.cells {
		if len(cell.Nodes) == 0 {
			return fmt.Errorf("%s has no nodes", cell.ID)
		}
		for _, name := range cell.Nodes {
			if _, found := m.nodes[name]; !found {
				return fmt.Errorf("%s names unknown node %q", cell.ID, name)
			}
		}
	}
	for _, entry := range m.table {
		if _, found := m.cells[entry.cell]; !found || entry.cell == ControlCell {
			return fmt.Errorf("key %s is routed to %s, which is not a data cell", entry.start, entry.cell)
		}
		if entry.moveDestination != 0 && m.cells[entry.moveDestination].Nodes == nil {
			return fmt.Errorf("key %s moves to unknown %s", entry.start, entry.moveDestination)
		}
	}
	return nil
}

// RegionID returns the ID of the region that m describes.
func (m *Map) RegionID() string { return m.regionID }

// Version returns the version of m.
func (m *Map) Version() Version { return m.version }

// Hasher returns the region's Hasher.
func (m *Map) Hasher() Hasher { return m.hasher }

// ControlBackup returns the opaque state that the control cell has attached for its
// own recovery, which may be empty. The caller must not modify it.
func (m *Map) ControlBackup() []byte { return m.controlBackup }

// Lookup returns the route whose span contains position. That span has either whole buckets or
// one partition. It does not allocate.
func (m *Map) Lookup(position Position) Route {
	lower, upper := m.prefixes.findBounds(position.Key)
	return m.table.routeAt(lower + m.table[lower:upper].findIndex(position))
}

// LookupBefore returns the route that ends at start, the first position of another route.
func (m *Map) LookupBefore(start Position) Route {
	return m.table.routeAt(m.table.findIndex(start) - 1)
}

// FindPartition is Lookup with the span clipped to the bucket of position.
func (m *Map) FindPartition(position Position) Route {
	route := m.Lookup(position)
	route.Span = route.Span.ClipToBucket(position.Key)
	return route
}

// ListPartitions returns the routes of the bucket with the given routing key, in order and clipped to it.
func (m *Map) ListPartitions(key Key) []Route { return slices.Collect(m.RoutesIn(SingleKeySpan(key))) }

// Routes yields every route in key order.
func (m *Map) Routes() iter.Seq[Route] { return m.table.routesIn(FullSpan) }

// RoutesIn yields the routes that overlap span, in key order and clipped to span.
func (m *Map) RoutesIn(span Span) iter.Seq[Route] { return m.table.routesIn(span) }

// Node returns the node called name, and whether it exists.
func (m *Map) Node(name string) (Node, bool) {
	node, found := m.nodes[name]
	return node, found
}

// HasAddress reports whether a node has address.
func (m *Map) HasAddress(address string) bool { return m.addresses[address] }

// NodeCount returns the number of nodes.
func (m *Map) NodeCount() int { return len(m.nodes) }

// Nodes returns every node, sorted by name.
func (m *Map) Nodes() []Node {
	return slices.SortedFunc(maps.Values(m.nodes), func(a, b Node) int { return cmp.Compare(a.Name, b.Name) })
}

// Cell returns the cell with the given ID, and whether it exists. The caller
// must not modify its Nodes.
func (m *Map) Cell(id CellID) (Cell, bool) {
	cell, found := m.cells[id]
	return cell, found
}

// Cells returns every cell, including ControlCell, sorted by ID.
func (m *Map) Cells() []Cell {
	return slices.SortedFunc(maps.Values(m.cells), func(a, b Cell) int { return cmp.Compare(a.ID, b.ID) })
}

// DataCells returns every cell except ControlCell, sorted by ID.
func (m *Map) DataCells() []Cell {
	return slices.DeleteFunc(m.Cells(), func(cell Cell) bool { return cell.ID == ControlCell })
}

// CellNodes returns the nodes that host the replicas of a cell, or nil for an unknown cell.
func (m *Map) CellNodes(id CellID) []Node {
	var nodes []Node
	for _, name := range m.cells[id].Nodes {
		nodes = append(nodes, m.nodes[name])
	}
	return nodes
}
