package client

import (
	"context"
	"math/rand/v2"

	"github.com/vokara/cellindex/internal/base/concurrent"
)

// maxConnectingCells spreads the handshakes of many front ends that start together.
const maxConnectingCells = 16

// ConnectAll finds the leader of every cell and connects to its replicas. A front end
// should call it before it takes traffic, because otherwise its first call to each cell
// does that. It skips a cell that does not answer within a second, and returns early
// once ctx ends.
func (c *Client) ConnectAll(ctx context.Context) {
	cells := c.getMap().DataCells()
	connectCell := func(ctx context.Context, _, cellIndex int) error {
		ctx, cancel := context.WithTimeout(ctx, refreshInterval)
		defer cancel()
		for s := c.getSession(cells[cellIndex].ID); ctx.Err() == nil && !s.searchLeader(); {
			concurrent.Sleep(ctx, tickInterval)
		}
		return nil
	}
	// In a common order, such front ends would all load the same few nodes at any moment.
	_ = concurrent.ForEach(ctx, maxConnectingCells, rand.Perm(len(cells)), connectCell) // connectCell never fails.
}

// searchLeader reports whether the session has a leader, and otherwise probes for one.
func (s *session) searchLeader() bool {
	s.lock()
	defer s.dispatchAndUnlock()
	if s.search.leader == nil {
		// No call waits, so the rounds need not follow each other closely.
		s.search.probeMembers(s.now, probeIntervalDivisor*maxProbeInterval)
	}
	return s.search.leader != nil
}
