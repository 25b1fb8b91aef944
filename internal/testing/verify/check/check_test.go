package check

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/verify/history"
)

// scenario builds the history of one bucket. Each call starts after the previous one has ended.
type scenario struct {
	calls []*history.Call
	audit history.Bucket
}

func (s *scenario) addCall(method history.Method, key, location string) *history.Call {
	start := time.Duration(10 * len(s.calls))
	call := &history.Call{Method: method, Key: key, Start: start, End: start + 5, Outcome: history.Succeeded}
	if location != "" {
		call.Location, call.ETag, call.VersionID = location, history.ComputeETag(location), "version-"+location
	}
	s.calls = append(s.calls, call)
	return call
}

func (s *scenario) addPut(location string) *history.Call {
	return s.addCall(history.Put, "g/1", location)
}

func (s *scenario) addGet(location string) *history.Call {
	call := s.addCall(history.Get, "g/1", location)
	if location == "" {
		rejectCall(call, noSuchKey)
	}
	return call
}

func rejectCall(call *history.Call, reason string) *history.Call {
	call.Outcome, call.Reason, call.VersionID = history.Rejected, reason, ""
	return call
}

func newVersion(location string) history.Version {
	return history.Version{
		Key:       "g/1",
		VersionID: "version-" + location,
		ETag:      history.ComputeETag(location),
		Locations: []string{location},
	}
}

// setAudit takes the key's versions, newest first, and the garbage delivered at the audit.
func (s *scenario) setAudit(versions, garbage string) {
	s.audit.AuditTime, s.audit.Usage, s.audit.Deliveries = time.Second, &history.Usage{}, map[string]history.Delivery{}
	for i, location := range strings.Fields(versions) {
		s.audit.Versions = append(s.audit.Versions, newVersion(location))
		s.audit.Versions[0].IsLatest = true
		s.audit.Usage.ObjectCount, s.audit.Usage.NoncurrentVersionCount = 1, int64(i)
	}
	for i, location := range strings.Fields(garbage) {
		s.audit.Deliveries[fmt.Sprint(i)] = history.Delivery{Location: location, Time: time.Second}
	}
}

func (s *scenario) listViolatedGuarantees(t *testing.T, keyTimeout time.Duration) string {
	recorded := &history.History{Buckets: []history.Bucket{s.audit}}
	for _, call := range s.calls {
		recorded.Calls = append(recorded.Calls, *call)
	}
	path := filepath.Join(t.TempDir(), "history")
	require.NoError(t, recorded.Save(path))
	loaded, err := history.Load(path)
	require.NoError(t, err)
	violated := map[string]bool{}
	for _, violation := range Histories(keyTimeout, loaded).Violations {
		violated[string(violation.Guarantee)] = true
	}
	return strings.Join(slices.Sorted(maps.Keys(violated)), " ")
}

