// Package celltest runs a replicated data cell in a test process. It works inside
// a testing/synctest bubble.
package celltest

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/index/indextest"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

// GarbageGracePeriod is the grace period of every test cell.
const GarbageGracePeriod = 20 * time.Second

// distantCellTime is after every test.
const distantCellTime = 10 * 365 * 24 * time.Hour

// Options configures a ReplicatedCell.
type Options struct {
	ID    routing.CellID
	Spans []routing.Span
	// Incarnation defaults to that of a new cell, and ProtocolVersion to the current one.
	Incarnation     uint64
	ProtocolVersion uint32
	// ExtraEffects follow the initial ones.
	ExtraEffects kv.Batch
	// WallClockOffset is added to the wall clock of each node.
	WallClockOffset time.Duration
	// WallClock, if set, replaces that clock.
	WallClock func() time.Time
	// HoldsGarbage omits the distant release limit that otherwise replaces a control cell.
	HoldsGarbage bool
	// PeriodicEntries, if set, is the cell.Config.PeriodicEntries of each node.
	PeriodicEntries *cell.EntryLimiter
	// These are the fields of cell.Config.
	ExchangeBucketState cell.ExchangeFunc
	GetRoutingMap       func() *routing.Map
	// Lead, if set, is the cell.Config.Lead of each node.
	Lead func(context.Context, *replicatest.Node, *cell.Leader)
}

// ReplicatedCell is the three replicas of a data cell.
type ReplicatedCell struct {
	*replicatest.Group
	IsDiskFull atomic.Bool

	mutex    sync.Mutex
	replicas map[*replicatest.Node]*cell.Cell
	// cancelExports closes the cell.Config.ExportsEnded of each of replicas.
	cancelExports map[*replicatest.Node]func()
}

// Start bootstraps a cell, waits for its leader, and stops it when the test ends.
func Start(t testing.TB, options Options) *ReplicatedCell {
	effects, err := cell.InitialEffects(options.ID, GarbageGracePeriod, options.Spans...)
	require.NoError(t, err)
	c := &ReplicatedCell{
		replicas:      map[*replicatest.Node]*cell.Cell{},
		cancelExports: map[*replicatest.Node]func(){},
	}
	c.Group = replicatest.NewGroup(t, replicatest.Options{
		CellID:          options.ID,
		Incarnation:     options.Incarnation,
		ProtocolVersion: cmp.Or(options.ProtocolVersion, peerpb.CurrentProtocol),
		InitialEffects:  append(effects, options.ExtraEffects...),
		NewStateMachine: func(node *replicatest.Node) replica.StateMachine { return c.newReplica(node, options) },
		Serve: func(ctx context.Context, node *replicatest.Node, running *replica.Replica) {
			c.mutex.Lock()
			context.AfterFunc(ctx, c.cancelExports[node])
			c.mutex.Unlock()
			served := c.GetReplica(node)
			defer served.WaitForExports()
			served.Serve(ctx, running)
		},
	})
	c.WaitForLeader()
	return c
}

func (c *ReplicatedCell) newReplica(node *replicatest.Node, options Options) *cell.Cell {
	exportsEnded := make(chan struct{})
	config := cell.Config{
		ExportsEnded:    exportsEnded,
		ID:              options.ID,
		Store:           node.Store(),
		IsDiskFull:      c.IsDiskFull.Load,
		IsAnyDiskFull:   c.IsDiskFull.Load,
		WallClock:       func() time.Time { return time.Now().Add(options.WallClockOffset) },
		PeriodicEntries: options.PeriodicEntries,

		ExchangeBucketState: options.ExchangeBucketState,
		GetRoutingMap:       options.GetRoutingMap,
	}
	if options.WallClock != nil {
		config.WallClock = options.WallClock
	}
	config.ReadWallClock = func(context.Context, *peerpb.Member) (time.Time, error) { return config.WallClock(), nil }
	config.Lead = func(ctx context.Context, leader *cell.Leader) {
		if !options.HoldsGarbage {
			leader.Limiter.Grant(&peerpb.ReleaseLimit{
				ControlEpoch: 1, CellTime: new(int64(distantCellTime)), IsRegionUpgraded: true,
			})
		}
		if options.Lead != nil {
			options.Lead(ctx, node, leader)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.replicas[node] = cell.New(config)
	c.cancelExports[node] = sync.OnceFunc(func() { close(exportsEnded) })
	return c.replicas[node]
}

// GetReplica returns the latest state machine of node.
func (c *ReplicatedCell) GetReplica(node *replicatest.Node) *cell.Cell {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.replicas[node]
}

// FindLeader returns the replica that serves in the latest term, or nil. Any goroutine may call it.
func (c *ReplicatedCell) FindLeader() (leader *cell.Cell) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, candidate := range c.replicas {
		if term := candidate.TermState(); term.Serving && (leader == nil || term.Term > leader.TermState().Term) {
			leader = candidate
		}
	}
	return leader
}

// Do makes one attempt of call on the leader.
func (c *ReplicatedCell) Do(call cell.Call) cell.Result {
	leader := c.FindLeader()
	if leader == nil {
		return cell.Result{Error: cellindexv1.NewError(cellindexv1.Error_NOT_LEADER, "no replica leads")}
	}
	return <-Submit(leader, call)
}

// Submit starts call on target, and returns a channel that delivers its result.
func Submit(target *cell.Cell, call cell.Call) <-chan cell.Result {
	submitted := &submittedCall{target, call, make(chan cell.Result, 1)}
	submitted.call.Completer = submitted
	target.Submit(&submitted.call)
	return submitted.result
}

type submittedCall struct {
	target *cell.Cell
	call   cell.Call
	result chan cell.Result
}

func (s *submittedCall) CompleteCall(result *cell.Result, _ time.Time) {
	received := *result
	received.Response = indextest.ReceiveResponse(result.Response)
	s.result <- received
}

func (*submittedCall) SuspendCall() {}

func (*submittedCall) RecordEvaluation() {}

func (s *submittedCall) RepeatCall() { go s.target.Submit(&s.call) }
