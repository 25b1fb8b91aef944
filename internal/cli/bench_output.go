package cli

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/vokara/cellindex/internal/testing/bench"
)

var percentileHeader = []string{"CALLS", "ERRORS", "P50 MS", "P99 MS", "P99.9 MS", "MAX MS"}

func printBenchSummary(output io.Writer, summary bench.Summary) error {
	sections := []table{buildBenchOverview(summary), buildLatencyTable(summary)}
	for _, optional := range []table{buildFloorTable(summary), buildTimelineTable(summary.Windows)} {
		if len(optional) > 1 {
			sections = append(sections, optional)
		}
	}
	return printSections(output, sections)
}

// printShortBenchSummary prints each operation as p50/p99/p99 of the worst cell, in milliseconds.
func printShortBenchSummary(output io.Writer, summary bench.Summary) error {
	fields := []string{fmt.Sprintf("%.0f/s failed=%d warmup-failed=%d wrong=%d",
		summary.AchievedRate, summary.ErrorCount, summary.WarmupErrorCount, summary.WrongAnswerCount)}
	for _, row := range summary.Operations {
		field := fmt.Sprintf("%s=%.1f/%.1f/%.0f", row.Operation, row.Region.P50, row.Region.P99, row.WorstCell.P99)
		if row.Floor != nil {
			field += fmt.Sprintf("(%.2fx)", row.Region.P99/row.Floor.P99)
		}
		fields = append(fields, field)
	}
	fields = append(fields, fmt.Sprintf("impaired=%d lag=%.1f", summary.Impairment.AccountSeconds, summary.SendLag.P99))
	if summary.ServerUsage != nil {
		fields = append(fields, fmt.Sprintf("cpu=%.0fus", summary.CPUMicrosecondsPerCall))
	}
	if routes := summary.Routes; routes != (bench.RouteCounts{}) {
		fields = append(fields, fmt.Sprintf("follower-reads=%d hedges=%d proxied=%d",
			routes.FollowerReadCount, routes.HedgeCount, routes.ProxiedCount))
	}
	if len(summary.Seeds) < summary.GeneratorCount {
		fields = append(fields, fmt.Sprintf("generators=%d/%d", len(summary.Seeds), summary.GeneratorCount))
	}
	if summary.IsVoid {
		fields = append(fields, "VOID")
	}
	_, err := fmt.Fprintln(output, strings.Join(fields, " "))
	return err
}

func buildBenchOverview(summary bench.Summary) (overview table) {
	overview.addRow("Workload", fmt.Sprintf("%s for %d s, seed %d",
		summary.Workload, summary.DurationSeconds, summary.Seeds[0]))
	overview.addRow("Generators", fmt.Sprintf("%d of %d, with %d clients and %.1f µs of CPU per call",
		len(summary.Seeds), summary.GeneratorCount, summary.ClientCount, summary.GeneratorCPUMicrosecondsPerCall))
	overview.addRow("Rate", fmt.Sprintf("%.0f calls/s offered, %.0f achieved",
		summary.OfferedRate, summary.AchievedRate))
	overview.addRow("Errors", fmt.Sprintf(
		"%d failed calls in %d cells, %d wrong answers, %d failed calls in the warm-up",
		summary.ErrorCount, len(summary.FailedCells), summary.WrongAnswerCount, summary.WarmupErrorCount))
	if routes := summary.Routes; routes != (bench.RouteCounts{}) {
		overview.addRow("Routes", fmt.Sprintf("%d follower reads, %d hedges, %d attempts through a proxy",
			routes.FollowerReadCount, routes.HedgeCount, routes.ProxiedCount))
	}
	if summary.ProbeIntervalSeconds > 0 {
		overview = append(overview, buildProbeRows(summary)...)
	}
	if garbage := summary.Garbage; garbage.ScanCount > 0 {
		overview.addRow("Garbage", fmt.Sprintf("%d records acknowledged in %d scans, of which %d failed",
			garbage.AcknowledgedCount, garbage.ScanCount, garbage.FailedScanCount))
	}
	if usage := summary.ServerUsage; usage != nil {
		text := fmt.Sprintf("%.1f µs of CPU per call", summary.CPUMicrosecondsPerCall)
		if usage.PeakMemoryBytes > 0 {
			text += fmt.Sprintf(", %s peak memory per node, %.0f disk bytes per object",
				humanize.IBytes(usage.PeakMemoryBytes), usage.DiskBytesPerObject)
		}
		overview.addRow("Servers", text)
	}
	for _, sample := range summary.ErrorSamples {
		overview.addRow("Error", sample)
	}
	const maxCellErrorRowCount = 20 // The JSON output has all.
	for _, cellError := range summary.CellErrors[:min(len(summary.CellErrors), maxCellErrorRowCount)] {
		overview.addRow("Failed", cellError.String())
	}
	return overview
}

