package routing

import (
	"fmt"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// ParseVersion converts the wire form of a version. nil is the zero Version.
func ParseVersion(message *cellindexv1.RoutingMapVersion) Version {
	return Version{ControlEpoch: message.GetControlEpoch(), Sequence: message.GetSequence()}
}

// Proto returns the wire form of v.
func (v Version) Proto() *cellindexv1.RoutingMapVersion {
	return &cellindexv1.RoutingMapVersion{ControlEpoch: v.ControlEpoch, Sequence: v.Sequence}
}

// ParseMap converts and validates the wire form of a map.
func ParseMap(message *cellindexv1.RoutingMap) (*Map, error) {
	hasher, err := NewHasher(message.GetHashSeed(), int(message.GetShardsPerAccount()))
	if err != nil {
		return nil, fmt.Errorf("invalid routing map: %w", err)
	}
	routes := make([]Route, 0, len(message.Entries))
	last := MaxKey
	for i, entry := range slices.Backward(message.Entries) {
		route, err := ParseRoute(&cellindexv1.Route{
			Span:            &cellindexv1.Span{First: entry.GetFirst(), Last: last[:]},
			Cell:            entry.GetCell(),
			Epoch:           entry.GetEpoch(),
			MoveDestination: entry.GetMoveDestination(),
		})
		if err == nil {
			routes, err = appendPartitions(routes, route, entry.GetBoundaries())
		}
		if err != nil {
			return nil, fmt.Errorf("invalid routing map: entry %d: %w", i, err)
		}
		last = route.Span.First.Previous()
	}
	return NewMap(MapConfig{
		RegionID:      message.RegionId,
		Version:       ParseVersion(message.Version),
		Hasher:        hasher,
		Nodes:         parseNodes(message.Nodes),
		Cells:         parseCells(message.Cells),
		Routes:        routes,
		ControlBackup: message.ControlBackup,
		VisibilityID:  message.VisibilityId,
	})
}

// Proto returns the wire form of m.
func (m *Map) Proto() *cellindexv1.RoutingMap {
	return &cellindexv1.RoutingMap{
		RegionId:         m.regionID,
		Version:          m.version.Proto(),
		HashSeed:         m.hasher.Seed(),
		ShardsPerAccount: uint32(m.hasher.shardsPerAccount),
		Nodes:            encodeNodes(m.Nodes()),
		Cells:            encodeCells(m.Cells()),
		Entries:          m.table.encodeEntries(),
		ControlBackup:    m.controlBackup,
		VisibilityId:     m.visibilityID,
	}
}

// DeltaFrom returns the wire form of the change from base to m.
func (m *Map) DeltaFrom(base *Map) *cellindexv1.RoutingMapDelta {
	change := m.Diff(base)
	delta := &cellindexv1.RoutingMapDelta{
		RegionId:      m.regionID,
		BaseVersion:   base.version.Proto(),
		Version:       m.version.Proto(),
		SetNodes:      encodeNodes(change.SetNodes),
		RemovedNodes:  change.RemovedNodes,
		SetCells:      encodeCells(change.SetCells),
		ControlBackup: change.ControlBackup,
	}
	for _, id := range change.RemovedCells {
		delta.RemovedCells = append(delta.RemovedCells, uint32(id))
	}
	encodeChangedRoutes(delta, change.SetRoutes)
	return delta
}

// ApplyDelta returns the map that delta describes. m must be its base.
func (m *Map) ApplyDelta(delta *cellindexv1.RoutingMapDelta) (*Map, error) {
	if base := ParseVersion(delta.GetBaseVersion()); delta.GetRegionId() != m.regionID || base != m.version {
		return nil, fmt.Errorf("routing map delta applies to version %s of region %q, expected version %s of region %q",
			base, delta.GetRegionId(), m.version, m.regionID)
	}
	change := Change{
		SetNodes:      parseNodes(delta.SetNodes),
		RemovedNodes:  delta.RemovedNodes,
		SetCells:      parseCells(delta.SetCells),
		ControlBackup: delta.ControlBackup,
	}
	for _, id := range delta.RemovedCells {
		change.RemovedCells = append(change.RemovedCells, CellID(id))
	}
	for _, message := range getChangedRoutes(delta) {
		route, err := ParseRoute(message)
		if err != nil {
			return nil, fmt.Errorf("invalid routing map delta: %w", err)
		}
		change.SetRoutes = append(change.SetRoutes, route)
	}
	return m.applyChange(ParseVersion(delta.Version), change)
}

// ParseNode converts the wire form of a node. nil is the zero Node.
func ParseNode(message *cellindexv1.RoutingNode) Node {
	return Node{
		Name: message.GetName(), Rack: message.GetRack(), Address: message.GetAddress(), Zone: message.GetZone(),
	}
}

// Proto returns the wire form of n.
func (n Node) Proto() *cellindexv1.RoutingNode {
	return &cellindexv1.RoutingNode{Name: n.Name, Rack: n.Rack, Address: n.Address, Zone: n.Zone}
}

func parseNodes(messages []*cellindexv1.RoutingNode) (nodes []Node) {
	for _, message := range messages {
		nodes = append(nodes, ParseNode(message))
	}
	return nodes
}

func encodeNodes(nodes []Node) (messages []*cellindexv1.RoutingNode) {
	for _, node := range nodes {
		messages = append(messages, node.Proto())
	}
	return messages
}

func parseCells(messages []*cellindexv1.RoutingCell) (cells []Cell) {
	for _, message := range messages {
		cells = append(cells, Cell{ID: CellID(message.GetId()), Nodes: message.GetNodes()})
	}
	return cells
}

func encodeCells(cells []Cell) (messages []*cellindexv1.RoutingCell) {
	for _, cell := range cells {
		messages = append(messages, &cellindexv1.RoutingCell{Id: uint32(cell.ID), Nodes: cell.Nodes})
	}
	return messages
}

// MustParseMap is ParseMap for the result of Map.Proto in this process, such as a client's map.
func MustParseMap(message *cellindexv1.RoutingMap) *Map {
	parsed, err := ParseMap(message)
	if err != nil {
		panic(err)
	}
	return parsed
}
