package peerpb

import "strings"

// A protocol version names the log effects, stored encodings and peer calls that a
// build understands.
const (
	ProtocolV4 uint32 = 4
	ProtocolV5 uint32 = 5
	ProtocolV6 uint32 = 6

	// MinProtocol is the oldest version of a node with which this build can share a region.
	MinProtocol = ProtocolV5
	// MinCellProtocol is the oldest version at which a cell serves. A node of MinProtocol can have stored it.
	MinCellProtocol = ProtocolV4
	// CurrentProtocol is the version of this build.
	CurrentProtocol = ProtocolV6
)

// StoredFormats are the labels of the data of a cell with one protocol version. Each release refuses a label above
// those of its own version, and so never reads a state that it would misinterpret.
type StoredFormats struct {
	Protocol uint32
	// Directory is the lowest format version of a data directory that holds a replica of the cell.
	Directory int
	// Backup is the format version of the cell's snapshots and segments.
	Backup byte
}

// versions has a row for each version from MinCellProtocol, in ascending order. Package cell has the migrations.
var versions = [...]StoredFormats{
	{Protocol: ProtocolV4, Directory: 3, Backup: 2},
	{Protocol: ProtocolV5, Directory: 4, Backup: 3},
	{Protocol: ProtocolV6, Directory: 5, Backup: 4},
}

// FindStoredFormats returns the row of protocol, or the nearest one.
func FindStoredFormats(protocol uint32) StoredFormats {
	found := versions[0]
	for _, row := range versions {
		if row.Protocol <= protocol {
			found = row
		}
	}
	return found
}

// SupportsProtocol reports whether every present and future member of the cell
// understands version. Once true, it stays true.
func (d *CellDescriptor) SupportsProtocol(version uint32) bool {
	return d.GetProtocolVersion() >= version
}

// FindCommonProtocol returns the highest version that this build and the nodes of
// all members understand.
func (d *CellDescriptor) FindCommonProtocol(getNodeVersion func(node string) uint32) uint32 {
	common := CurrentProtocol
	for _, member := range d.Members {
		common = min(common, getNodeVersion(member.Node))
	}
	return common
}

// IsPeerMethod reports whether the full name of a gRPC method is that of a service in this package.
func IsPeerMethod(method string) bool { return strings.HasPrefix(method, "/cellindex.peer.") }
