package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

// CheckConnectivity adds a random cell every tickInterval, up to connectivityCellCount.
const connectivityCellCount = 32

// CheckConnectivity returns nil once a majority of some cell's nodes has answered a ping, and fails after
// 2 s at most. It suits the readiness check of a front end: it fails in a zone that is cut off, and once
// the nodes belong to another region, as after a restore. It does not fail because some cells are down,
// which would take every front end out of its load balancer.
func (c *Client) CheckConnectivity(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, reachabilityTimeout)
	defer cancel()
	var hasMajority atomic.Bool
	var refusal atomic.Pointer[cellindexv1.Error]
	var pings sync.WaitGroup
	for range connectivityCellCount {
		nodes, answerCount := listNodesOfRandomCell(c.getMap()), new(atomic.Int64)
		for _, node := range nodes {
			pings.Go(func() {
				err := c.sendPing(ctx, node, &callpb.Call{RegionId: c.getMap().RegionID()})
				if failure, isRefusal := errors.AsType[*cellindexv1.Error](err); isRefusal {
					refusal.Store(failure)
				}
				if err == nil && answerCount.Add(1) > int64(len(nodes)/2) {
					hasMajority.Store(true)
					cancel()
				}
			})
		}
		if !concurrent.Sleep(ctx, tickInterval) {
			break
		}
	}
	pings.Wait()
	const message = "no sampled cell has a reachable majority of its nodes"
	switch {
	case hasMajority.Load():
		return nil
	case refusal.Load() != nil:
		return fmt.Errorf("%s: %w", message, refusal.Load())
	}
	return errors.New(message)
}
