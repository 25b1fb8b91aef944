package bench

import (
	"maps"
	"math/bits"
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

// MaxSendLag is the p99 send lag above which a generator has fallen behind and
// its run is void. Latencies include the lag either way.
const MaxSendLag Milliseconds = 20

// Summary is the report of a run.
type Summary struct {
	Workload         string   `json:"workload"`
	Seeds            []uint64 `json:"seeds"`
	DurationSeconds  int      `json:"duration_seconds"`
	OfferedRate      float64  `json:"offered_rate"`
	AchievedRate     float64  `json:"achieved_rate"`
	ErrorCount       int64    `json:"error_count"`
	WrongAnswerCount int64    `json:"wrong_answer_count"`
	ErrorSamples     []string `json:"error_samples,omitempty"`
	// FailedCells are the cells in which at least one call failed.
	FailedCells []routing.CellID `json:"failed_cells,omitempty"`
	IsVoid      bool             `json:"void"`

	// Operations has one element per operation that ran.
	Operations []OperationSummary `json:"operations"`
	Total      OperationSummary   `json:"total"`
	SendLag    Percentiles        `json:"send_lag"`
	EchoBefore Percentiles        `json:"echo_before"`
	EchoAfter  Percentiles        `json:"echo_after"`

	Impairment    Impairment `json:"impairment"`
	LongestOutage Outage     `json:"longest_outage"`

	ServerUsage            *ServerUsage `json:"server_usage,omitempty"`
	CPUMicrosecondsPerCall float64      `json:"cpu_microseconds_per_call,omitempty"`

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
}

// Impairment counts the seconds in which an account had a failed or slow call or probe.
type Impairment struct {
	AccountSeconds       int     `json:"account_seconds"`
	PeakAccountFraction  float64 `json:"peak_account_fraction"`
	MaxSecondsPerAccount int     `json:"max_seconds_per_account"`
	AffectedAccountCount int     `json:"affected_account_count"`
}

// WindowSummary covers consecutive seconds of a run.
type WindowSummary struct {
	StartSecond int         `json:"start_second"`
	Watched     Percentiles `json:"watched_cells"`
	Other       Percentiles `json:"other_cells"`
}

func (l Latencies) summarize() Percentiles {
	return Percentiles{l.CallCount(), l.FailureCount, l.Percentile(50), l.Percentile(99), l.Percentile(99.9), l.Percentile(100)}
}

// Summarize reports r, and its timeline in windows of windowSeconds if that is positive.
func (r *Result) Summarize(windowSeconds int) Summary {
	summary := Summary{
		Workload:         r.Workload,
		Seeds:            r.Seeds,
		DurationSeconds:  len(r.Timeline),
		WrongAnswerCount: r.WrongAnswerCount,
		ErrorSamples:     r.ErrorSamples,
		IsVoid:           r.SendLag.Percentile(99) > MaxSendLag || r.SendLag.FailureCount > 0,
		Total:            r.summarizeCells("ALL", (*OperationLatencies).total),
		SendLag:          r.SendLag.summarize(),
		EchoBefore:       r.EchoBefore.summarize(),
		EchoAfter:        r.EchoAfter.summarize(),
		Impairment:       r.summarizeImpairment(),
		LongestOutage:    r.LongestOutage,
		ServerUsage:      r.ServerUsage,
	}
	for operation := range workload.OperationCount {
		selectOperation := func(cell *OperationLatencies) Latencies { return cell[operation] }
		if row := r.summarizeCells(operation.String(), selectOperation); row.Region.CallCount > 0 {
			summary.Operations = append(summary.Operations, row)
		}
	}
	for _, cell := range slices.Sorted(maps.Keys(r.Cells)) {
		if r.Cells[cell].total().FailureCount > 0 {
			summary.FailedCells = append(summary.FailedCells, cell)
		}
	}
	total := summary.Total.Region
	successCount := float64(total.CallCount - total.ErrorCount)
	summary.ErrorCount = total.ErrorCount
	summary.OfferedRate = float64(total.CallCount) / float64(len(r.Timeline))
	summary.AchievedRate = successCount / float64(len(r.Timeline))
	if r.ServerUsage != nil && successCount > 0 {
		summary.CPUMicrosecondsPerCall = r.ServerUsage.CPUSeconds * 1e6 / successCount
	}
	if windowSeconds > 0 {
		summary.Windows = r.summarizeWindows(windowSeconds)
	}
	return summary
}

func (r *Result) summarizeCells(name string, selectLatencies func(*OperationLatencies) Latencies) OperationSummary {
	summary := OperationSummary{Operation: name}
	var region Latencies
	for _, cell := range slices.Sorted(maps.Keys(r.Cells)) {
		latencies := selectLatencies(r.Cells[cell])
		region.merge(latencies)
		if percentiles := latencies.summarize(); percentiles.P99 >= summary.WorstCell.P99 {
			summary.WorstCellID, summary.WorstCell = cell, percentiles
		}
	}
	summary.Region = region.summarize()
	return summary
}

func (r *Result) summarizeWindows(windowSeconds int) (windows []WindowSummary) {
	for seconds := range slices.Chunk(r.Timeline, windowSeconds) {
		var window Second
		for _, second := range seconds {
			window.merge(second)
		}
		windows = append(windows, WindowSummary{len(windows) * windowSeconds, window.Watched.summarize(), window.Other.summarize()})
	}
	return windows
}

func (r *Result) summarizeImpairment() (impairment Impairment) {
	secondsByAccount := map[int]int{}
	for _, second := range r.Timeline {
		impairedCount := 0
		for byteIndex, remaining := range second.ImpairedAccounts {
			for ; remaining != 0; remaining &= remaining - 1 {
				accountIndex := byteIndex*8 + bits.TrailingZeros8(remaining)
				secondsByAccount[accountIndex]++
				impairment.MaxSecondsPerAccount = max(impairment.MaxSecondsPerAccount, secondsByAccount[accountIndex])
				impairedCount++
			}
		}
		impairment.AccountSeconds += impairedCount
		impairment.PeakAccountFraction = max(impairment.PeakAccountFraction, float64(impairedCount)/float64(r.AccountCount))
	}
	impairment.AffectedAccountCount = len(secondsByAccount)
	return impairment
}
