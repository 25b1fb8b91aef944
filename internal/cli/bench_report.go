package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/vokara/cellindex/internal/testing/bench"
)

func newBenchReportCommand(env *environment) *cobra.Command {
	var windowSeconds int
	command := &cobra.Command{
		Use:     "report FILE...",
		Short:   "Merge and print the result files of one run's generators",
		Example: "  cellindex bench report results/*.json --window-seconds 10",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			var merged *bench.Result
			for _, path := range paths {
				result, err := readBenchResult(path)
				if merged == nil {
					merged = result
				} else if err == nil {
					err = merged.Merge(result)
				}
				if err != nil {
					return fmt.Errorf("merge %s: %w", path, err)
				}
			}
			return reportSummary(env, merged.Summarize(windowSeconds))
		},
	}
	command.Flags().IntVar(&windowSeconds, "window-seconds", 0, "Also print the timeline in windows of this length")
	return command
}

func readBenchResult(path string) (*bench.Result, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var result bench.Result
	if err := json.Unmarshal(content, &result); err != nil {
		return nil, err
	}
	if len(result.Timeline) == 0 {
		return nil, errors.New("file has no timeline, expected the output of --result-file")
	}
	return &result, nil
}

// reportSummary prints summary, and returns an error unless the run was clean.
func reportSummary(env *environment, summary bench.Summary) error {
	if err := printResult(env, summary, func(output io.Writer) error { return printBenchSummary(output, summary) }); err != nil {
		return err
	}
	var problems []error
	if summary.ErrorCount+summary.WrongAnswerCount > 0 {
		problems = append(problems, fmt.Errorf("run had %d failed calls and %d wrong answers", summary.ErrorCount, summary.WrongAnswerCount))
	}
	if unsentCount := summary.SendLag.ErrorCount; unsentCount > 0 {
		problems = append(problems, fmt.Errorf("run is void: the generator fell behind and did not send %d calls; lower --rate or add generators", unsentCount))
	} else if summary.IsVoid {
		problems = append(problems, fmt.Errorf("run is void: p99 send lag is %s ms, expected at most %s ms", summary.SendLag.P99, bench.MaxSendLag))
	}
	return errors.Join(problems...)
}

func printBenchSummary(output io.Writer, summary bench.Summary) error {
	tables := []table{buildBenchOverview(summary), buildLatencyTable(summary)}
	if len(summary.Windows) > 0 {
		windows := table{slices.Concat([]string{"SECOND"}, percentileHeader, []string{"WATCHED:"}, percentileHeader)}
		for _, window := range summary.Windows {
			windows.addRow(append(formatPercentiles(strconv.Itoa(window.StartSecond), window.Other), formatPercentiles("", window.Watched)...)...)
		}
		tables = append(tables, windows)
	}
	for _, rows := range tables {
		if err := rows.print(output); err != nil {
			return err
		}
		fmt.Fprintln(output)
	}
	return nil
}

func buildBenchOverview(summary bench.Summary) table {
	impairment := summary.Impairment
	overview := table{
		{"Workload", fmt.Sprintf("%s for %d s, seeds %v", summary.Workload, summary.DurationSeconds, summary.Seeds)},
		{"Rate", fmt.Sprintf("%.0f calls/s offered, %.0f achieved", summary.OfferedRate, summary.AchievedRate)},
		{"Errors", fmt.Sprintf("%d failed calls in %d cells, %d wrong answers", summary.ErrorCount, len(summary.FailedCells), summary.WrongAnswerCount)},
		{"Impaired", fmt.Sprintf("%d account-seconds, at most %.2f%% of accounts at once and %d s per account",
			impairment.AccountSeconds, 100*impairment.PeakAccountFraction, impairment.MaxSecondsPerAccount)},
	}
	if outage := summary.LongestOutage; outage.Seconds > 0 {
		overview.addRow("Write probes", fmt.Sprintf("longest wait %.3f s in %s, until %s", outage.Seconds, outage.Cell, outage.EndTime.Format("15:04:05.000")))
	}
	if usage := summary.ServerUsage; usage != nil {
		overview.addRow("Servers", fmt.Sprintf("%.1f µs of CPU per call, %s peak memory per node, %.0f disk bytes per object",
			summary.CPUMicrosecondsPerCall, humanize.IBytes(usage.PeakMemoryBytes), usage.DiskBytesPerObject))
	}
	for _, sample := range summary.ErrorSamples {
		overview.addRow("Error", sample)
	}
	return overview
}

var percentileHeader = []string{"CALLS", "ERRORS", "P50 MS", "P99 MS", "P99.9 MS", "MAX MS"}

func buildLatencyTable(summary bench.Summary) table {
	latencies := table{slices.Concat([]string{"OPERATION"}, percentileHeader, []string{"WORST CELL"}, percentileHeader)}
	for _, row := range append(summary.Operations, summary.Total) {
		latencies.addRow(append(formatPercentiles(row.Operation, row.Region), formatPercentiles(row.WorstCellID.String(), row.WorstCell)...)...)
	}
	latencies.addRow(formatPercentiles("send lag", summary.SendLag)...)
	latencies.addRow(formatPercentiles("echo before", summary.EchoBefore)...)
	latencies.addRow(formatPercentiles("echo after", summary.EchoAfter)...)
	return latencies
}

func formatPercentiles(label string, p bench.Percentiles) []string {
	return []string{label, fmt.Sprint(p.CallCount), fmt.Sprint(p.ErrorCount), p.P50.String(), p.P99.String(), p.P999.String(), p.Max.String()}
}
