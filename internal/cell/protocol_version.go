package cell

import "github.com/vokara/cellindex/internal/base/peerpb"

// SupportsProtocol reports whether every present and future member of the cell
// understands version. It does not block, and once true it stays true.
func (c *Cell) SupportsProtocol(version uint32) bool {
	var descriptor *peerpb.CellDescriptor
	if running := c.replica.Load(); running != nil {
		descriptor = running.Descriptor()
	}
	return descriptor.SupportsProtocol(version)
}

// SupportsProtocol calls Cell.SupportsProtocol.
func (l *Leader) SupportsProtocol(version uint32) bool { return l.cell.SupportsProtocol(version) }