// TestHistories starts each scenario with an acknowledged PUT of location A.
func TestHistories(t *testing.T) {
	for _, test := range []struct {
		name, versions, garbage string
		addCalls                func(*scenario)
		expected                string
	}{
		{"read after overwrite", "B", "A", func(s *scenario) { s.addPut("B"); s.addGet("B") }, ""},
		{"stale read", "B", "A", func(s *scenario) { s.addPut("B"); s.addGet("A") }, "linearizability"},
		{"old value during overwrite", "B", "A", func(s *scenario) { s.addPut("B").End = 100; s.addGet("A") }, ""},
		{"absence after write", "A", "", func(s *scenario) { s.addGet("") }, "linearizability"},
		{"listing omits key", "A", "", func(s *scenario) { s.addCall(history.List, "g/", "") }, "linearizability"},
		{"listing starts after key", "A", "", func(s *scenario) {
			s.addCall(history.List, "g/", "").StartAfter = "g/1"
		}, ""},
		{"listing invents key", "A", "", func(s *scenario) {
			s.addCall(history.List, "h/", "").Listed = []history.Version{{Key: "h/1", ETag: "e"}}
		}, "linearizability"},
		{"listing repeats key", "A", "", func(s *scenario) {
			s.addCall(history.List, "g/", "").Listed = []history.Version{newVersion("A"), newVersion("A")}
		}, "valid-results"},
		{"last write lost", "A", "", func(s *scenario) { s.addPut("B") }, "durability linearizability"},
		{"overwritten write lost or leaked", "B", "", func(s *scenario) { s.addPut("B") }, "durability"},
		{"garbage within grace period", "B", "", func(s *scenario) {
			s.addPut("B")
			s.audit.Usage.GarbageRecordCount = 1
		}, ""},
		{"excess pending garbage", "A", "", func(s *scenario) {
			s.audit.Usage.GarbageRecordCount = 1
		}, "garbage-accounting"},
		{"deletion lost", "A", "", func(s *scenario) { s.addCall(history.Delete, "g/1", "") }, "linearizability"},
		{"unknown write never commits", "A", "", func(s *scenario) { s.addPut("B").Outcome = history.Unknown }, ""},
		{"unknown write commits late", "B", "A", func(s *scenario) {
			s.addPut("B").Outcome = history.Unknown
			s.addGet("A")
			s.addGet("B")
		}, ""},
		{"unapplied write commits", "B", "A", func(s *scenario) {
			s.addPut("B").Outcome = history.NotApplied
		}, "exactly-once linearizability"},
		{"condition ignored", "B", "A", func(s *scenario) { s.addPut("B").IfNoneMatch = "*" }, "linearizability"},
		{"condition fails", "A", "B", func(s *scenario) {
			rejectCall(s.addPut("B"), preconditionFailed).IfMatch = "other"
		}, ""},
		{"condition fails falsely", "A", "B", func(s *scenario) {
			rejectCall(s.addPut("B"), preconditionFailed).IfMatch = history.ComputeETag("A")
		}, "linearizability"},
		{"duplicate after overwrite", "B", "A", func(s *scenario) {
			s.addPut("B")
			s.calls[0].RequestID, s.addPut("A").RequestID = "r", "r"
		}, ""},
		{"duplicate with another result", "A", "", func(s *scenario) {
			s.calls[0].RequestID, rejectCall(s.addPut("A"), preconditionFailed).RequestID = "r", "r"
		}, "exactly-once"},
		{"referenced location freed", "A", "A", func(*scenario) {}, "garbage-accounting"},
		{"location freed twice", "B", "A A", func(s *scenario) { s.addPut("B") }, "exactly-once"},
		{"location freed early", "B", "", func(s *scenario) {
			s.audit.Deliveries["0"] = history.Delivery{Location: "A", Time: s.addGet("A").Start - 1}
			s.addPut("B")
		}, "garbage-accounting"},
		{"versions match writes", "B A", "", func(s *scenario) { s.audit.IsVersioned = true; s.addPut("B") }, ""},
		{"version discarded", "B", "A", func(s *scenario) { s.audit.IsVersioned = true; s.addPut("B") }, "durability"},
		{"version without write", "A X", "", func(s *scenario) { s.audit.IsVersioned = true }, "exactly-once"},
		{"missing bucket", "A", "", func(s *scenario) {
			rejectCall(s.addCall(history.List, "g/", ""), "NO_SUCH_BUCKET")
		}, "valid-results"},
		{"wrong counter", "A", "", func(s *scenario) { s.audit.Usage.ObjectCount++ }, "valid-results"},
		{"no acknowledged write", "", "", func(s *scenario) { s.calls[0].Outcome = history.NotApplied }, "conclusive"},
	} {
		t.Run(test.name, func(t *testing.T) {
			var s scenario
			s.setAudit(test.versions, test.garbage)
			s.addPut("A")
			test.addCalls(&s)
			require.Equal(t, test.expected, s.listViolatedGuarantees(t, DefaultTimeout))
		})
	}
}

func TestCheckerTimeoutIsAViolation(t *testing.T) {
	var s scenario
	s.setAudit("A", "")
	s.addPut("A")
	// Refuting the read requires visiting every subset of these writes.
	for i := range 60 {
		s.addPut(fmt.Sprint(i)).Outcome = history.Unknown
	}
	s.addGet("never-written")
	require.Equal(t, "conclusive", s.listViolatedGuarantees(t, 10*time.Millisecond))
}

// A listing overlaps a PUT of g/1 and a later PUT of g/2, so each key alone may be present or absent.
func TestListPageIsASnapshot(t *testing.T) {
	first, second := newVersion("A"), newVersion("B")
	first.IsLatest, second.IsLatest, second.Key = true, true, "g/2"
	for _, test := range []struct {
		listed   []history.Version
		expected string
	}{
		{nil, ""},
		{[]history.Version{first}, ""},
		{[]history.Version{first, second}, ""},
		{[]history.Version{second}, "list-snapshot"},
	} {
		s := scenario{audit: history.Bucket{AuditTime: time.Second, Versions: []history.Version{first, second}}}
		listing := s.addCall(history.List, "g/", "")
		listing.End, listing.Listed = 100, test.listed
		s.addPut("A")
		s.addCall(history.Put, second.Key, "B")
		require.Equal(t, test.expected, s.listViolatedGuarantees(t, DefaultTimeout))
	}
}
