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
		Use:     "report FILE...",
		Short:   "Merge and print the result files of one run's generators",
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
