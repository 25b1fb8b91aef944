package cli

import (
	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func newCellRecreateCommand(env *environment) *cobra.Command {
	var options recoveryOptions
	command := &cobra.Command{
		Use:   "recreate CELL",
		Short: "Restart a cell that has lost every replica, without its buckets",
		Long: `Start a new, empty incarnation of a cell on nodes that the control cell chooses.
Every bucket of the cell is lost, and its name can be used again. An old replica
that returns later is archived.

Without --discard, the command prints its plan, changes nothing and exits 3. It is
refused while a reachable node has a readable replica. Before you discard an
unreachable node, make sure that it is stopped and not merely cut off.`,
		Example: `  cellindex cell recreate cell-017 --dry-run
  cellindex cell recreate cell-017 --discard node-101,node-212,node-540`,
		Args: requireCellArgument,
		RunE: func(command *cobra.Command, arguments []string) error {
			request := &cellindexv1.RecreateCellRequest{Cell: arguments[0], DryRun: options.isPlanOnly(command), DiscardedNodes: options.discardedNodes}
			return env.withControl(command.Context(), func(control *controlConnection) error {
				plan, err := control.admin().RecreateCell(command.Context(), request)
				if err != nil {
					return explainRefusal(env, "recreation", err)
				}
				return options.printPlan(env, plan)
			})
		},
	}
	options.addFlags(command)
	return command
}
