// Package check validates a recorded history against the guarantees of the index. It performs no I/O
// and shares no code with the implementation that it checks.
package check

import (
	"cmp"
	"fmt"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vokara/cellindex/internal/testing/verify/history"
)

// Guarantee names a property of the index.
type Guarantee string

// The guarantees.
const (
	// Linearizability: the calls on each key, with listings and the audit as reads, have a serial order.
	Linearizability Guarantee = "linearizability"
	// ListSnapshot: each page of a listing shows all of its keys at one point of that order.
	ListSnapshot Guarantee = "list-snapshot"
	// Availability: every call is answered in time, unless its cell has a declared outage.
	Availability Guarantee = "availability"
	// Isolation: Availability holds during the outage of another cell.
	Isolation Guarantee = "isolation"
	// MovePause: Availability holds while the call's bucket moves.
	MovePause Guarantee = "move-pause"
	// ExactlyOnce: a mutation takes effect at most once, and its duplicate gets the same result.
	ExactlyOnce Guarantee = "exactly-once"
	// Durability: the audit finds the effect of every acknowledged write.
	Durability Guarantee = "durability"
	// GarbageAccounting: no location is freed while it is referenced, and none is leaked.
	GarbageAccounting Guarantee = "garbage-accounting"
	// ValidResults: results are well formed, and counters are exact.
	ValidResults Guarantee = "valid-results"
	// ObjectLock: no version is removed under an acknowledged retention or legal hold. Package locks checks it.
	ObjectLock Guarantee = "object-lock"
	// ChangeFeed: a replay of a bucket's changes gives its export. Package changes checks it.
	ChangeFeed Guarantee = "change-feed"
	// ReplicaEquality: the replicas of a cell have equal digests. It needs the running region.
	ReplicaEquality Guarantee = "replica-equality"
	// Conclusive: the history has writes to check, and the search for an order finished.
	Conclusive Guarantee = "conclusive"
)

// Violation is evidence that a guarantee does not hold.
type Violation struct {
	Guarantee Guarantee `json:"guarantee"`
	// Subject is a bucket or a cell.
	Subject string `json:"subject"`
	Message string `json:"message"`
}

func (v Violation) String() string {
	return fmt.Sprintf("%s in %s: %s", v.Guarantee, v.Subject, v.Message)
}

// Report is the result of a check. The check has passed if there are no Violations.
type Report struct {
	Violations []Violation `json:"violations"`
	Total      Statistics  `json:"total"`
	// Cells is keyed by the cell that owned each bucket at the audit.
	Cells map[string]*Statistics `json:"cells"`
}

// Statistics describe the calls of a history.
type Statistics struct {
	CallCount              int `json:"call_count"`
	AcknowledgedWriteCount int `json:"acknowledged_write_count"`
	// FailedCallCount counts the calls without an answer, including those whose outcome is unknown.
	FailedCallCount     int           `json:"failed_call_count"`
	UnknownOutcomeCount int           `json:"unknown_outcome_count"`
	SlowestCall         time.Duration `json:"slowest_call_ns"`
	FirstFailure        string        `json:"first_failure,omitempty"`
}

func (s *Statistics) addCall(call *history.Call) {
	s.CallCount++
	s.SlowestCall = max(s.SlowestCall, call.End-call.Start)
	if call.Outcome == history.Succeeded && call.Method.WritesKey() {
		s.AcknowledgedWriteCount++
	}
	if !call.Outcome.IsAnswer() {
		s.FailedCallCount++
		s.FirstFailure = cmp.Or(s.FirstFailure, call.Message)
	}
	if call.Outcome == history.Unknown {
		s.UnknownOutcomeCount++
	}
}

// DefaultTimeout suits the argument of Histories.
const DefaultTimeout = time.Minute

// Histories checks the results in histories whose keys are disjoint. keyTimeout limits
// the search for an order of one key's calls; exceeding it is a violation.
func Histories(keyTimeout time.Duration, histories ...*history.History) *Report {
	report := &Report{Violations: []Violation{}, Cells: map[string]*Statistics{}}
	var checks []*bucketCheck
	for _, recorded := range histories {
		checks = append(checks, report.splitByBucket(recorded)...)
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, c := range checks {
		group.Go(func() error {
			c.checkGuarantees(keyTimeout)
			return nil
		})
	}
	_ = group.Wait()
	for _, c := range checks {
		report.Violations = append(report.Violations, c.violations...)
	}
	if report.Total.AcknowledgedWriteCount == 0 {
		report.Violations = append(report.Violations, Violation{Conclusive, "history", "no write was acknowledged"})
	}
	return report
}

func (r *Report) splitByBucket(recorded *history.History) (checks []*bucketCheck) {
	callsByBucket := map[string][]*history.Call{}
	for i := range recorded.Calls {
		call := &recorded.Calls[i]
		callsByBucket[call.Bucket] = append(callsByBucket[call.Bucket], call)
	}
	for _, audit := range recorded.Buckets {
		checks = append(checks, &bucketCheck{audit: audit, calls: callsByBucket[audit.Name]})
		r.Cells[audit.Cell] = cmp.Or(r.Cells[audit.Cell], &Statistics{})
		for _, call := range callsByBucket[audit.Name] {
			r.Total.addCall(call)
			r.Cells[audit.Cell].addCall(call)
		}
		delete(callsByBucket, audit.Name)
	}
	for name := range callsByBucket {
		r.Violations = append(r.Violations, Violation{Conclusive, name, "the bucket has calls but no audit"})
	}
	return checks
}

// bucketCheck checks the calls of one bucket, which are in order of completion.
type bucketCheck struct {
	audit      history.Bucket
	calls      []*history.Call
	violations []Violation
}

func (c *bucketCheck) checkGuarantees(keyTimeout time.Duration) {
	c.checkResults()
	c.mergeDuplicates()
	c.checkLinearizability(keyTimeout)
	c.checkLocations()
	if c.audit.IsVersioned {
		c.checkVersions()
	}
	if c.audit.Usage != nil {
		c.checkUsage()
	}
}

func (c *bucketCheck) reportf(guarantee Guarantee, format string, arguments ...any) {
	c.violations = append(c.violations, Violation{guarantee, c.audit.Name, fmt.Sprintf(format, arguments...)})
}

func describeCall(call *history.Call) string {
	description := fmt.Sprintf("[%v, %v] %s %q", call.Start, call.End, call.Method, call.Key)
	for _, field := range [][2]string{
		{"if_match", call.IfMatch},
		{"if_none_match", call.IfNoneMatch},
		{"etag", call.ETag},
		{"location", call.Location},
		{"version_id", call.VersionID},
	} {
		if field[1] != "" {
			description += " " + field[0] + "=" + field[1]
		}
	}
	return strings.TrimSpace(fmt.Sprintf("%s %s %s", description, call.Outcome, call.Reason))
}
