package cell

import (
	"errors"
	"fmt"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// errNeedsLookahead marks a deletion that must be evaluated again with a lookahead.
var errNeedsLookahead = cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE, "the deletion needs a long scan")

// lookahead is an index.Lookahead that leader read after the entry with the given sequence.
type lookahead struct {
	histories index.Lookahead
	leader    *Leader
	sequence  ownership.Sequence
}

// getValidHistories returns nil if an import or a restore may have changed the
// histories. Only a Proposal can do that.
func (a *lookahead) getValidHistories(current *Leader) index.Lookahead {
	if a.leader != current || a.sequence < current.entry.lastProposalSequence {
		return nil
	}
	return a.histories
}

// scanPromotions returns kv.ErrScanLimit if evaluating m would delay the cell's
// other mutations by a long scan.
func (m *mutation) scanPromotions(reader kv.Reader) (histories index.Lookahead, err error) {
	if m.lookahead != nil || !index.MayPromote(m.Request) {
		return nil, nil
	}
	err = kv.LimitScans(reader, foregroundScanLimit, func() (err error) {
		histories, err = index.ScanPromotions(reader, m.Key, m.Request)
		return err
	})
	return histories, err
}

// submitWithLookahead performs the long scan of call, and then submits it again.
func (call *Call) submitWithLookahead() {
	call.lookahead = call.readLookahead()
	call.cell.Submit(call)
}

// readLookahead fails the replica, and returns no histories, if it cannot read them.
func (call *Call) readLookahead() (result *lookahead) {
	result = new(lookahead)
	running := call.leader.getReplica()
	defer running.ContainPanic()
	view := call.cell.config.Store.NewBackgroundView()
	defer view.Close()
	viewed, headErr := readHead(view)
	histories, scanErr := index.LookAhead(view, call.Key, call.Request)
	if err := errors.Join(headErr, scanErr); err != nil {
		running.Fail(fmt.Errorf("%s with routing key %v: %w", call.Request.Method(), call.Key, err))
		return result
	}
	return &lookahead{histories, call.leader, viewed.sequence}
}
