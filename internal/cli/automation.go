package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func newAutomationCommand(env *environment) *cobra.Command {
	newUpdateCommand := func(name, summary string, request *cellindexv1.Automation) *cobra.Command {
		return &cobra.Command{
			Use:     name[strings.LastIndex(name, " ")+1:],
			Short:   summary,
			Example: "  cellindex automation " + name,
			Args:    cobra.NoArgs,
			RunE: func(command *cobra.Command, _ []string) error {
				return updateAutomation(command.Context(), env, request)
			},
		}
	}
	limits := &cellindexv1.Automation{}
	limitsCommand := newUpdateCommand("cell-limits",
		"Set the load and size above which the balancer moves buckets out of a cell", limits)
	limitsCommand.Example += " --calls-per-second 50000"
	limitsCommand.Flags().Uint64Var(&limits.MaxCellCallsPerSecond, "calls-per-second", 0,
		"Limit of a cell's rate, besides the measured one; 0 removes it (default: unchanged)")
	limitsCommand.Flags().Uint64Var(&limits.MaxCellRecordCount, "records", 0,
		"Limit of a cell's stored records (default: unchanged)")
	limitsCommand.RunE = func(command *cobra.Command, _ []string) error {
		if command.Flags().Changed("records") && limits.MaxCellRecordCount == 0 {
			return newUsageError("--records", "0", "a positive count")
		}
		limits.RemovesCallRateLimit = command.Flags().Changed("calls-per-second") && limits.MaxCellCallsPerSecond == 0
		return updateAutomation(command.Context(), env, limits)
	}
	return newGroupCommand("automation", "Pause, resume and tune repairs, drains and balancing",
		newUpdateCommand("pause", "Start no further step of any operation, repair or balancing",
			&cellindexv1.Automation{Paused: new(true)}),
		newUpdateCommand("resume", "Undo a pause", &cellindexv1.Automation{Paused: new(false)}),
		limitsCommand,
		newGroupCommand("splits", "Turn automatic splits and merges of buckets on or off",
			newUpdateCommand("splits on", "Split buckets that exceed a cell's limits; every client must support that",
				&cellindexv1.Automation{SplitsBuckets: new(true)}),
			newUpdateCommand("splits off", "Start no further automatic split or merge",
				&cellindexv1.Automation{SplitsBuckets: new(false)})),
		newUpdateCommand("accept-exposure", "Stop reporting the isolation that a drain or removal has cost",
			&cellindexv1.Automation{AcceptExposure: true}),
		&cobra.Command{
			Use:     "repair-delay DURATION",
			Short:   "Set how long a node may be unreachable before its replicas are replaced (initially 1m)",
			Example: "  cellindex automation repair-delay 10m",
			Args:    cobra.ExactArgs(1),
			RunE: func(command *cobra.Command, arguments []string) error {
				delay, err := time.ParseDuration(arguments[0])
				if err != nil {
					return newUsageError("DURATION", arguments[0], "a value such as 90s or 10m")
				}
				return updateAutomation(
					command.Context(), env, &cellindexv1.Automation{RepairDelay: durationpb.New(delay)},
				)
			},
		})
}

func updateAutomation(ctx context.Context, env *environment, request *cellindexv1.Automation) error {
	return env.withControl(ctx, func(control *controlConnection) error {
		automation, err := control.admin().UpdateAutomation(ctx, request)
		if err != nil {
			return err
		}
		if request.RemovesCallRateLimit && automation.MaxCellCallsPerSecond != 0 {
			return errors.New("the control cell's leader runs an earlier release, which cannot remove the limit")
		}
		return printResult(env, automation, printLine(describeAutomation(automation)))
	})
}

func describeAutomation(automation *cellindexv1.Automation) string {
	state := "running"
	if automation.GetPaused() {
		state = "paused"
	}
	splits := "off"
	if automation.GetSplitsBuckets() {
		splits = "on"
	}
	limits := fmt.Sprintf("%d records", automation.MaxCellRecordCount)
	if rate := automation.MaxCellCallsPerSecond; rate > 0 {
		limits = fmt.Sprintf("%d calls/s and %s", rate, limits)
	}
	return fmt.Sprintf("Automation is %s. The repair delay is %s, and cells are limited to %s. "+
		"Automatic splits are %s.", state, automation.RepairDelay.AsDuration(), limits, splits)
}
