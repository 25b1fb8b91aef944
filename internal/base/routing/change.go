package routing

import (
	"fmt"
	"maps"
	"slices"
)

// Change is the difference between two maps of one region.
type Change struct {
	SetNodes     []Node
	RemovedNodes []string
	SetCells     []Cell
	RemovedCells []CellID
	// SetRoutes are disjoint. Each replaces the routes of the keys in its span.
	SetRoutes []Route
	// ControlBackup is empty if it is unchanged.
	ControlBackup []byte
}

// Apply returns the next version of m with change applied, or an error if the
// result is not a valid Map.
func (m *Map) Apply(change Change) (*Map, error) { return m.applyChange(m.version.Next(), change) }

func (m *Map) applyChange(version Version, change Change) (*Map, error) {
	next := *m
	next.version, next.nodes, next.cells = version, maps.Clone(m.nodes), maps.Clone(m.cells)
	for _, name := range change.RemovedNodes {
		delete(next.nodes, name)
	}
	for _, node := range change.SetNodes {
		next.nodes[node.Name] = node
	}
	next.addresses = make(map[string]bool, len(next.nodes))
	for _, node := range next.nodes {
		next.addresses[node.Address] = true
	}
	for _, id := range change.RemovedCells {
		delete(next.cells, id)
	}
	for _, cell := range change.SetCells {
		next.cells[cell.ID] = Cell{ID: cell.ID, Nodes: slices.Clone(cell.Nodes)}
	}
	if len(change.ControlBackup) > 0 {
		next.controlBackup = slices.Clone(change.ControlBackup)
	}
	var err error
	if next.table, err = m.table.overlayRoutes(change.SetRoutes); err == nil {
		err = next.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("invalid routing map %s: %w", version, err)
	}
	next.prefixes = newPrefixIndex(next.table)
	return &next, nil
}

// Diff returns the change that turns base into m.
func (m *Map) Diff(base *Map) Change {
	change := Change{SetRoutes: m.table.diffRoutes(base.table)}
	for _, node := range m.Nodes() {
		if base.nodes[node.Name] != node {
			change.SetNodes = append(change.SetNodes, node)
		}
	}
	for _, cell := range m.Cells() {
		if !slices.Equal(base.cells[cell.ID].Nodes, cell.Nodes) {
			change.SetCells = append(change.SetCells, cell)
		}
	}
	if !slices.Equal(base.controlBackup, m.controlBackup) {
		change.ControlBackup = m.controlBackup
	}
	change.RemovedNodes = listRemovedKeys(base.nodes, m.nodes)
	change.RemovedCells = listRemovedKeys(base.cells, m.cells)
	return change
}

func listRemovedKeys[K string | CellID, V Node | Cell](before, after map[K]V) []K {
	var removed []K
	for key := range before {
		if _, found := after[key]; !found {
			removed = append(removed, key)
		}
	}
	slices.Sort(removed)
	return removed
}

// IsEmpty reports whether c lists nothing.
func (c Change) IsEmpty() bool {
	editCount := len(c.SetNodes) + len(c.RemovedNodes) + len(c.SetCells) + len(c.RemovedCells) + len(c.SetRoutes)
	return editCount == 0 && len(c.ControlBackup) == 0
}
