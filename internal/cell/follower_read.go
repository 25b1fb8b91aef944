package cell

import (
	"bytes"
	"fmt"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage"
)

// submitAsFollower answers the object reads that allow it, and refers other calls to the leader.
func (c *Cell) submitAsFollower(calls []*Call) {
	var reads, refused []*Call
	for _, call := range calls {
		if call.AllowsFollower && call.Request.IsObjectRead() {
			reads = append(reads, call)
		} else {
			refused = append(refused, call)
		}
	}
	if len(refused) > 0 {
		c.failAsFollower(refused)
	}
	if len(reads) == 0 {
		return
	}
	c.counters.reads.Add(uint64(len(reads)))
	evaluated, start := c.evaluateFollowerReads(reads)
	if evaluated == nil {
		c.failAsFollower(reads)
		return
	}
	c.replica.Load().ConfirmRead(start, evaluated.completeList)
}

// repeatReadsAfter evaluates and completes reads once the store includes barrier. It does not block.
func (c *Cell) repeatReadsAfter(barrier *replica.ReadBarrier, reads []*Call) {
	c.replica.Load().AwaitBarrier(barrier, func(err error) {
		if err != nil {
			failCalls(reads, ConvertError(err))
			return
		}
		// The reads are active in the node's admission control, which bounds these goroutines.
		go func() {
			evaluated, _ := c.evaluateFollowerReads(reads)
			if evaluated == nil {
				c.failAsFollower(reads)
				return
			}
			evaluated.completeList(nil, nil)
		}()
	})
}

// evaluateFollowerReads sets the result of each read from one view, and returns the reads as a
// linked list. It returns nil if the replica is empty or does not run.
func (c *Cell) evaluateFollowerReads(reads []*Call) (*Call, replica.ReadStart) {
	var start replica.ReadStart
	running := c.replica.Load()
	isStoreLocked := running != nil && running.Err() == nil && c.storeUsers.TryRLock()
	if !isStoreLocked {
		return nil, start
	}
	defer c.storeUsers.RUnlock()
	defer running.ContainPanic()
	start.AppliedIndex, _ = c.config.Store.Applied()
	if start.AppliedIndex == 0 {
		return nil, start
	}
	view := c.config.Store.NewView()
	defer view.Close()
	state, err := c.readCachedOwnership(view)
	if err != nil {
		running.Fail(err)
		return nil, start
	}
	var evaluated *Call
	for _, call := range reads {
		call.cell, call.next, evaluated = c, evaluated, call
		if err := c.evaluateFollowerRead(view, state, call); err != nil {
			running.Fail(fmt.Errorf("%s with routing key %v: %w", call.Request.Method(), call.Key, err))
			return nil, start
		}
	}
	return evaluated, start
}

func (c *Cell) evaluateFollowerRead(view *storage.View, state *ownership.State, call *Call) error {
	call.result, call.readSet = Result{}, kv.NewReadSet(view)
	call.readSet.AddKey(ownershipKey)
	record := state.FindOwned(call.Key)
	if record == nil {
		call.result = c.newRedirect(state, call.Key)
		return nil
	}
	scope := index.Scope{Key: call.Key, Span: record.Span}
	return call.result.setOutcome(c.readInForeground(view, call.readSet, scope, call.Request))
}

// parsedOwnership is a state with the stored value from which it was parsed.
type parsedOwnership struct {
	encoded []byte
	state   *ownership.State
}

func (c *Cell) readCachedOwnership(view *storage.View) (*ownership.State, error) {
	encoded, _, err := view.Get(ownershipKey)
	if err != nil {
		return nil, fmt.Errorf("read ownership: %w", err)
	}
	if cached := c.ownership.Load(); cached != nil && bytes.Equal(cached.encoded, encoded) {
		return cached.state, nil
	}
	state, err := readOwnership(view)
	if err == nil {
		c.ownership.Store(&parsedOwnership{encoded, state})
	}
	return state, err
}
