package client

import (
	"context"
	"maps"
	"slices"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

// maxHandshakeCount spreads the handshakes of many front ends that start together.
const maxHandshakeCount = 16

// ConnectAll connects to the nodes of every cell and finds its leader. A front end should
// call it before it takes traffic, because otherwise its first call to each cell does that.
// It skips a node or cell that does not answer within a second, and returns early once ctx ends.
func (c *Client) ConnectAll(ctx context.Context) {
	routingMap, nodes := c.getMap(), make(map[routing.Node]bool)
	var searching []*session
	for _, cell := range routingMap.DataCells() {
		searching = append(searching, c.getSession(cell.ID))
		for _, node := range routingMap.CellNodes(cell.ID) {
			nodes[node] = true
		}
	}
	connectNode := func(ctx context.Context, _ int, node routing.Node) error {
		ctx, cancel := context.WithTimeout(ctx, refreshInterval)
		defer cancel()
		_ = c.sendPing(ctx, node, &callpb.Call{}) // The search below tries again.
		return nil
	}
	// The order of a map is random. In a common one, such front ends would all load the same few nodes.
	_ = concurrent.ForEach(ctx, maxHandshakeCount, slices.Collect(maps.Keys(nodes)), connectNode) // It never fails.

	ctx, cancel := context.WithTimeout(ctx, refreshInterval)
	defer cancel()
	for {
		searching = slices.DeleteFunc(searching, (*session).searchLeader)
		if len(searching) == 0 || !concurrent.Sleep(ctx, tickInterval) {
			return
		}
	}
}

// searchLeader reports whether the session has a leader, and otherwise probes for one.
func (s *session) searchLeader() bool {
	s.lock()
	defer s.dispatchAndUnlock()
	if s.search.leader == nil {
		// No call waits, so the rounds need not follow each other closely.
		s.search.probeMembers(s.now, probeIntervalDivisor*searchInterval)
	}
	return s.search.leader != nil
}
