package cell

import (
	"errors"
	"os"
	"slices"
)

// servesFollowerReads is an experiment; see journal/read-confirmation.md.
var servesFollowerReads = os.Getenv("EXPERIMENT_FOLLOWER_READS") == "1"

// submitAsFollower reports whether it has accepted calls.
func (c *Cell) submitAsFollower(calls []*Call) bool {
	running := c.replica.Load()
	if !servesFollowerReads || running == nil || slices.ContainsFunc(calls, func(call *Call) bool { return call.Request.IsMutation() }) {
		return false
	}
	reads := slices.Clone(calls)
	running.AwaitReadIndex(func(err error) {
		go func() {
			if err != nil || c.readAsFollower(reads) != nil {
				c.failAsFollower(reads)
				return
			}
			for _, call := range reads {
				call.complete()
			}
		}()
	})
	return true
}

func (c *Cell) readAsFollower(reads []*Call) error {
	if !c.storeUsers.TryRLock() {
		return errors.New("the store is closed")
	}
	defer c.storeUsers.RUnlock()
	view := c.config.Store.NewView()
	defer view.Close()
	logged, headErr := readHead(view)
	state, stateErr := readOwnership(view)
	if err := errors.Join(headErr, stateErr); err != nil {
		return err
	}
	var settings Leader
	for _, call := range reads {
		record := state.FindOwned(call.Key)
		if record == nil {
			call.result = c.newRedirect(state, call.Key)
			continue
		}
		call.result = Result{}
		if err := call.result.setOutcome(c.reader.Read(view, settings.newScope(call.Key, record, logged.time), call.Request)); err != nil {
			return err
		}
	}
	return nil
}
