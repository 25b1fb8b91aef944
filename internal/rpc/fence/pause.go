package fence

import (
	"context"
	"math"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// pauseID is the ID of no cell. Its fence claims no span, and has the revision of the last garbage pause as its
// incarnation. Like a fence, that revision only rises, and must reach every recovery without the control cell.
const pauseID = math.MaxUint32

// GetPauseRevision returns the highest revision of StorePause that s knows, or 0.
func (s *Store) GetPauseRevision() uint64 { return s.GetIncarnation(pauseID) }

// StorePause returns how many of nodes have durably stored revision or a higher one.
func (s *Store) StorePause(
	ctx context.Context, pool *transport.Pool, regionID string, nodes []routing.Node, revision uint64,
) (nodeCount int) {
	pause := &peerpb.Fence{CellId: pauseID, Incarnation: revision, Claims: encodeClaims(nil)}
	for _, response := range s.sendFence(ctx, pool, regionID, nodes, pause) {
		if response.IsDurable {
			nodeCount++
		}
	}
	return nodeCount
}

// HasRecoveredCell reports whether any cell has a fence.
func (s *Store) HasRecoveredCell() bool {
	for id := range s.current.Load().byCell {
		if id != pauseID {
			return true
		}
	}
	return false
}
