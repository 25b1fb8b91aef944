package scenario

import (
	"math"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

// baselineWindowCount windows without any action give the p99 with which an action's is compared.
const baselineWindowCount = 3

// observation is what a measure is computed from.
type observation struct {
	*Record
	// events are those of the checked action, and there is at least one.
	events []Event
	// start and end span the events, less Check.From.
	start, end time.Time
	// summary is zero unless the step is a load.
	summary *bench.Summary
}

// measure returns NaN if the observation lacks its data.
type measure func(*observation) float64

// docs/contributing/layouts.md defines the measures. Those of actionMeasures need no load.
var (
	actionMeasures = map[string]measure{
		"seconds":    (*observation).measureSeconds,
		"move_count": (*observation).countMoves,
	}
	loadMeasures = map[string]measure{
		"calls_per_second":   func(o *observation) float64 { return o.summary.AchievedRate },
		"failed_calls":       (*observation).countFailedCalls,
		"other_failed_calls": (*observation).countOtherFailedCalls,
		"wrong_answers":      func(o *observation) float64 { return float64(o.summary.WrongAnswerCount) },
		"history_violations": func(o *observation) float64 { return float64(o.Load.ViolationCount) },
		"proxied_calls":      func(o *observation) float64 { return float64(o.summary.Routes.ProxiedCount) },
		"send_lag_ms":        (*observation).measureSendLag,

		"get_p99_ms":             measureOperation(workload.Get, getRegionP99),
		"put_p99_ms":             measureOperation(workload.Put, getRegionP99),
		"get_p99_floor_ratio":    measureOperation(workload.Get, getFloorRatio),
		"put_p99_floor_ratio":    measureOperation(workload.Put, getFloorRatio),
		"list_p99_ms":            measureOperation(workload.List, getRegionP99),
		"p99_floor_ratio":        (*observation).compareWithFloor,
		"watched_get_p99_ratio":  compareDatasets(workload.Get),
		"watched_put_p99_ratio":  compareDatasets(workload.Put),
		"watched_list_p99_ratio": compareDatasets(workload.List),
		"p99_ms":                 measurePercentile(allCalls, 99),
		"watched_p99_ms":         measurePercentile(watchedCalls, 99),
		"watched_max_ms":         measurePercentile(watchedCalls, 100),
		"watched_p99_ratio":      (*observation).compareWatchedCalls,
		"neighbor_p99_ratio":     (*observation).compareNeighbors,
		"other_p99_ratio":        (*observation).compareWithBaseline,
		"p99_drift_ratio":        (*observation).measureDrift,

		"recovery_seconds":   (*observation).measureRecovery,
		"failing_seconds":    (*observation).measureFailingPeriod,
		"lost_write_seconds": (*observation).measureLostWrites,

		"impaired_account_seconds": func(o *observation) float64 {
			return float64(o.summary.Impairment.AccountSeconds)
		},
		"cpu_us_per_call": measureUsage(func(s *bench.Summary) float64 { return s.CPUMicrosecondsPerCall }),
		"peak_memory_mib": measureUsage(func(s *bench.Summary) float64 {
			return float64(s.ServerUsage.PeakMemoryBytes) / (1 << 20)
		}),
		"disk_bytes_per_object": measureUsage(func(s *bench.Summary) float64 {
			return s.ServerUsage.DiskBytesPerObject
		}),
	}
)

// findPeriod returns the first start and the last end of events, which must not be empty.
func findPeriod(events []Event) (start, end time.Time) {
	return slices.MinFunc(events, func(a, b Event) int { return a.Start.Compare(b.Start) }).Start,
		slices.MaxFunc(events, func(a, b Event) int { return a.End.Compare(b.End) }).End
}

func (o *observation) measureSeconds() float64 {
	if slices.ContainsFunc(o.events, func(event Event) bool { return event.IsTimeout }) {
		return math.Inf(1)
	}
	return o.end.Sub(o.start).Seconds()
}

func (o *observation) countMoves() float64 {
	var listed cellindexv1.ListMovesResponse
	if commandOutputFormat.Unmarshal([]byte(o.events[0].Output), &listed) != nil {
		return math.NaN()
	}
	return float64(len(listed.Moves))
}

func (o *observation) measureLostWrites() float64 {
	var restore cellindexv1.CellRecoveryPlan
	err := commandOutputFormat.Unmarshal([]byte(o.events[0].Output), &restore)
	wipes := o.listEvents(slices.IndexFunc(o.Step.listActions(), func(a Action) bool { return a.Kind == kindWipe }))
	if err != nil || restore.BackupTime == nil || len(wipes) == 0 {
		return math.NaN()
	}
	wipeTime, _ := findPeriod(wipes)
	return max(0, wipeTime.Sub(restore.BackupTime.AsTime()).Seconds())
}

// callGroup selects calls of a second.
type callGroup int

const (
	allCalls callGroup = iota
	watchedCalls
	otherCalls
)

func mergeCalls(seconds []bench.Second, group callGroup) (merged bench.Latencies) {
	for _, second := range seconds {
		if group != otherCalls {
			merged.Merge(second.Watched)
		}
		if group != watchedCalls {
			merged.Merge(second.Other)
		}
	}
	return merged
}

func getPercentile(latencies bench.Latencies, percent float64) float64 {
	if latencies.CallCount() == 0 {
		return math.NaN()
	}
	return float64(latencies.Percentile(percent))
}

// divideP99 has no value for an infinite baseline, with which any p99 would pass.
func divideP99(p99, baseline float64) float64 {
	if math.IsInf(baseline, 1) {
		return math.NaN()
	}
	return p99 / baseline
}

// findSecondRange returns the indexes [first, end) of the timeline's seconds that overlap a period.
func (o *observation) findSecondRange(startTime, endTime time.Time) (first, end int) {
	result := o.Load.Result
	end = min(max(0, int(math.Ceil(endTime.Sub(result.StartTime).Seconds()))), len(result.Timeline))
	return min(max(0, int(startTime.Sub(result.StartTime).Round(time.Millisecond).Seconds())), end), end
}

func (o *observation) listSeconds() []bench.Second {
	first, end := o.findSecondRange(o.start, o.end)
	return o.Load.Result.Timeline[first:end]
}

func (o *observation) countFailedCalls() float64 {
	return float64(o.summary.ErrorCount + o.summary.WarmupErrorCount + int64(o.Load.FailedCallCount))
}

func (o *observation) countOtherFailedCalls() float64 {
	measuredCount := mergeCalls(o.Load.Result.Timeline, otherCalls).FailureCount
	return float64(measuredCount + o.summary.WarmupErrorCount + int64(o.Load.OtherFailedCallCount))
}

func (o *observation) measureSendLag() float64 {
	if o.summary.SendLag.ErrorCount > 0 {
		return math.Inf(1)
	}
	return float64(o.summary.SendLag.P99)
}

func measurePercentile(group callGroup, percent float64) measure {
	return func(o *observation) float64 { return getPercentile(mergeCalls(o.listSeconds(), group), percent) }
}

func measureOperation(operation workload.Operation, getValue func(bench.OperationSummary) float64) measure {
	return func(o *observation) float64 {
		for _, row := range o.summary.Operations {
			if row.Operation == operation.String() {
				return getValue(row)
			}
		}
		return math.NaN()
	}
}

func getRegionP99(row bench.OperationSummary) float64 { return float64(row.Region.P99) }

func getFloorRatio(row bench.OperationSummary) float64 {
	if row.Floor == nil {
		return math.NaN()
	}
	return float64(row.Region.P99 / row.Floor.P99)
}

func measureUsage(getValue func(*bench.Summary) float64) measure {
	return func(o *observation) float64 {
		if o.summary.ServerUsage == nil {
			return math.NaN()
		}
		return getValue(o.summary)
	}
}

func (o *observation) compareWatchedCalls() float64 {
	return divideP99(measurePercentile(watchedCalls, 99)(o), measurePercentile(otherCalls, 99)(o))
}

func compareDatasets(operation workload.Operation) measure {
	return func(o *observation) float64 {
		watched, own := o.Load.Result.WatchedDataset[operation], o.Load.Result.OwnDataset[operation]
		return divideP99(getPercentile(watched, 99), getPercentile(own, 99))
	}
}

func (o *observation) compareWithFloor() float64 {
	if o.summary.Total.Floor == nil {
		return math.NaN()
	}
	return measurePercentile(allCalls, 99)(o) / float64(o.summary.Total.Floor.P99)
}

func (o *observation) compareNeighbors() float64 {
	var neighbors, distant bench.Latencies
	for cell, latencies := range o.Load.Result.Cells {
		if slices.Contains(o.Load.Neighbors, cell) {
			neighbors.Merge(latencies.MergeOperations())
		} else if !slices.Contains(o.Load.WatchedCells, cell) {
			distant.Merge(latencies.MergeOperations())
		}
	}
	return divideP99(getPercentile(neighbors, 99), getPercentile(distant, 99))
}

// listWindowP99s divides seconds into baselineWindowCount windows of equal length.
func listWindowP99s(seconds []bench.Second, group callGroup) (p99s []float64) {
	for i := range baselineWindowCount {
		window := seconds[i*len(seconds)/baselineWindowCount : (i+1)*len(seconds)/baselineWindowCount]
		p99s = append(p99s, getPercentile(mergeCalls(window, group), 99))
	}
	return p99s
}

func (o *observation) compareWithBaseline() float64 {
	var baseline []bench.Second
	for i, second := range o.Load.Result.Timeline {
		overlapsSecond := func(event Event) bool {
			first, end := o.findSecondRange(event.Start, event.End.Add(settleDuration))
			return event.ActionIndex > 0 && first <= i && i < end
		}
		if !slices.ContainsFunc(o.Events, overlapsSecond) {
			baseline = append(baseline, second)
		}
	}
	return divideP99(measurePercentile(otherCalls, 99)(o), slices.Max(listWindowP99s(baseline, otherCalls)))
}

func (o *observation) measureDrift() float64 {
	p99s := listWindowP99s(o.listSeconds(), allCalls)
	return divideP99(p99s[len(p99s)-1], p99s[0])
}

// measureRecovery rounds up to whole seconds, because the probes ignore shorter outages.
func (o *observation) measureRecovery() float64 {
	result := o.Load.Result
	if _, end := o.findSecondRange(o.start, result.Probes.LastOutage.EndTime); end == len(result.Timeline) {
		return math.Inf(1)
	}
	return max(1, math.Ceil(result.Probes.LastOutage.EndTime.Sub(o.end).Seconds()))
}

func (o *observation) measureFailingPeriod() float64 {
	result := o.Load.Result
	for i, second := range slices.Backward(result.Timeline) {
		if second.Watched.FailureCount+second.Other.FailureCount == 0 {
			continue
		}
		if i == len(result.Timeline)-1 {
			return math.Inf(1)
		}
		return max(0, float64(i+1)-o.end.Sub(result.StartTime).Seconds())
	}
	return 0
}
