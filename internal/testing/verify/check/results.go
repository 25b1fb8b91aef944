package check

import (
	"github.com/vokara/cellindex/internal/testing/verify/history"
)

// checkResults checks each answer by itself. In particular a missing bucket is
// never a valid result: it would be unavailability reported as absence.
func (c *bucketCheck) checkResults() {
	for _, call := range c.calls {
		switch {
		case call.Outcome == history.Rejected && !isPossibleRejection(call):
			c.reportf(ValidResults, "%s has an impossible reason", describeCall(call))
		case call.Method == history.Get && call.Location != "" && call.ETag != history.ComputeETag(call.Location):
			c.reportf(ValidResults, "%s returned the ETag and location of different writes", describeCall(call))
		case !isWellFormedPage(call):
			c.reportf(ValidResults, "%s returned %v, expected ascending keys after %q, and at least one if truncated",
				describeCall(call), call.Listed, call.StartAfter)
		}
	}
}

func isPossibleRejection(call *history.Call) bool {
	if call.Method.WritesKey() {
		return call.Reason == noSuchKey || call.Reason == preconditionFailed
	}
	return call.Method == history.Get && call.Reason == noSuchKey
}

func isWellFormedPage(call *history.Call) bool {
	previousKey := ""
	for _, listed := range call.Listed {
		if listed.Key <= previousKey || !coversKey(call, listed.Key) {
			return false
		}
		previousKey = listed.Key
	}
	return len(call.Listed) > 0 || !call.IsTruncated
}

func (c *bucketCheck) checkUsage() {
	expected := history.Usage{
		PartCount: int64(len(c.audit.OpenPartLocations)), GarbageRecordCount: c.audit.Usage.GarbageRecordCount,
	}
	for _, version := range c.audit.Versions {
		switch {
		case version.IsDeleteMarker:
			expected.DeleteMarkerCount++
		case version.IsLatest:
			expected.ObjectCount++
		default:
			expected.NoncurrentVersionCount++
		}
	}
	if actual := *c.audit.Usage; actual != expected {
		c.reportf(ValidResults, "usage is %+v, expected %+v from the listings", actual, expected)
	}
}
