package status

import (
	"maps"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/latency"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

// AllMethods is the method of the summary that covers every call.
const AllMethods = "all"

// callCounts describes a set of calls. The zero value is empty.
type callCounts struct {
	latencies latency.Counts
	// failureCounts is keyed by the name of the reason.
	failureCounts map[string]uint64
}

func (c *callCounts) addResult(result callpb.Result, count uint64) {
	if result.Failure() == cellindexv1.Error_REASON_UNSPECIFIED {
		c.latencies[result.Latency()] += count
		return
	}
	if c.failureCounts == nil {
		c.failureCounts = map[string]uint64{}
	}
	c.failureCounts[result.Failure().String()] += count
}

func (c *callCounts) newSummary(method string) *cellindexv1.CallSummary {
	var failedCount uint64
	for _, count := range c.failureCounts {
		failedCount += count
	}
	seconds := peerpb.ClientResultWindow.Seconds()
	return &cellindexv1.CallSummary{
		Method:               method,
		CallsPerSecond:       float64(c.latencies.CountBelow(latency.BucketCount)+failedCount) / seconds,
		FailedCallsPerSecond: float64(failedCount) / seconds,
		MainFailureReason:    findMostFrequent(c.failureCounts),
		P50Seconds:           c.latencies.EstimateQuantile(0.5).Seconds(),
		P99Seconds:           c.latencies.EstimateQuantile(0.99).Seconds(),
	}
}

// clientResults sums what clients have recently reported about one or more cells.
type clientResults struct {
	all            callCounts
	byMethod       map[callpb.Method]*callCounts
	overloadCounts map[string]uint64
}

func newClientResults() *clientResults {
	return &clientResults{byMethod: map[callpb.Method]*callCounts{}, overloadCounts: map[string]uint64{}}
}

func (r *clientResults) addReport(report *peerpb.ClientResults) {
	for encoded, count := range report.GetCounts() {
		result := callpb.Result(encoded)
		if !result.IsKnown() {
			continue
		}
		counts := r.byMethod[result.Method()]
		if counts == nil {
			counts = &callCounts{}
			r.byMethod[result.Method()] = counts
		}
		counts.addResult(result, count)
		r.all.addResult(result, count)
	}
	for account, count := range report.GetOverloadCounts() {
		r.overloadCounts[account] += count
	}
}

// sumClientResults includes former leaders, which hold the reports from before an election.
func sumClientResults(reports Reports) (region *clientResults, byCell map[routing.CellID]*clientResults) {
	region, byCell = newClientResults(), map[routing.CellID]*clientResults{}
	for _, node := range reports {
		for id, report := range node.Calls.GetClientResults() {
			if byCell[routing.CellID(id)] == nil {
				byCell[routing.CellID(id)] = newClientResults()
			}
			byCell[routing.CellID(id)].addReport(report)
			region.addReport(report)
		}
	}
	return region, byCell
}

// summarizeByMethod returns nothing without calls. Otherwise AllMethods is first.
func (r *clientResults) summarizeByMethod() (summaries []*cellindexv1.CallSummary) {
	if len(r.byMethod) > 0 {
		summaries = append(summaries, r.all.newSummary(AllMethods))
	}
	for _, method := range slices.Sorted(maps.Keys(r.byMethod)) {
		summaries = append(summaries, r.byMethod[method].newSummary(method.String()))
	}
	return summaries
}

// findMostFrequent returns "" if counts is empty.
func findMostFrequent(counts map[string]uint64) (found string) {
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		if counts[key] > counts[found] {
			found = key
		}
	}
	return found
}

// FindCalls returns the summary of method, or nil if no such call was reported.
func FindCalls(summaries []*cellindexv1.CallSummary, method string) *cellindexv1.CallSummary {
	for _, summary := range summaries {
		if summary.Method == method {
			return summary
		}
	}
	return nil
}
