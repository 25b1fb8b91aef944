package cli

import (
	"errors"
	"io"
	"strings"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/shell"
	"github.com/vokara/cellindex/internal/control/status"
)

func newCellRepairSpansCommand(env *environment) *cobra.Command {
	request := &cellindexv1.RepairSpansRequest{}
	command := &cobra.Command{
		Use:   "repair-spans",
		Short: "Give one owner to each span that recoveries have left unavailable",
		Long: `Compare all cells with the routing map, and repair each span that has no owner, is
routed to the wrong cell, or is in a dispute that cannot end. A span that is moving
is skipped. The command is refused unless every data cell is serving.

If a span without an owner would be served outdated or empty, the command prints
its plan, changes nothing and exits 3, unless --accept-loss-in names the new owner.`,
		Example: `  cellindex cell repair-spans --dry-run
  cellindex cell repair-spans --accept-loss-in cell-017`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return env.withControl(command.Context(), func(control *controlConnection) error {
				plan, err := control.admin().RepairSpans(command.Context(), request)
				if err != nil {
					return explainRefusal(env, "repair", err)
				}
				err = printResult(env, plan, func(output io.Writer) error {
					return printSpanRepairPlan(output, env.region.getID(), plan)
				})
				if err != nil || plan.Applied || request.DryRun {
					return err
				}
				return withExitCode(
					exitRefused,
					errors.New("the repair requires --accept-loss-in. Nothing was changed"),
				)
			})
		},
	}
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "Print the plan without applying it")
	command.Flags().StringSliceVar(
		&request.LossyOwners,
		"accept-loss-in",
		nil,
		"The cells that may serve an outdated or empty span, as `CELL,...`",
	)
	restrictToCommandLine(command, "accept-loss-in")
	return command
}

var repairLossesByOutcome = map[cellindexv1.SpanRecovery_Outcome]string{
	cellindexv1.SpanRecovery_KEPT:     "no write that the owner has",
	cellindexv1.SpanRecovery_OUTDATED: "writes after the newest surviving copy",
	cellindexv1.SpanRecovery_EMPTY:    "every bucket",
}

func printSpanRepairPlan(output io.Writer, regionID string, plan *cellindexv1.SpanRepairPlan) error {
	if len(plan.Spans) == 0 {
		return printLine("No span needs a repair.")(output)
	}
	rows := table{{"SPAN", "OWNER", "OUTCOME", "LOST"}}
	for _, repair := range plan.Spans {
		span, err := routing.ParseSpan(repair.Span)
		if err != nil {
			return err
		}
		rows.addRow(
			span.String(),
			repair.Owner,
			status.FormatEnum(repair.Outcome),
			repairLossesByOutcome[repair.Outcome],
		)
	}
	if plan.Applied {
		return printSections(output, []table{rows, {{"The spans are repaired."}}})
	}
	var flags []string
	if len(plan.LossyOwners) > 0 {
		flags = append(flags, "--accept-loss-in="+strings.Join(plan.LossyOwners, ","))
	}
	nextCommand := "  " + shell.FormatCommand(regionID, "cell repair-spans", nil, flags...)
	return printSections(output, []table{rows, {{"To proceed:"}, {nextCommand}}})
}
