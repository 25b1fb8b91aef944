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

// clientResults sums what clients have recently reported about one or more cells.
type clientResults struct {
	counts         map[callpb.Result]uint64
	overloadCounts map[string]uint64
}

func newClientResults() *clientResults {
	return &clientResults{map[callpb.Result]uint64{}, map[string]uint64{}}
}

func (r *clientResults) addReport(report *peerpb.ClientResults) {
	for result, count := range report.GetCounts() {
		if callpb.Result(result).IsKnown() {
			r.counts[callpb.Result(result)] += count
		}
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
	if len(r.counts) == 0 {
		return nil
	}
	methods := map[callpb.Method]bool{}
	for result := range r.counts {
		methods[result.Method()] = true
	}
	summaries = append(summaries, r.summarizeMethod(AllMethods))
	for _, method := range slices.Sorted(maps.Keys(methods)) {
		summaries = append(summaries, r.summarizeMethod(method.String()))
	}
	return summaries
}

func (r *clientResults) summarizeMethod(method string) *cellindexv1.CallSummary {
	var latencies latency.Counts
	var failedCount uint64
	failureCounts := map[string]uint64{}
	for result, count := range r.counts {
		switch {
		case method != AllMethods && result.Method().String() != method:
		case result.Failure() == cellindexv1.Error_REASON_UNSPECIFIED:
			latencies[result.Latency()] += count
		default:
			failureCounts[result.Failure().String()] += count
			failedCount += count
		}
	}
	return &cellindexv1.CallSummary{
		Method:               method,
		CallsPerSecond:       toRate(latencies.CountBelow(latency.BucketCount) + failedCount),
		FailedCallsPerSecond: toRate(failedCount),
		MainFailureReason:    findMostFrequent(failureCounts),
		P50Seconds:           latencies.EstimateQuantile(0.5).Seconds(),
		P99Seconds:           latencies.EstimateQuantile(0.99).Seconds(),
	}
}

func toRate(count uint64) float64 { return float64(count) / peerpb.ClientResultWindow.Seconds() }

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
