package peerpb

// A protocol version names the log effects, stored encodings and peer calls that a
// build understands.
const (
	ProtocolV2 uint32 = 2
	ProtocolV3 uint32 = 3
	ProtocolV4 uint32 = 4

	// MinProtocol is the oldest version of a node with which this build can share a region.
	MinProtocol = ProtocolV2
	// CurrentProtocol is the version of this build.
	CurrentProtocol = ProtocolV4
)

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
