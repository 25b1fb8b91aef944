// Package controltest simulates the data nodes of a region, so that a real
// control cell can be tested against thousands of cells.
//
// A simulated node serves peerpb.NodeService on its own listener. Its cells store
// nothing and run no Raft: an election is instant, and a copy takes a fixed time.
// They also grant every permit and accept every destination, so that the checks
// of real cells cannot mask an unsafe order.
package controltest

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/fence"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// Config configures a Fleet.
type Config struct {
	// Listen is called at each start of a node.
	Listen func(nodeName string) (*transport.Server, error)
	// CopyDuration is the time in which a learner catches up.
	CopyDuration time.Duration
	// ReplicaBytes is the size of every replica, and DiskBytes that of every disk.
	ReplicaBytes, DiskBytes uint64
}

// Statistics count what the control cell has asked of a Fleet.
type Statistics struct {
	ReportCount, ReportBytes int
	FullMapCount, MapBytes   int
	// CopyCount is the number of learners that were added.
	CopyCount, TransferCount int
	// RepeatedCopyCount is the part of CopyCount that replaced a replica which was itself a copy.
	RepeatedCopyCount int
}

// Fleet is a set of simulated nodes and their cells. It is safe for concurrent use.
type Fleet struct {
	config Config

	// mutex also guards every node and cell.
	mutex      sync.Mutex
	nodes      map[string]*node
	cells      map[routing.CellID]*simulatedCell
	statistics Statistics
}

// NewFleet returns a Fleet without nodes.
func NewFleet(config Config) *Fleet {
	return &Fleet{config: config, nodes: map[string]*node{}, cells: map[routing.CellID]*simulatedCell{}}
}

// AddNode adds a stopped node.
func (f *Fleet) AddNode(name, rack string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.nodes[name] = &node{
		fleet:  f,
		self:   routing.Node{Name: name, Rack: rack},
		cells:  map[routing.CellID]*simulatedCell{},
		fences: fence.Open(fence.Config{}),
		random: newRandom(len(f.nodes)),
	}
}

// SetLocation changes the rack and zone that the node called name reports.
func (f *Fleet) SetLocation(name, rack, zone string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.nodes[name].self.Rack, f.nodes[name].self.Zone = rack, zone
}

// StartNodes starts the named nodes that are stopped. Their replicas are caught up at once.
func (f *Fleet) StartNodes(names ...string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, name := range names {
		if err := f.nodes[name].startLocked(); err != nil {
			return fmt.Errorf("start %s: %w", name, err)
		}
	}
	return nil
}

// StopNodes stops the named nodes that are running.
func (f *Fleet) StopNodes(names ...string) {
	var stopping sync.WaitGroup
	defer stopping.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, name := range names {
		if stopped := f.nodes[name]; stopped.server != nil {
			stopping.Go(stopped.server.Stop)
			stopped.server = nil
		}
	}
}

// Close stops every node.
func (f *Fleet) Close() { f.StopNodes(f.ListNodeNames()...) }

// ListNodeNames returns the sorted names of the nodes in the named racks and zones, or of all nodes without any.
func (f *Fleet) ListNodeNames(domains ...string) []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.nodes)), func(name string) bool {
		self := f.nodes[name].self
		return len(domains) > 0 && !slices.Contains(domains, self.Rack) && !slices.Contains(domains, self.Zone)
	})
}

// NodeState is the true state of a node.
type NodeState struct {
	routing.Node
	Running      bool
	MapVersion   routing.Version
	ReplicaCount int
}

// DescribeNode returns the state of the node called name.
func (f *Fleet) DescribeNode(name string) NodeState {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	found := f.nodes[name]
	return NodeState{
		Node:         found.self,
		Running:      found.server != nil,
		MapVersion:   found.mapVersion,
		ReplicaCount: len(found.cells),
	}
}

// CellState is the true state of a cell. Its contents must not be modified.
type CellState struct {
	*peerpb.CellDescriptor
	// Leader is the name of the leader's node, or empty if the cell is down.
	Leader string
	// InitialEffects are those with which the cell was bootstrapped.
	InitialEffects []byte
}

// ListCells returns the state of every cell, sorted by ID.
func (f *Fleet) ListCells() (states []CellState) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(f.cells)) {
		listed := f.cells[id]
		listed.advanceLocked()
		states = append(
			states, CellState{listed.descriptor, listed.findLeaderLocked().GetNode(), listed.initialEffects},
		)
	}
	return states
}

// CreateCell creates a cell, or replaces one that has a lower incarnation.
func (f *Fleet) CreateCell(descriptor *peerpb.CellDescriptor, initialEffects []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	id := routing.CellID(descriptor.CellId)
	if f.cells[id] == nil {
		f.cells[id] = &simulatedCell{fleet: f, id: id, callsPerSecond: defaultCallsPerSecond}
	}
	if created := f.cells[id]; descriptor.Incarnation > created.descriptor.GetIncarnation() {
		created.initialEffects, created.firstCopyID = initialEffects, descriptor.NextReplicaId
		created.setDescriptorLocked(descriptor)
	}
}

// ReelectLeaders starts a new term in every cell.
func (f *Fleet) ReelectLeaders() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, cell := range f.cells {
		cell.term++
	}
}

// RefuseReplacements makes a cell answer every replacement with refusal, unless that is nil.
func (f *Fleet) RefuseReplacements(id routing.CellID, refusal error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.cells[id].refusal = refusal
}

// Statistics returns the counts since NewFleet.
func (f *Fleet) Statistics() Statistics {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.statistics
}

// RebuildReplicas makes every cell with a voter on the node called name order a rebuild in place.
func (f *Fleet) RebuildReplicas(name string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, cell := range slices.Collect(maps.Values(f.nodes[name].cells)) {
		old := peerpb.FindMemberOn(cell.descriptor.Members, name)
		rebuild := &peerpb.ChangeCellRequest_ReplaceMember{OldReplicaId: old.ReplicaId, Target: old.CloneVT()}
		err := cell.applyOrderLocked(&peerpb.ChangeCellRequest{
			ControlEpoch: cell.descriptor.ControlEpoch,
			Change:       &peerpb.ChangeCellRequest_ReplaceMember_{ReplaceMember: rebuild},
		})
		if err != nil {
			return err
		}
	}
	return nil
}
