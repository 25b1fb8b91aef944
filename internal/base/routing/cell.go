package routing

import cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"

// CellID is the public identifier of a cell.
type CellID = cellindexv1.CellID

// ControlCell is the ID of the control cell, which owns no span.
const ControlCell = cellindexv1.ControlCell

// ParseCellID calls cellindexv1.ParseCellID.
func ParseCellID(text string) (CellID, error) { return cellindexv1.ParseCellID(text) }

// Node is a process that hosts replicas.
type Node struct {
	Name, Rack, Address string
	// Zone is the availability zone of Rack. It is empty in a region without zones.
	Zone string
}

// Cell names the nodes that host a cell's replicas.
type Cell struct {
	ID    CellID
	Nodes []string
}
