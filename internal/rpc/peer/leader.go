// Package peer sends administrative gRPC calls to the leader of a cell or to
// many nodes. It is not on the request path.
package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	defaultAttemptTimeout = 2 * time.Second
	// retryDelay follows each round in which no node was the leader.
	retryDelay = 50 * time.Millisecond
)

// Caller remembers which node of each cell to try first. It is safe for concurrent use.
type Caller struct {
	pool *transport.Pool

	mutex          sync.Mutex
	preferredNodes map[routing.CellID]string
}

// NewCaller returns a Caller that takes its connections from pool.
func NewCaller(pool *transport.Pool) *Caller {
	return &Caller{pool: pool, preferredNodes: map[routing.CellID]string{}}
}

// Target is a cell whose leader is to be called.
type Target struct {
	Cell routing.CellID
	// Nodes host the cell's replicas.
	Nodes []routing.Node
	// AttemptTimeout limits the wait for one node, and defaults to 2 s.
	AttemptTimeout time.Duration
	// MaxAttemptCount is 0 for no limit.
	MaxAttemptCount int
}

// TargetIn returns the Target of a cell according to routingMap.
func TargetIn(routingMap *routing.Map, cell routing.CellID) Target {
	return Target{Cell: cell, Nodes: routingMap.CellNodes(cell)}
}

type calledCellKey struct{}

// GetCalledCell returns the cell whose leader CallLeader calls under ctx.
func GetCalledCell(ctx context.Context) (_ routing.CellID, found bool) {
	cell, found := ctx.Value(calledCellKey{}).(routing.CellID)
	return cell, found
}

// CallLeader runs call against the target's nodes until the leader answers or
// ctx ends. It tries another node after a timeout, after codes.Unavailable and
// after Error_NOT_LEADER, whose hint it follows, so call must be idempotent.
func CallLeader[Response any](
	ctx context.Context,
	caller *Caller,
	target Target,
	call func(context.Context, *grpc.ClientConn) (Response, error),
) (response Response, err error) {
	if len(target.Nodes) == 0 {
		// The cell has been removed, or is newer than the caller's routing map.
		return response, cellindexv1.Errorf(cellindexv1.Error_WRONG_CELL,
			"call the leader of %s: no node is known to host it", target.Cell)
	}
	ctx = context.WithValue(ctx, calledCellKey{}, target.Cell)
	nodeIndex := max(0, target.findNode(caller.getPreferredNode(target.Cell)))
	defer func() {
		if !errors.Is(ctx.Err(), context.Canceled) { // A hedge that has won must keep its preference.
			caller.setPreferredNode(target.Cell, target.Nodes[nodeIndex].Name)
		}
	}()
	for attemptCount := 1; ; attemptCount++ {
		node := target.Nodes[nodeIndex]
		connection, err := caller.pool.Get(node.Address)
		if err != nil {
			return response, err
		}
		attemptContext, cancel := context.WithTimeout(ctx, cmp.Or(target.AttemptTimeout, defaultAttemptTimeout))
		response, err = call(attemptContext, connection)
		cancel()
		failure := cellindexv1.AsError(err)
		reason := failure.GetReason()
		if reason != cellindexv1.Error_NOT_LEADER && reason != cellindexv1.Error_UNAVAILABLE {
			return response, err
		}
		if attemptCount == target.MaxAttemptCount {
			return response, fmt.Errorf("found no leader of %s in %d attempts: %w", target.Cell, attemptCount, err)
		}
		nodeIndex = target.chooseNextNode(nodeIndex, failure.Leader)
		if attemptCount%len(target.Nodes) == 0 {
			concurrent.Sleep(ctx, retryDelay)
		}
		if ctx.Err() != nil {
			return response, fmt.Errorf(
				"call the leader of %s: %w; last attempt, at %s: %w",
				target.Cell,
				ctx.Err(),
				node.Name,
				err,
			)
		}
	}
}

func (t Target) chooseNextNode(failedIndex int, leaderHint string) int {
	if hintIndex := t.findNode(leaderHint); leaderHint != "" && hintIndex >= 0 && hintIndex != failedIndex {
		return hintIndex
	}
	return (failedIndex + 1) % len(t.Nodes)
}

func (t Target) findNode(name string) int {
	return slices.IndexFunc(t.Nodes, func(node routing.Node) bool { return node.Name == name })
}

func (c *Caller) getPreferredNode(cell routing.CellID) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.preferredNodes[cell]
}

func (c *Caller) setPreferredNode(cell routing.CellID, name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.preferredNodes[cell] = name
}
