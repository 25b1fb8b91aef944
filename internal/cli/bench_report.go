package cli

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/vokara/cellindex/internal/testing/bench"
)

type benchReportOptions struct {
	windowSeconds int
	floorPatterns []string
	isBrief       bool
}

func newBenchReportCommand(env *environment) *cobra.Command {
	var options benchReportOptions
	command := &cobra.Command{
		Use:   "report FILE...",
		Short: "Merge and print the result files of one run's generators",
		Long: `Merge and print the result files of one run's generators.

  Routes          Reads that a follower answered, hedged copies of slow reads, and
                  attempts through a proxy, including the warm-up
  Probes          Each cell gets a read and a write every 200ms, or less often so that
                  probes stay within 1% of the calls. A second without a probe takes
                  the outcome of the previous one
  Impaired        An account is impaired in a second in which one of its calls, or a
                  probe of one of its cells, fails or takes over 100ms
  Longest outage  The longest time from a write probe until its cell acknowledged one
  Last outage     The outage of at least 1s that ended last
  Servers         CPU time of all nodes per call, peak memory of any node, and one
                  replica's disk bytes per object; absent if a node has restarted
  Failed          Up to 5 distinct errors of each cell, with their counts and seconds; the
                  table has the first 20, and --output json all
  Operations      Percentiles within 1%, for the region and for the cell with the highest
                  p99. A call counts for the cell that owns its key, and a listing for a
                  watched cell if its prefix reaches one

A generator whose send lag exceeds half of --call-timeout drops its backlog. Each
dropped call counts as failed, and makes the run void.`,
		Example: "  cellindex bench report */steady.result --window-seconds 1 --floor '*/floor-before.result'",
		Args:    cobra.MinimumNArgs(1),
		RunE:    func(_ *cobra.Command, paths []string) error { return options.run(env, paths) },
	}
	flags := command.Flags()
	flags.IntVar(&options.windowSeconds, "window-seconds", 0, "Also print the timeline in windows of this length")
	flags.StringArrayVar(&options.floorPatterns, "floor", nil,
		"Compare with the null service run whose files match `PATTERN`; if repeated, with the lowest p99")
	flags.BoolVar(&options.isBrief, "brief", false, "Print the main figures on one line")
	return command
}

func (o *benchReportOptions) run(env *environment, paths []string) error {
	result, err := bench.MergeResultFiles(paths...)
	if err != nil {
		return err
	}
	summary := result.Summarize(o.windowSeconds)
	for _, pattern := range o.floorPatterns {
		floorPaths, patternErr := filepath.Glob(pattern)
		floor, err := bench.MergeResultFiles(floorPaths...)
		if err != nil {
			return fmt.Errorf("read --floor %q: %w", pattern, errors.Join(patternErr, err))
		}
		summary.AddFloor(floor.Summarize(0))
	}
	if o.isBrief {
		return reportSummary(env, summary, printShortBenchSummary)
	}
	return reportSummary(env, summary, printBenchSummary)
}

// reportSummary prints summary, and returns an error unless the run was clean.
func reportSummary(env *environment, summary bench.Summary, printText func(io.Writer, bench.Summary) error) error {
	err := printResult(env, summary, func(output io.Writer) error { return printText(output, summary) })
	return errors.Join(err, summary.CheckCalls(), summary.CheckSendLag())
}
