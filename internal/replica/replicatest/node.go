package replicatest

import (
	"errors"
	"sync/atomic"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/faultfs"
	"github.com/vokara/cellindex/internal/storage/raftlog"
)

const (
	logDirectory     = "/log"
	journalDirectory = "/journal"
	storeDirectory   = "/store"
	cacheSize        = 1 << 20
)

// Node is a machine with at most one replica.
type Node struct {
	Name string

	group *Group
	rack  string
	// address is guarded by group.mu.
	address string
	inbox   chan delivery

	replicaID uint64
	// descriptor is the one with which the replica was created.
	descriptor *peerpb.CellDescriptor
	disk       *faultfs.FS
	// store is that of the latest run. It is closed while the node is down.
	store   atomic.Pointer[storage.Store]
	process atomic.Pointer[process]
	// installedSnapshotCount includes earlier processes.
	installedSnapshotCount atomic.Int64
}

func newNode(group *Group, name, rack string) *Node {
	return &Node{Name: name, group: group, rack: rack, address: name + ":1", inbox: make(chan delivery, inboxCapacity)}
}

// Replica returns the running or failed replica, or nil if the node is down.
func (n *Node) Replica() *replica.Replica {
	if process := n.process.Load(); process != nil {
		return process.run.Load().replica
	}
	return nil
}

// ReplicaID returns the ID of the replica on the node's disk.
func (n *Node) ReplicaID() uint64 { return n.replicaID }

// Store returns the store of a running node. The installation of a snapshot replaces it, and the replica.
func (n *Node) Store() *storage.Store { return n.store.Load() }

// InstalledSnapshotCount returns how many snapshots have replaced the node's store.
func (n *Node) InstalledSnapshotCount() int { return int(n.installedSnapshotCount.Load()) }

// Disk returns the node's file system, which each crash replaces.
func (n *Node) Disk() *faultfs.FS { return n.disk }

// Member returns the node's name, rack and address.
func (n *Node) Member() *peerpb.Member {
	n.group.mu.Lock()
	defer n.group.mu.Unlock()
	return &peerpb.Member{Node: n.Name, Rack: n.rack, Address: n.address}
}

// SetAddress changes the address of a node that is down.
func (n *Node) SetAddress(address string) {
	n.group.mu.Lock()
	defer n.group.mu.Unlock()
	n.address = address
}

// Crash stops the node, if it runs, and loses some of its unsynced writes. The
// other nodes see its connections close.
func (n *Node) Crash() {
	n.group.mu.Lock()
	process := n.process.Swap(nil)
	n.group.mu.Unlock()
	if process == nil {
		return
	}
	// The replica must not acknowledge a write that is missing from the disk's copy.
	process.run.Load().replica.Fail(replica.ErrStopped)
	n.disk = n.disk.LosePower()
	process.stop()
	for _, other := range n.group.Nodes() {
		if replica := other.Replica(); replica != nil {
			replica.ReportDisconnected(n.Member().Address)
		}
	}
}

// Restart starts a crashed node from its disk.
func (n *Node) Restart() { n.startProcess() }

// RevertDisk crashes the node, and restarts it from diskCopy.
func (n *Node) RevertDisk(diskCopy *faultfs.FS) {
	n.Crash()
	n.disk = diskCopy
	n.startProcess()
}

// StartEmpty wipes the node and starts a replica without data.
func (n *Node) StartEmpty(replicaID uint64, descriptor *peerpb.CellDescriptor) {
	n.Crash()
	n.createFiles(replicaID, descriptor)
	n.startProcess()
}

// Recover restarts the node as the origin of a new incarnation.
func (n *Node) Recover(descriptor *peerpb.CellDescriptor) {
	n.Crash()
	n.editFiles(func(files replicaFiles) error { return replica.Recover(files.log, files.store, descriptor, nil) })
	n.startProcess()
}

func (n *Node) createFiles(replicaID uint64, descriptor *peerpb.CellDescriptor) {
	n.replicaID, n.descriptor, n.disk = replicaID, descriptor, faultfs.New(replicaID)
	log, err := raftlog.Create(n.disk, logDirectory)
	require.NoError(n.group.t, err)
	require.NoError(n.group.t, log.Close())
}

// editFiles runs edit on the files of a node that is down.
func (n *Node) editFiles(edit func(replicaFiles) error) {
	process := n.newProcess()
	defer process.stop()
	files, err := process.openFiles()
	require.NoError(n.group.t, err)
	require.NoError(n.group.t, errors.Join(edit(files), files.close()))
}

func (n *Node) startProcess() {
	process := n.newProcess()
	require.NoError(n.group.t, process.startRun())
	n.process.Store(process)
	process.supervisor.Go(process.superviseRuns)
}

// StatelessMachine is a replica.StateMachine that keeps nothing in memory.
type StatelessMachine struct{}

func (StatelessMachine) Restore(kv.Reader) error          { return nil }
func (StatelessMachine) BeginTerm(kv.Reader) error        { return nil }
func (StatelessMachine) EndTerm()                         {}
func (StatelessMachine) FinishBatch(kv.Transaction) error { return nil }
func (StatelessMachine) DeferredSize() int                { return 0 }
func (StatelessMachine) Applied(uint64, kv.Batch) error   { return nil }
