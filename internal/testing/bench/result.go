package bench

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

const maxErrorSampleCount = 5

// Result is the raw record of a run, from one generator or merged from several.
// It is not safe for concurrent use.
type Result struct {
	Workload     string
	AccountCount int
	ClientCount  int
	StartTime    time.Time
	// Seeds has one element per merged generator, of GeneratorCount in the run.
	Seeds          []uint64
	GeneratorCount int

	// Cells attributes each call to the cell that owned its key when it ended.
	Cells map[routing.CellID]*OperationLatencies
	// OwnDataset and WatchedDataset divide the calls by their data set. They are empty without AddWatched.
	OwnDataset, WatchedDataset OperationLatencies
	Timeline                   []Second
	// SendLag is the time by which calls were sent after their scheduled time. Its
	// failures are the calls that were not sent, any of which makes the run void.
	SendLag Latencies
	// WarmupFailureCount counts the failed calls that were scheduled before StartTime.
	WarmupFailureCount int64
	WrongAnswerCount   int64
	// ErrorSamples holds wrong answers in preference to other errors.
	ErrorSamples []string
	CellErrors   map[routing.CellID]cellErrors

	Routes              RouteCounts
	Probes              ProbeResult
	Garbage             GarbageResult
	GeneratorCPUSeconds float64
	// One generator measures ServerUsage.
	ServerUsage *ServerUsage
}

// OperationLatencies is indexed by workload.Operation.
type OperationLatencies [workload.OperationCount]Latencies

func (l *OperationLatencies) merge(other *OperationLatencies) {
	for operation := range other {
		l[operation].Merge(other[operation])
	}
}

// MergeOperations returns the latencies of all operations together.
func (l *OperationLatencies) MergeOperations() (total Latencies) {
	for _, latencies := range l {
		total.Merge(latencies)
	}
	return total
}

// Second covers the calls that were scheduled in one second of a run.
type Second struct {
	// Watched holds the calls that RunConfig watches, and Other the rest.
	Watched, Other Latencies
	// ImpairedAccounts had a failed or slow call, and ImpairedCells a failed or slow probe.
	ImpairedAccounts accountSet
	ImpairedCells    map[routing.CellID]bool
}

func (s *Second) merge(other Second) {
	s.Watched.Merge(other.Watched)
	s.Other.Merge(other.Other)
	s.ImpairedAccounts.addSet(other.ImpairedAccounts)
	s.ImpairedCells = mergeMaps(s.ImpairedCells, other.ImpairedCells)
}

// mergeMaps copies source into destination, which it allocates if that is nil.
func mergeMaps[K comparable, V any](destination, source map[K]V) map[K]V {
	if destination == nil {
		return maps.Clone(source)
	}
	maps.Copy(destination, source)
	return destination
}

// Completion is the outcome of one call.
type Completion struct {
	Cell        routing.CellID
	IsWatched   bool
	Operation   workload.Operation
	ScheduledAt time.Time
	// SendLag and Latency count from ScheduledAt.
	SendLag, Latency time.Duration
	Err              error
}

// Record adds a call to r. Of the warm-up, it keeps only the failures.
func (r *Result) Record(call Completion) {
	if call.Err != nil {
		r.recordCellError(call)
	}
	second := r.findSecond(call.ScheduledAt)
	if second == nil {
		if call.Err != nil && call.ScheduledAt.Before(r.StartTime) {
			r.WarmupFailureCount++
		}
		return
	}
	if isUnsent(call.Err) {
		r.SendLag.FailureCount++
	} else {
		r.SendLag.Record(call.SendLag, nil)
	}
	r.ensureCell(call.Cell)[call.Operation].Record(call.Latency, call.Err)
	if call.IsWatched {
		second.Watched.Record(call.Latency, call.Err)
	} else {
		second.Other.Record(call.Latency, call.Err)
	}
}

// findSecond returns nil if instant is outside the timeline.
func (r *Result) findSecond(instant time.Time) *Second {
	offset := instant.Sub(r.StartTime)
	if index := int(offset / time.Second); offset >= 0 && index < len(r.Timeline) {
		return &r.Timeline[index]
	}
	return nil
}

func (r *Result) ensureCell(cell routing.CellID) *OperationLatencies {
	if r.Cells == nil {
		r.Cells = map[routing.CellID]*OperationLatencies{}
	}
	if r.Cells[cell] == nil {
		r.Cells[cell] = &OperationLatencies{}
	}
	return r.Cells[cell]
}

// Merge adds the result of another generator of the same run to r.
func (r *Result) Merge(other *Result) error {
	if other.Workload != r.Workload || other.AccountCount != r.AccountCount || len(other.Timeline) != len(r.Timeline) ||
		other.StartTime.Sub(r.StartTime).Abs() > time.Second {
		return fmt.Errorf("result covers %s, expected %s", other.describeRun(), r.describeRun())
	}
	if slices.ContainsFunc(other.Seeds, func(seed uint64) bool { return slices.Contains(r.Seeds, seed) }) {
		return fmt.Errorf("result with seeds %v is already merged", other.Seeds)
	}
	r.Seeds = append(r.Seeds, other.Seeds...)
	slices.Sort(r.Seeds)
	r.ClientCount += other.ClientCount
	for i, second := range other.Timeline {
		r.Timeline[i].merge(second)
	}
	r.mergeTotals(other)
	r.OwnDataset.merge(&other.OwnDataset)
	r.WatchedDataset.merge(&other.WatchedDataset)
	r.Routes.merge(other.Routes)
	r.Probes.merge(other.Probes)
	r.Garbage.merge(other.Garbage)
	r.GeneratorCPUSeconds += other.GeneratorCPUSeconds
	if other.ServerUsage != nil {
		r.ServerUsage = other.ServerUsage
	}
	return nil
}

// AddWatched adds the calls of a simultaneous run on another data set, as watched ones.
func (r *Result) AddWatched(other *Result) {
	for i, second := range other.Timeline {
		r.Timeline[i].Watched.Merge(second.Other)
	}
	for _, latencies := range r.Cells {
		r.OwnDataset.merge(latencies)
	}
	for _, latencies := range other.Cells {
		r.WatchedDataset.merge(latencies)
	}
	r.mergeTotals(other)
}

func (r *Result) mergeTotals(other *Result) {
	for cell, latencies := range other.Cells {
		r.ensureCell(cell).merge(latencies)
	}
	for _, kept := range other.CellErrors {
		for pattern, cellError := range kept {
			r.addCellError(pattern, cellError)
		}
	}
	r.SendLag.Merge(other.SendLag)
	r.WarmupFailureCount += other.WarmupFailureCount
	r.addErrors(other.WrongAnswerCount, other.ErrorSamples...)
}

func (r *Result) addErrors(wrongAnswerCount int64, samples ...string) {
	r.WrongAnswerCount += wrongAnswerCount
	if wrongAnswerCount > 0 {
		samples = slices.Concat(samples, r.ErrorSamples)
	} else {
		samples = slices.Concat(r.ErrorSamples, samples)
	}
	r.ErrorSamples = samples[:min(len(samples), maxErrorSampleCount)]
}

func (r *Result) describeRun() string {
	return fmt.Sprintf("workload %q with %d accounts for %d s from %s",
		r.Workload, r.AccountCount, len(r.Timeline), r.StartTime.Format(time.RFC3339))
}
