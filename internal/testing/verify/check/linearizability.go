package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/vokara/cellindex/internal/testing/verify/history"
)

func (c *bucketCheck) checkLinearizability(keyTimeout time.Duration) {
	accesses := c.collectAccesses()
	for _, key := range slices.Sorted(maps.Keys(accesses)) {
		var operations []porcupine.Operation
		for _, a := range accesses[key] {
			operations = append(operations, a.newOperation())
		}
		switch porcupine.CheckOperationsTimeout(registerModel, operations, keyTimeout) {
		case porcupine.Illegal:
			c.reportf(Linearizability, "the calls on key %q have no serial order:%s", key, describeAccesses(accesses[key]))
		case porcupine.Unknown:
			c.reportf(Conclusive, "the search for an order of the %d calls on key %q exceeded %v", len(operations), key, keyTimeout)
		}
	}
}

// collectAccesses groups the calls by key. A listing reads every key in the range
// that its page covers, and the audit reads every key.
func (c *bucketCheck) collectAccesses() map[string][]access {
	accesses, listings := map[string][]access{}, []*history.Call{c.convertAudit()}
	for _, call := range c.calls {
		switch {
		case call.Method == history.List && call.Outcome == history.Succeeded:
			listings = append(listings, call)
		case call.Method == history.Get && call.Outcome.IsAnswer(), call.Method.WritesKey() && call.Outcome != history.NotApplied:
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
	listing := &history.Call{Method: "audit", Start: c.audit.AuditTime, End: c.audit.AuditTime, Outcome: history.Succeeded}
	for _, version := range c.audit.Versions {
		if version.IsLatest && !version.IsDeleteMarker {
			listing.Listed = append(listing.Listed, version)
		}
	}
	return listing
}

func describeAccesses(accesses []access) string {
	slices.SortFunc(accesses, func(a, b access) int { return cmp.Compare(a.call.Start, b.call.Start) })
	var description strings.Builder
	for _, a := range accesses {
		fmt.Fprintf(&description, "\n  %-8.8s %s", cmp.Or(a.value, "absent"), describeCall(a.call))
	}
	return description.String()
}
