package cell

import (
	"encoding/binary"
	"fmt"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// protocolKey holds the protocol version that a reader of the state needs, because a backup has no descriptor.
// It is absent before version 4.
var protocolKey = append([]byte{stateKeyspace}, "protocol"...)

// SupportsProtocol reports whether every present and future member of the cell
// understands version. It does not block, and once true it stays true.
func (c *Cell) SupportsProtocol(version uint32) bool { return c.getProtocolVersion() >= version }

func (c *Cell) getProtocolVersion() uint32 {
	if running := c.replica.Load(); running != nil {
		return running.Descriptor().GetProtocolVersion()
	}
	return 0
}

// SupportsProtocol calls Cell.SupportsProtocol.
func (l *Leader) SupportsProtocol(version uint32) bool { return l.cell.SupportsProtocol(version) }

// recordProtocolVersion follows the commands of an entry, so the record is in the first entry that can need it.
func (l *Leader) recordProtocolVersion(writer kv.Writer) {
	version := l.cell.getProtocolVersion()
	if version >= peerpb.ProtocolV4 && version > l.entry.storedProtocolVersion {
		l.entry.storedProtocolVersion = version
		writer.Set(protocolKey, binary.BigEndian.AppendUint32(nil, version))
	}
}

func readProtocolVersion(reader valueReader) (uint32, error) {
	value, found, err := reader.Get(protocolKey)
	if !found || err != nil {
		return 0, err
	}
	if len(value) != 4 {
		return 0, fmt.Errorf("the protocol record has %d bytes, expected 4", len(value))
	}
	return binary.BigEndian.Uint32(value), nil
}

// ParseProtocolVersion returns the lowest version of a node that can host a state, or 0 if every supported one can.
// writes reproduce the OwnershipKeyspaces of the state.
func ParseProtocolVersion(writes kv.Batch) (uint32, error) {
	values := valueMap{}
	if err := writes.ApplyTo(values); err != nil {
		return 0, err
	}
	return readProtocolVersion(values)
}
