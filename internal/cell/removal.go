package cell

import (
	"fmt"

	"github.com/vokara/cellindex/internal/replica"
)

// CheckEmpty returns an error if, as of this replica's applied state, the cell
// owns or disputes a span, or takes part in a move. It also works on a follower.
func (c *Cell) CheckEmpty() error {
	if !c.storeUsers.TryRLock() {
		return replica.ErrStopped
	}
	defer c.storeUsers.RUnlock()
	view := c.config.Store.NewView()
	defer view.Close()
	state, err := readOwnership(view)
	if err != nil {
		return err
	}
	if owned := state.ListOwned(); len(owned) > 0 {
		return fmt.Errorf("%s owns the span %s", c.config.ID, owned[0].Span)
	}
	if len(state.Disputes) > 0 {
		return fmt.Errorf("%s disputes the span %s", c.config.ID, state.Disputes[0].Span)
	}
	if moveCount := len(state.Outgoing) + len(state.Incoming); moveCount > 0 {
		return fmt.Errorf("%s takes part in %d moves", c.config.ID, moveCount)
	}
	return nil
}
