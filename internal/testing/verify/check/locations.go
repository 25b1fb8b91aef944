package check

import (
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/testing/verify/history"
)

// locationState is where a location ended up.
type locationState struct {
	referenceCount, deliveryCount int
	deliveryTime                  time.Duration
}

func (c *bucketCheck) collectLocationStates() map[string]locationState {
	states := map[string]locationState{}
	referenced := slices.Clone(c.audit.OpenPartLocations)
	for _, version := range c.audit.Versions {
		referenced = append(referenced, version.Locations...)
	}
	for _, location := range referenced {
		states[location] = locationState{referenceCount: states[location].referenceCount + 1}
	}
	for _, delivery := range c.audit.Deliveries {
		state := states[delivery.Location]
		states[delivery.Location] = locationState{state.referenceCount, state.deliveryCount + 1, delivery.Time}
	}
	return states
}

// checkLocations follows every offered location. Each write has its own, so this
// also audits the writes of an unversioned bucket that were overwritten unread.
func (c *bucketCheck) checkLocations() {
	states := c.collectLocationStates()
	var unseenOffers []*history.Call
	for _, call := range c.calls {
		state := states[call.Location]
		switch occurrenceCount := state.referenceCount + state.deliveryCount; {
		case call.Location == "":
		case call.Method == history.Get:
			if state.deliveryCount > 0 && call.Start > state.deliveryTime {
				c.reportf(GarbageAccounting, "%s returned a location that was freed at %v",
					describeCall(call), state.deliveryTime)
			}
		case state.referenceCount > 0 && state.deliveryCount > 0:
			c.reportf(GarbageAccounting, "the location of %s was freed but is still referenced", describeCall(call))
		case occurrenceCount > 1,
			occurrenceCount > 0 && call.Outcome == history.NotApplied,
			state.referenceCount > 0 && call.Outcome == history.Rejected:
			c.reportf(ExactlyOnce, "%s left %d references and %d garbage records",
				describeCall(call), state.referenceCount, state.deliveryCount)
		case occurrenceCount == 0 && call.Outcome != history.NotApplied:
			unseenOffers = append(unseenOffers, call)
		}
	}
	if c.audit.Usage != nil {
		c.checkWithheldGarbage(unseenOffers)
	}
}

// checkWithheldGarbage compares the offers that are neither referenced nor
// delivered with the number of records that the grace period withholds.
func (c *bucketCheck) checkWithheldGarbage(unseenOffers []*history.Call) {
	withheldCount, maxCount := int(c.audit.Usage.GarbageRecordCount), len(unseenOffers)
	answered := slices.DeleteFunc(unseenOffers, func(call *history.Call) bool {
		return call.Outcome == history.Unknown
	})
	if withheldCount < len(answered) {
		c.reportf(Durability, "%d answered writes left no reference and no delivered record, "+
			"but only %d records are pending; the first is %s",
			len(answered), withheldCount, describeCall(answered[0]))
	}
	if withheldCount > maxCount {
		c.reportf(GarbageAccounting, "%d garbage records are pending, expected at most %d", withheldCount, maxCount)
	}
}
