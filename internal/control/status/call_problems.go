package status

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// Failures are a problem from minFailedFraction of a cell's calls. Fewer than
	// minSignificantRate calls per second show neither a failing nor a slow cell.
	minFailedFraction  = 0.01
	minSignificantRate = 1
	// maxMedianSeconds applies to GetObject and PutObject, whose work does not depend on the request.
	maxMedianSeconds = 0.1

	// A bucket can explain a slow cell from minDominantFraction of its calls or of its read time.
	// Below minDominantRate calls per second and minDominantReadCores, it slows no cell down.
	minDominantFraction  = 0.25
	minDominantRate      = 50
	minDominantReadCores = 0.1
)

// findCallProblems reports what the clients of serving cells experience.
func findCallProblems(
	cells []*CellView, resultsByCell map[routing.CellID]*clientResults,
) (problems []*cellindexv1.Problem) {
	overloadsByAccount := map[string][]string{}
	for _, cell := range cells {
		if !cell.Status.Serving || cell.Status.RefusesWrites || len(cell.Status.Calls) == 0 {
			continue
		}
		reason, failures := describeFailures(cell.Status, resultsByCell[cell.ID])
		account := cell.Status.OverloadingAccount
		switch slowCalls := describeSlowCalls(cell); {
		case reason == cellindexv1.Error_OVERLOADED.String() && account != "":
			overloadsByAccount[account] = append(overloadsByAccount[account], cell.Status.Id+", where "+failures)
		case failures != "":
			problems = append(problems, newProblem(degraded, codeCallsFailing, cell.Status.Id, failures))
		case slowCalls != "":
			problems = append(problems, newProblem(degraded, "calls_slow", cell.Status.Id, slowCalls))
		}
	}
	for _, account := range slices.Sorted(maps.Keys(overloadsByAccount)) {
		message := "overloads " + strings.Join(overloadsByAccount[account], ", and ")
		problems = append(problems, newProblem(degraded, CodeAccountOverloading, account, message))
	}
	return problems
}

// describeFailures ignores the calls that an operator's limit refuses on purpose.
func describeFailures(cell *cellindexv1.CellStatus, results *clientResults) (mainReason, description string) {
	unintended := callCounts{failureCounts: maps.Clone(results.all.failureCounts)}
	delete(unintended.failureCounts, cellindexv1.Error_RATE_LIMITED.String())
	failures := unintended.newSummary(AllMethods)
	callRate, failureRate := FindCalls(cell.Calls, AllMethods).CallsPerSecond, failures.FailedCallsPerSecond
	if failureRate < max(minSignificantRate, minFailedFraction*callRate) {
		return "", ""
	}
	mainReason = failures.MainFailureReason
	return mainReason, fmt.Sprintf(
		"%.0f%% of %.0f calls/s fail with %s",
		100*failureRate/callRate,
		callRate,
		mainReason,
	)
}

func describeSlowCalls(cell *CellView) string {
	for _, method := range []string{"GetObject", "PutObject"} {
		calls := FindCalls(cell.Status.Calls, method)
		if calls.GetCallsPerSecond() < minSignificantRate || calls.P50Seconds < maxMedianSeconds {
			continue
		}
		return fmt.Sprintf("the median %s takes %s", method, FormatLatency(calls.P50Seconds)) +
			describeDominantBucket(cell.Leader.GetCell().GetLoad())
	}
	return ""
}

// describeDominantBucket names a bucket only for a resource of which it takes a large part. The
// figures of buckets are sampled, and can therefore exceed the cell's.
func describeDominantBucket(load *peerpb.CellLoad) string {
	cellRate := load.GetReadsPerSecond() + load.GetWritesPerSecond()
	for _, bucket := range load.GetBusiestBuckets() {
		name := bucket.Bucket.GetAccount() + "/" + bucket.Bucket.GetName()
		switch rate := min(bucket.ReadsPerSecond+bucket.WritesPerSecond, cellRate); {
		case bucket.ReadCores >= max(minDominantReadCores, minDominantFraction*load.ReadCores):
			return fmt.Sprintf("; the reads of %s take %.1f cores", name, bucket.ReadCores)
		case rate >= max(minDominantRate, minDominantFraction*cellRate):
			return fmt.Sprintf("; %s has %.0f of its %.0f calls/s", name, rate, cellRate)
		}
	}
	return ""
}
