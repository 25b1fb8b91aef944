package bench

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

// MaxSendLag is the p99 send lag above which a generator has fallen behind and
// its run is void. Latencies include the lag either way.
const MaxSendLag Milliseconds = 20

// Summary is the report of a run.
type Summary struct {
	Workload string `json:"workload"`
	// Seeds has one element per merged generator, of GeneratorCount in the run.
	Seeds            []uint64 `json:"seeds"`
	GeneratorCount   int      `json:"generator_count"`
	ClientCount      int      `json:"client_count"`
	DurationSeconds  int      `json:"duration_seconds"`
	OfferedRate      float64  `json:"offered_rate"`
	AchievedRate     float64  `json:"achieved_rate"`
	ErrorCount       int64    `json:"error_count"`
	WarmupErrorCount int64    `json:"warmup_error_count"`
	WrongAnswerCount int64    `json:"wrong_answer_count"`
	ErrorSamples     []string `json:"error_samples,omitempty"`
	// FailedCells are the cells in which at least one call failed.
	FailedCells []routing.CellID `json:"failed_cells,omitempty"`
	CellErrors  []CellError      `json:"cell_errors,omitempty"`
	IsVoid      bool             `json:"void"`

	// Operations has one element per operation that ran.
	Operations []OperationSummary `json:"operations"`
	Total      OperationSummary   `json:"total"`
	SendLag    Percentiles        `json:"send_lag"`

	Impairment           Impairment    `json:"impairment"`
	LongestOutage        Outage        `json:"longest_outage"`
	LastOutage           Outage        `json:"last_outage,omitzero"`
	ProbeIntervalSeconds float64       `json:"probe_interval_seconds"`
	Routes               RouteCounts   `json:"routes"`
	Garbage              GarbageResult `json:"garbage,omitzero"`

	ServerUsage                     *ServerUsage `json:"server_usage,omitempty"`
	CPUMicrosecondsPerCall          float64      `json:"cpu_microseconds_per_call,omitempty"`
	GeneratorCPUMicrosecondsPerCall float64      `json:"generator_cpu_microseconds_per_call"`

	Windows []WindowSummary `json:"windows,omitempty"`
}

// Percentiles summarizes Latencies.
type Percentiles struct {
	CallCount  int64        `json:"call_count"`
	ErrorCount int64        `json:"error_count"`
	P50        Milliseconds `json:"p50_ms"`
	P99        Milliseconds `json:"p99_ms"`
	P999       Milliseconds `json:"p999_ms"`
	Max        Milliseconds `json:"max_ms"`
}

// OperationSummary compares the region with its cell that has the highest p99.
type OperationSummary struct {
	Operation   string         `json:"operation"`
	Region      Percentiles    `json:"region"`
	WorstCellID routing.CellID `json:"worst_cell_id"`
	WorstCell   Percentiles    `json:"worst_cell"`
	// Floor is set by Summary.AddFloor.
	Floor *Percentiles `json:"floor,omitempty"`
}

// WindowSummary covers consecutive seconds of a run.
type WindowSummary struct {
	StartSecond int         `json:"start_second"`
	Watched     Percentiles `json:"watched_cells"`
	Other       Percentiles `json:"other_cells"`
}

func (l Latencies) summarize() Percentiles {
	return Percentiles{
		CallCount:  l.CallCount(),
		ErrorCount: l.FailureCount,
		P50:        l.Percentile(50),
		P99:        l.Percentile(99),
		P999:       l.Percentile(99.9),
		Max:        l.Percentile(100),
	}
}

// Summarize reports r, and its timeline in windows of windowSeconds if that is positive.
func (r *Result) Summarize(windowSeconds int) Summary {
	summary := Summary{
		Workload:             r.Workload,
		Seeds:                r.Seeds,
		DurationSeconds:      len(r.Timeline),
		ClientCount:          r.ClientCount,
		GeneratorCount:       max(r.GeneratorCount, len(r.Seeds)),
		WarmupErrorCount:     r.WarmupFailureCount,
		WrongAnswerCount:     r.WrongAnswerCount,
		ErrorSamples:         r.ErrorSamples,
		CellErrors:           r.listCellErrors(),
		IsVoid:               r.SendLag.Percentile(99) > MaxSendLag || r.SendLag.FailureCount > 0,
		Total:                r.summarizeCells("ALL", (*OperationLatencies).MergeOperations),
		SendLag:              r.SendLag.summarize(),
		Impairment:           r.summarizeImpairment(),
		LongestOutage:        r.Probes.LongestOutage,
		LastOutage:           r.Probes.LastOutage,
		ProbeIntervalSeconds: r.Probes.Interval.Seconds(),
		Routes:               r.Routes,
		Garbage:              r.Garbage,
		ServerUsage:          r.ServerUsage,
	}
	for operation := range workload.OperationCount {
		selectOperation := func(cell *OperationLatencies) Latencies { return cell[operation] }
		if row := r.summarizeCells(operation.String(), selectOperation); row.Region.CallCount > 0 {
			summary.Operations = append(summary.Operations, row)
		}
	}
	for _, cell := range slices.Sorted(maps.Keys(r.Cells)) {
		if r.Cells[cell].MergeOperations().FailureCount > 0 {
			summary.FailedCells = append(summary.FailedCells, cell)
		}
	}
	total := summary.Total.Region
	successCount := float64(total.CallCount - total.ErrorCount)
	summary.ErrorCount = total.ErrorCount
	summary.OfferedRate = float64(total.CallCount) / float64(len(r.Timeline))
	summary.AchievedRate = successCount / float64(len(r.Timeline))
	summary.GeneratorCPUMicrosecondsPerCall = r.GeneratorCPUSeconds * 1e6 / float64(max(total.CallCount, 1))
	if r.ServerUsage != nil && successCount > 0 {
		// The servers also worked for the generators that r lacks.
		mergedFraction := float64(len(r.Seeds)) / float64(summary.GeneratorCount)
		summary.CPUMicrosecondsPerCall = mergedFraction * r.ServerUsage.CPUSeconds * 1e6 / successCount
	}
	if windowSeconds > 0 {
		summary.Windows = r.summarizeWindows(windowSeconds)
	}
	return summary
}

