package replicatest

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/faultfs"
	"github.com/vokara/cellindex/internal/storage/raftlog"
)

const (
	logDirectory   = "/log"
	storeDirectory = "/store"
	cacheSize      = 1 << 20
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
	engine     *storage.Engine
	log        *raftlog.Log
	store      *storage.Store
	process    atomic.Pointer[process]
}

// process is one run of a replica.
type process struct {
	replica *replica.Replica
	cancel  context.CancelFunc
	// users counts the goroutines that use the store, besides the replica's own.
	// It grows only under Group.mu, while the process is current.
	users sync.WaitGroup
}

func newNode(group *Group, name, rack string) *Node {
	return &Node{Name: name, group: group, rack: rack, address: name + ":1", inbox: make(chan delivery, inboxCapacity)}
}

// Replica returns the running or failed replica, or nil if the node is down.
func (n *Node) Replica() *replica.Replica {
	if process := n.process.Load(); process != nil {
		return process.replica
	}
	return nil
}

// ReplicaID returns the ID of the replica on the node's disk.
func (n *Node) ReplicaID() uint64 { return n.replicaID }

// Store returns the store of a running node.
func (n *Node) Store() *storage.Store { return n.store }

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
	process.replica.Fail(replica.ErrStopped)
	n.disk = n.disk.LosePower()
	process.cancel()
	process.replica.Stop()
	process.users.Wait()
	require.NoError(n.group.t, n.log.Close())
	require.NoError(n.group.t, n.store.Close())
	n.engine.Close()
	for _, other := range n.group.Nodes() {
		if replica := other.Replica(); replica != nil {
			replica.ReportDisconnected(n.Member().Address)
		}
	}
}

// Restart starts a crashed node from its disk.
func (n *Node) Restart() {
	n.openFiles()
	n.startReplica()
}

// StartEmpty wipes the node and starts a replica without data.
func (n *Node) StartEmpty(replicaID uint64, descriptor *peerpb.CellDescriptor) {
	n.Crash()
	n.createFiles(replicaID, descriptor)
	n.startReplica()
}

// Recover restarts the node as the origin of a new incarnation.
func (n *Node) Recover(descriptor *peerpb.CellDescriptor) {
	n.Crash()
	n.openFiles()
	require.NoError(n.group.t, replica.Recover(n.log, n.store, descriptor, nil))
	n.startReplica()
}

func (n *Node) createFiles(replicaID uint64, descriptor *peerpb.CellDescriptor) {
	n.replicaID, n.descriptor, n.disk = replicaID, descriptor, faultfs.New(replicaID)
	log, err := raftlog.Create(n.disk, logDirectory)
	require.NoError(n.group.t, err)
	require.NoError(n.group.t, log.Close())
	n.openFiles()
}

func (n *Node) openFiles() {
	var err error
	n.log, err = raftlog.Open(n.disk, logDirectory)
	require.NoError(n.group.t, err)
	n.engine = storage.NewEngine(storage.EngineConfig{FS: n.disk, CacheSize: cacheSize})
	n.store, err = n.engine.Open(storeDirectory)
	require.NoError(n.group.t, err)
}

func (n *Node) startReplica() {
	options := n.group.options
	config := replica.Config{
		ReplicaID: n.replicaID, Descriptor: n.descriptor, Log: n.log, Store: n.store,
		StateMachine: StatelessMachine{}, Network: endpoint{n, n.disk, n.Member().Address},
	}
	config.Node = replica.NodeConfig{GrantLeases: options.GrantLeases, Congestion: &scheduling.CongestionMeter{}}
	if options.NewStateMachine != nil {
		config.StateMachine = options.NewStateMachine(n)
	}
	started, err := replica.Start(config)
	require.NoError(n.group.t, err)

	ctx, cancel := context.WithCancel(n.group.ctx)
	process := &process{replica: started, cancel: cancel}
	n.process.Store(process)
	if options.Serve != nil {
		process.users.Go(func() { options.Serve(ctx, n, started) })
	}
}

func (n *Node) receiveSnapshot(ctx context.Context, header *peerpb.SnapshotHeader, snapshot *storage.Checkpoint) error {
	n.group.mu.Lock()
	process := n.process.Load()
	if process != nil {
		process.users.Add(1)
		defer process.users.Done()
	}
	n.group.mu.Unlock()
	if process == nil {
		return fmt.Errorf("%s is down", n.Name)
	}

	var stream bytes.Buffer
	if err := snapshot.Export(&stream); err != nil {
		return err
	}
	received, err := n.store.ReceiveSnapshot(&stream)
	if err != nil {
		return err
	}
	defer received.Close()
	return process.replica.InstallSnapshot(ctx, header, received.Ingest)
}

// StatelessMachine is a replica.StateMachine that keeps nothing in memory.
type StatelessMachine struct{}

func (StatelessMachine) Restore(kv.Reader) error          { return nil }
func (StatelessMachine) BeginTerm(kv.Reader) error        { return nil }
func (StatelessMachine) EndTerm()                         {}
func (StatelessMachine) FinishBatch(kv.Transaction) error { return nil }
func (StatelessMachine) DeferredSize() int                { return 0 }
func (StatelessMachine) Applied(uint64, kv.Batch) error   { return nil }
