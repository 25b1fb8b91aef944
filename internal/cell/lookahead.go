package cell

import (
	"fmt"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/cell/index"
)

// errNeedsLookahead marks a mutation that must be evaluated again with an index.Lookahead.
var errNeedsLookahead = cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE, "the mutation needs a long scan")

// submitWithLookahead performs the long scan of call, and then submits it again.
func (call *Call) submitWithLookahead() {
	if !call.readLookahead() {
		call.lookahead = nil
	}
	call.cell.Submit(call)
}

// readLookahead fails the replica if it cannot read the store.
func (call *Call) readLookahead() (succeeded bool) {
	running := call.leader.getReplica()
	defer running.ContainPanic()
	view := call.cell.config.Store.NewPacedView(scheduling.AwaitedWork)
	defer view.Close()
	viewed, err := readHead(view)
	if err == nil {
		err = call.lookahead.Read(view, index.Revision(viewed.sequence))
	}
	if err != nil {
		running.Fail(fmt.Errorf("%s with routing key %v: %w", call.Request.Method(), call.Key, err))
	}
	return err == nil
}