// FindPercentiles returns the region's percentiles of operation, which are zero if it did not run.
func (s *Summary) FindPercentiles(operation workload.Operation) Percentiles {
	for _, row := range s.Operations {
		if row.Operation == operation.String() {
			return row.Region
		}
	}
	return Percentiles{}
}

// AddFloor sets the floor of each operation and of the total from a run of the null service, unless it
// has one with a lower p99. The null service's PUT is the floor of DELETE too.
func (s *Summary) AddFloor(floor Summary) {
	floors := map[string]*Percentiles{}
	for _, row := range append([]OperationSummary{floor.Total}, floor.Operations...) {
		if !math.IsInf(float64(row.Region.P99), 0) {
			floors[row.Operation] = &row.Region
		}
	}
	floors[workload.Delete.String()] = floors[workload.Put.String()]
	for i, row := range s.Operations {
		s.Operations[i].lowerFloor(floors[row.Operation])
	}
	s.Total.lowerFloor(floors[s.Total.Operation])
}

func (s *OperationSummary) lowerFloor(added *Percentiles) {
	if added != nil && (s.Floor == nil || added.P99 < s.Floor.P99) {
		s.Floor = added
	}
}

func (r *Result) summarizeCells(name string, selectLatencies func(*OperationLatencies) Latencies) OperationSummary {
	summary := OperationSummary{Operation: name}
	var region Latencies
	for _, cell := range slices.Sorted(maps.Keys(r.Cells)) {
		latencies := selectLatencies(r.Cells[cell])
		region.Merge(latencies)
		if percentiles := latencies.summarize(); percentiles.P99 >= summary.WorstCell.P99 {
			summary.WorstCellID, summary.WorstCell = cell, percentiles
		}
	}
	summary.Region = region.summarize()
	return summary
}

func (r *Result) summarizeWindows(windowSeconds int) (windows []WindowSummary) {
	length := time.Duration(min(windowSeconds, len(r.Timeline))) * time.Second
	for start := time.Duration(0); int(start.Seconds()) < len(r.Timeline); start += length {
		windows = append(windows, r.SummarizeInterval(start, start+length))
	}
	return windows
}

// SummarizeInterval reports the seconds of r that overlap [start, end), which are offsets from StartTime.
func (r *Result) SummarizeInterval(start, end time.Duration) WindowSummary {
	var watched, other Latencies
	startSecond := int(start.Seconds())
	for i := startSecond; i < len(r.Timeline) && float64(i) < end.Seconds(); i++ {
		watched.Merge(r.Timeline[i].Watched)
		other.Merge(r.Timeline[i].Other)
	}
	return WindowSummary{startSecond, watched.summarize(), other.summarize()}
}

// CheckCalls returns an error if a call failed or had a wrong answer, also during the warm-up.
func (s *Summary) CheckCalls() error {
	failedCount := s.ErrorCount + s.WarmupErrorCount
	if failedCount+s.WrongAnswerCount == 0 {
		return nil
	}
	return fmt.Errorf("run had %d failed calls and %d wrong answers", failedCount, s.WrongAnswerCount)
}

// CheckSendLag returns an error if the run is void.
func (s *Summary) CheckSendLag() error {
	switch {
	case s.SendLag.ErrorCount > 0:
		return fmt.Errorf("run is void: the generator fell behind and did not send %d calls; "+
			"lower --rate or add generators", s.SendLag.ErrorCount)
	case s.IsVoid:
		return fmt.Errorf("run is void: p99 send lag is %s ms, expected at most %s ms", s.SendLag.P99, MaxSendLag)
	}
	return nil
}
