package check

import (
	"github.com/vokara/cellindex/internal/testing/verify/history"
)

// mergeDuplicates replaces the calls that share a request ID by one mutation, and
// checks that their answers agree.
func (c *bucketCheck) mergeDuplicates() {
	var merged []*history.Call
	mutations := map[string]*history.Call{}
	for _, call := range c.calls {
		switch first := mutations[call.RequestID]; {
		case call.RequestID == "":
			merged = append(merged, call)
		case first == nil:
			mutations[call.RequestID] = new(*call)
			merged = append(merged, mutations[call.RequestID])
		case !first.Outcome.IsAnswer() && call.Outcome != history.NotApplied:
			first.End = call.End
			first.Outcome = call.Outcome
			first.Reason = call.Reason
			first.VersionID = call.VersionID
		case call.Outcome.IsAnswer() && (call.Reason != first.Reason || call.VersionID != first.VersionID):
			c.reportf(ExactlyOnce, "%s was repeated with another result: %s", describeCall(first), describeCall(call))
		}
	}
	c.calls = merged
}

// checkVersions matches the entries of a versioned bucket with its writes. The
// load removes no version, so each write that committed has exactly one entry.
func (c *bucketCheck) checkVersions() {
	// A delete marker has no ETag.
	type content struct{ key, etag string }
	type entry struct {
		content
		versionID string
	}
	unmatched, unknownCounts := map[entry]bool{}, map[content]int{}
	for _, version := range c.audit.Versions {
		unmatched[entry{content{version.Key, version.ETag}, version.VersionID}] = true
	}
	for _, call := range c.calls {
		switch written := (entry{content{call.Key, call.ETag}, call.VersionID}); {
		case !call.Method.WritesKey():
		case call.Outcome == history.Unknown:
			unknownCounts[written.content]++
		case call.Outcome == history.Succeeded && !unmatched[written]:
			c.reportf(Durability, "the audit found no entry for %s", describeCall(call))
		case call.Outcome == history.Succeeded:
			delete(unmatched, written)
		}
	}
	for extra := range unmatched {
		unknownCounts[extra.content]--
		if unknownCounts[extra.content] < 0 {
			c.reportf(ExactlyOnce, "no write accounts for version %s of key %q with ETag %q",
				extra.versionID, extra.key, extra.etag)
		}
	}
}