func buildProbeRows(summary bench.Summary) (rows table) {
	impairment := summary.Impairment
	rows.addRow("Impaired", fmt.Sprintf("%d account-seconds, at most %.2f%% of accounts at once and %d s per account",
		impairment.AccountSeconds, 100*impairment.PeakAccountFraction, impairment.MaxSecondsPerAccount))
	rows.addRow("Probes", fmt.Sprintf("one per cell every %.1f s", summary.ProbeIntervalSeconds))
	addOutage := func(label string, outage bench.Outage) {
		if outage.Seconds > 0 {
			rows.addRow(label, fmt.Sprintf("%.3f s in %s, until %s",
				outage.Seconds, outage.Cell, outage.EndTime.Format("15:04:05.000")))
		}
	}
	addOutage("Longest outage", summary.LongestOutage)
	addOutage("Last outage", summary.LastOutage)
	return rows
}

func buildLatencyTable(summary bench.Summary) table {
	rows := table{slices.Concat([]string{"OPERATION"}, percentileHeader, []string{"WORST CELL"}, percentileHeader)}
	for _, row := range append(summary.Operations, summary.Total) {
		worstCell := formatPercentiles(row.WorstCellID.String(), row.WorstCell)
		rows.addRow(append(formatPercentiles(row.Operation, row.Region), worstCell...)...)
	}
	rows.addRow(formatPercentiles("send lag", summary.SendLag)...)
	return rows
}

func buildFloorTable(summary bench.Summary) table {
	rows := table{{"OPERATION", "FLOOR P50 MS", "FLOOR P99 MS", "P50 RATIO", "P99 RATIO"}}
	for _, row := range summary.Operations {
		if floor := row.Floor; floor != nil {
			rows.addRow(row.Operation, floor.P50.String(), floor.P99.String(),
				fmt.Sprintf("%.2f", row.Region.P50/floor.P50), fmt.Sprintf("%.2f", row.Region.P99/floor.P99))
		}
	}
	return rows
}

func buildTimelineTable(windows []bench.WindowSummary) table {
	hasWatchedCells := slices.ContainsFunc(windows, func(w bench.WindowSummary) bool { return w.Watched.CallCount > 0 })
	rows := table{slices.Concat([]string{"SECOND"}, percentileHeader)}
	if hasWatchedCells {
		rows[0] = slices.Concat(rows[0], []string{"WATCHED:"}, percentileHeader)
	}
	for _, window := range windows {
		row := formatPercentiles(strconv.Itoa(window.StartSecond), window.Other)
		if hasWatchedCells {
			row = append(row, formatPercentiles("", window.Watched)...)
		}
		rows.addRow(row...)
	}
	return rows
}

func formatPercentiles(label string, p bench.Percentiles) []string {
	return []string{
		label, fmt.Sprint(p.CallCount), fmt.Sprint(p.ErrorCount),
		p.P50.String(), p.P99.String(), p.P999.String(), p.Max.String(),
	}
}
