package check

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/vokara/cellindex/internal/testing/verify/history"
)

// checkLinearizability checks each key, and then the keys of each directory together.
// The load lists one directory at a time.
func (c *bucketCheck) checkLinearizability(timeout time.Duration) {
	accesses, directories := c.collectAccesses(), map[string][]string{}
	for _, key := range slices.Sorted(maps.Keys(accesses)) {
		directories[path.Dir(key)] = append(directories[path.Dir(key)], key)
	}
	for _, directory := range slices.Sorted(maps.Keys(directories)) {
		keys, violationCount := directories[directory], len(c.violations)
		for _, key := range keys {
			c.checkOrder(Linearizability, []string{key}, accesses, timeout)
			accesses[key] = dropUnobservedWrites(accesses[key])
		}
		if len(keys) > 1 && len(c.violations) == violationCount {
			c.checkOrder(ListSnapshot, keys, accesses, timeout)
		}
	}
}

// checkOrder requires a serial order of the calls on keys in which each call is one step.
func (c *bucketCheck) checkOrder(
	guarantee Guarantee, keys []string, accesses map[string][]access, timeout time.Duration,
) {
	operations := newOperations(keys, accesses)
	switch porcupine.CheckOperationsTimeout(newModel(len(keys)), operations, timeout) {
	case porcupine.Illegal:
		c.reportf(guarantee, "the calls on %q have no serial order:%s", keys, describeOperations(operations))
	case porcupine.Unknown:
		c.reportf(Conclusive, "the search for an order of %d calls on %q exceeded %v", len(operations), keys, timeout)
	}
}

// dropUnobservedWrites removes the writes of unknown outcome whose value no other call
// names, each of which doubles the search. Only a failed precondition can depend on
// such a write, so the remaining accesses have an order if all of them have one.
func dropUnobservedWrites(accesses []access) []access {
	isObserved := map[register]bool{absent: true}
	for _, a := range accesses {
		if a.call.Method.WritesKey() {
			isObserved[register(a.call.IfMatch)] = true
		} else {
			isObserved[a.value] = true
		}
	}
	return slices.DeleteFunc(accesses, func(a access) bool {
		return a.call.Reason == preconditionFailed || a.call.Outcome == history.Unknown && !isObserved[a.value]
	})
}

// collectAccesses groups the calls by key. A listing reads every key in the range
// that its page covers, and the audit reads every key.
func (c *bucketCheck) collectAccesses() map[string][]access {
	accesses, listings := map[string][]access{}, []*history.Call{c.convertAudit()}
	for _, call := range c.calls {
		switch {
		case call.Method == history.List && call.Outcome == history.Succeeded:
			listings = append(listings, call)
		case call.Method == history.Get && call.Outcome.IsAnswer(),
			call.Method.WritesKey() && call.Outcome != history.NotApplied:
			accesses[call.Key] = append(accesses[call.Key], access{call, register(call.ETag)})
		}
	}
	keys := slices.Collect(maps.Keys(accesses))
	for _, listing := range listings {
		for _, listed := range listing.Listed {
			keys = append(keys, listed.Key)
		}
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	for _, listing := range listings {
		observed := map[string]register{}
		for _, listed := range listing.Listed {
			observed[listed.Key] = register(listed.ETag)
		}
		first, _ := slices.BinarySearch(keys, max(listing.Key, listing.StartAfter+"\x00"))
		for i := first; i < len(keys) && coversKey(listing, keys[i]); i++ {
			accesses[keys[i]] = append(accesses[keys[i]], access{listing, observed[keys[i]]})
		}
	}
	return accesses
}

func coversKey(listing *history.Call, key string) bool {
	if listing.IsTruncated && (len(listing.Listed) == 0 || key > listing.Listed[len(listing.Listed)-1].Key) {
		return false
	}
	return strings.HasPrefix(key, listing.Key) && key > listing.StartAfter
}

// convertAudit returns the audit as a listing of the whole bucket.
func (c *bucketCheck) convertAudit() *history.Call {
	listing := &history.Call{
		Method: "audit", Start: c.audit.AuditTime, End: c.audit.AuditTime, Outcome: history.Succeeded,
	}
	for _, version := range c.audit.Versions {
		if version.IsLatest && !version.IsDeleteMarker {
			listing.Listed = append(listing.Listed, version)
		}
	}
	return listing
}

func describeOperations(operations []porcupine.Operation) string {
	slices.SortFunc(operations, func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
	var description strings.Builder
	for _, operation := range operations {
		var call *history.Call
		description.WriteString("\n ")
		for _, a := range operation.Input.(step) {
			value := register("")
			if a.call != nil {
				call, value = a.call, cmp.Or(a.value, "absent")
			}
			fmt.Fprintf(&description, " %-8.8s", value)
		}
		description.WriteString(" " + describeCall(call))
	}
	return description.String()
}
