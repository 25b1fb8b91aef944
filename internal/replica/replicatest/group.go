// Package replicatest runs the replicas of one cell in a test process, with real
// logs and stores on in-memory disks and a network that the test controls. It
// works inside a testing/synctest bubble.
package replicatest

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/replica"
)

const (
	waitTimeout   = time.Minute
	digestTimeout = 10 * time.Second
	pollInterval  = 2 * time.Millisecond
)

// Options configures a Group. The zero value is usable.
type Options struct {
	CellID routing.CellID
	// VoterCount defaults to 3.
	VoterCount      int
	InitialEffects  kv.Batch
	ProtocolVersion uint32
	// Incarnation defaults to that of a new cell.
	Incarnation uint64
	// Latency delays every message.
	Latency time.Duration
	// GetQueueDelay, if set, supplies replica.NodeConfig.GetQueueDelay.
	GetQueueDelay func(*Node) time.Duration
	// GetDiskMeter, if set, supplies replica.NodeConfig.Disk.
	GetDiskMeter func(*Node) *scheduling.DiskMeter
	// Loop, if set, runs the tasks of all replicas.
	Loop *scheduling.Loop
	// NewStateMachine is called at each start of a node, whose Store is open. The
	// default keeps no state.
	NewStateMachine func(*Node) replica.StateMachine
	// Serve, if set, runs on its own goroutine after each start of a node. Its
	// context ends when the node stops, and the store stays open until it returns.
	Serve func(context.Context, *Node, *replica.Replica)
}

// Group is the nodes of one cell. Only the test's goroutine may start and stop
// nodes or call the methods that fail the test.
type Group struct {
	t       testing.TB
	options Options
	ctx     context.Context
	workers sync.WaitGroup

	mu     sync.Mutex
	nodes  []*Node
	filter Filter
}

// NewGroup bootstraps and starts a cell, and stops it when the test ends. The
// nodes are node-1 in rack-1, node-2 in rack-2, and so on.
func NewGroup(t testing.TB, options Options) *Group {
	ctx, cancel := context.WithCancel(context.Background())
	g := &Group{t: t, options: options, ctx: ctx}
	t.Cleanup(func() {
		cancel()
		for _, node := range g.Nodes() {
			node.Crash()
		}
		g.workers.Wait()
	})

	members := make([]*peerpb.Member, cmp.Or(options.VoterCount, 3))
	for i := range members {
		members[i] = g.AddNode().Member()
	}
	descriptor := replica.NewDescriptor(options.CellID, members...)
	descriptor.ProtocolVersion = options.ProtocolVersion
	descriptor.Incarnation = cmp.Or(options.Incarnation, descriptor.Incarnation)
	for i, node := range g.Nodes() {
		node.createFiles(descriptor.Members[i].ReplicaId, descriptor)
		node.editFiles(func(files replicaFiles) error {
			return replica.Bootstrap(files.log, files.store, descriptor, options.InitialEffects)
		})
	}
	for _, node := range g.Nodes() {
		node.startProcess()
	}
	return g
}

// AddNode adds a node without a replica, in a rack of its own.
func (g *Group) AddNode() *Node {
	g.mu.Lock()
	defer g.mu.Unlock()
	number := len(g.nodes) + 1
	node := newNode(g, fmt.Sprintf("node-%d", number), fmt.Sprintf("rack-%d", number))
	g.nodes = append(g.nodes, node)
	g.workers.Go(func() { node.deliverMessages(g.ctx) })
	return node
}

// Nodes returns all nodes, running or not.
func (g *Group) Nodes() []*Node {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Clone(g.nodes)
}

// ListOthers returns all nodes except the excluded ones.
func (g *Group) ListOthers(excluded ...*Node) []*Node {
	return slices.DeleteFunc(g.Nodes(), func(node *Node) bool { return slices.Contains(excluded, node) })
}

// WaitForLeader returns a node, other than the excluded ones, whose leadership a
// majority has just confirmed.
func (g *Group) WaitForLeader(excluded ...*Node) (leader *Node) {
	g.t.Helper()
	g.WaitUntil("a leader serves", func() bool {
		return slices.ContainsFunc(g.ListOthers(excluded...), func(node *Node) bool {
			ctx, cancel := context.WithTimeout(g.ctx, time.Second)
			defer cancel()
			leader = node
			return node.Replica() != nil && node.Replica().ConfirmLeadership(ctx) == nil
		})
	})
	return leader
}

// WaitUntil polls condition, and fails the test after a timeout.
func (g *Group) WaitUntil(description string, condition func() bool) {
	g.t.Helper()
	for start := time.Now(); !condition(); time.Sleep(pollInterval) {
		if time.Since(start) < waitTimeout {
			continue
		}
		for _, node := range g.Nodes() {
			if replica := node.Replica(); replica != nil {
				g.t.Logf("%s: error: %v; status: %v", node.Name, replica.Err(), replica.Status())
			}
		}
		g.t.Fatalf("timeout after %s waiting until %s", waitTimeout, description)
	}
}

// RequireEqualDigests waits until all members are healthy, and compares their stores.
func (g *Group) RequireEqualDigests() {
	g.t.Helper()
	var leader *replica.Replica
	g.WaitUntil("all members have caught up", func() bool {
		leader = g.WaitForLeader().Replica()
		status := leader.Status()
		for _, member := range status.Members {
			if !member.Healthy || member.MatchIndex < status.LastIndex {
				return false
			}
		}
		return status.Serving
	})
	ctx, cancel := context.WithTimeout(g.ctx, digestTimeout)
	defer cancel()
	report, err := leader.CompareDigests(ctx)
	require.NoError(g.t, err)
	require.Len(g.t, report.Digests, len(leader.Descriptor().Members))
	for _, actual := range report.Digests {
		require.NotEmpty(g.t, actual.Digest, "digest of %s", actual.Node)
		require.Equal(g.t, report.Digests[0].Digest, actual.Digest, "digest of %s", actual.Node)
	}
}
