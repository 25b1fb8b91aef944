package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/control/status"
)

func newMaintenanceBeginCommand(env *environment) *cobra.Command {
	var options operationOptions
	command := &cobra.Command{
		Use:   "begin",
		Short: "Reserve permission to stop nodes",
		Long: `Reserve permission to stop the selected nodes. They count as down for every
later request until "maintenance end"; the reservation never expires.

The server refuses the entire request (exit code 3) if a cell would be left
without a majority of healthy voters, or if another maintenance holds one of the
nodes.`,
		Example: "  cellindex maintenance begin --rack rack-7 --id OPS-1234",
	}
	command.Flags().BoolVar(&options.dryRun, "dry-run", false, "Run the safety check without reserving")
	command.Flags().StringVar(&options.id, "id", "", "`ID` that repeats this command, and that ending it requires")
	return selectNodes(env, command, func(ctx context.Context, selector *cellindexv1.NodeSelector) error {
		if status.IsUnnamedReservation(options.id) {
			return newUsageError("--id", options.id, `another form than the generated "maintenance-" and 10 characters`)
		}
		return options.runOperation(
			ctx, env, &cellindexv1.StartOperationRequest{Kind: cellindexv1.Operation_MAINTENANCE, Selector: selector},
		)
	})
}

func newMaintenancePlanCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "plan",
		Short: "Print safe waves for a rolling restart",
		Long: `Print waves of nodes that can be stopped together, starting with a small canary
wave. The plan reserves nothing: run "maintenance begin" for each wave.`,
		Example: "  cellindex maintenance plan --output json | jq -r '.waves[].nodes | join(\" \")'",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return env.withControl(command.Context(), func(control *controlConnection) error {
				plan, err := control.admin().PlanMaintenance(command.Context(), &cellindexv1.PlanMaintenanceRequest{})
				if err != nil {
					return explainRefusal(env, "plan", err)
				}
				for _, warning := range plan.HeadroomWarnings {
					fmt.Fprintf(env.stderr, "Warning: %s.\n", warning)
				}
				rows := table{{"WAVE", "NODES"}}
				for i, wave := range plan.Waves {
					rows.addRow(fmt.Sprint(i+1), strings.Join(wave.Nodes, " "))
				}
				return printResult(env, plan, rows.print)
			})
		},
	}
}
