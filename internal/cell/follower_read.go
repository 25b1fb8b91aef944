package cell

import (
	"errors"
	"fmt"

	"github.com/vokara/cellindex/internal/cell/index"
)

// PrepareFollowerReads lets a later Submit answer the object reads among calls
// although the replica does not lead. It calls submit, on any goroutine, once the
// store is current or that has failed. Neither it nor submit may block.
func (c *Cell) PrepareFollowerReads(calls []*Call, submit func()) {
	running := c.replica.Load()
	if running == nil {
		submit()
		return
	}
	running.AwaitReadIndex(func(err error) {
		for _, call := range calls {
			if err == nil && call.Request.IsObjectRead() {
				call.currentFollower = c
			}
		}
		submit()
	})
}

// submitAsFollower answers the prepared reads, and refers other calls to the leader.
func (c *Cell) submitAsFollower(calls []*Call) {
	var reads, refused []*Call
	for _, call := range calls {
		if call.currentFollower == c {
			reads = append(reads, call)
		} else {
			refused = append(refused, call)
		}
	}
	if len(reads) > 0 {
		isEvaluated := c.evaluateFollowerReads(reads)
		if !isEvaluated {
			reads, refused = nil, calls
		}
	}
	for _, call := range reads {
		if call.result.Error == errNeedsLongScan {
			refused = append(refused, call)
		} else {
			call.complete()
		}
	}
	if len(refused) > 0 {
		c.failAsFollower(refused)
	}
}

// evaluateFollowerReads sets the result of each read, unless the replica stops.
// A follower keeps no state in memory, so ownership comes from the same view as the data.
func (c *Cell) evaluateFollowerReads(reads []*Call) (succeeded bool) {
	running := c.replica.Load()
	if running.Err() != nil {
		return false
	}
	if !c.storeUsers.TryRLock() {
		return false
	}
	defer c.storeUsers.RUnlock()
	defer running.ContainPanic()
	view := c.config.Store.NewView()
	defer view.Close()

	logged, headErr := readHead(view)
	state, stateErr := readOwnership(view)
	if err := errors.Join(headErr, stateErr); err != nil {
		running.Fail(err)
		return false
	}
	c.counters.reads.Add(uint64(len(reads)))
	for _, call := range reads {
		record := state.FindOwned(call.Key)
		if record == nil {
			call.result = c.newRedirect(state, call.Key)
			continue
		}
		scope := index.Scope{Key: call.Key, Span: record.Span, Time: logged.time + record.TimeOffset}
		call.result = Result{}
		err := call.result.setOutcome(c.readInForeground(view, scope, call.Request))
		if err != nil {
			running.Fail(fmt.Errorf("%s with routing key %v: %w", call.Request.Method(), call.Key, err))
			return false
		}
	}
	return true
}
