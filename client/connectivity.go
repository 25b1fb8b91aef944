package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/vokara/cellindex/internal/base/concurrent"
)

// CheckConnectivity adds a random cell every tickInterval, up to connectivityCellCount.
const connectivityCellCount = 32

// CheckConnectivity returns nil once a majority of some cell's nodes has answered a ping, and fails after
// 2 s at most. It suits the readiness check of a front end: it fails in a zone that is cut off, but not
// because some cells are down, which would take every front end out of its load balancer.
func (c *Client) CheckConnectivity(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, reachabilityTimeout)
	defer cancel()
	var hasMajority atomic.Bool
	var pings sync.WaitGroup
	for range connectivityCellCount {
		nodes, answerCount := listNodesOfRandomCell(c.getMap()), new(atomic.Int64)
		for _, node := range nodes {
			pings.Go(func() {
				if c.sendPing(ctx, node, nil) == nil && answerCount.Add(1) > int64(len(nodes)/2) {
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
	if !hasMajority.Load() {
		return errors.New("no sampled cell has a reachable majority of its nodes")
	}
	return nil
}
