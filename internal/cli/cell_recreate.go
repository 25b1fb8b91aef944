package cli

import (
	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func newCellRecreateCommand(env *environment) *cobra.Command {
	var options recoveryOptions
	request := &cellindexv1.RecreateCellRequest{}
	command := &cobra.Command{
		Use:   "recreate CELL",
		Short: "Restart a cell that has lost every replica, without its buckets",
		Long: `Start a new, empty incarnation of a cell on nodes that the control cell chooses.
Every bucket of the cell is lost, and its name can be used again. An old replica
that returns later is archived, for 'cellindex cell recover --from-archive'.
If the cell has a backup, use 'cellindex cell restore' instead.

Without --discard, the command prints its plan, changes nothing and exits 3. It is
refused while a reachable node has a readable replica, while most of the region is
unreachable, and while a missing node is paused or reachable from anywhere.`,
		Example: `  cellindex cell recreate cell-017 --dry-run
  cellindex cell recreate cell-017 --discard node-101,node-212,node-540 --confirm-stopped node-101`,
		Args: requireCellArgument,
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Cell, request.DiscardedNodes = arguments[0], options.discardedNodes
			return env.withControl(command.Context(), func(control *controlConnection) error {
				requestPlan := func(isDryRun bool) (*cellindexv1.CellRecoveryPlan, error) {
					request.DryRun = isDryRun
					return control.admin().RecreateCell(command.Context(), request)
				}
				return options.runRecovery(command, env, "recreation", requestPlan)
			})
		},
	}
	options.addFlags(command)
	addConfirmStoppedFlag(command, &request.StoppedNodes)
	addUnverifiedRecoveryFlag(command, &request.AcceptUnverifiedLocations)
	addFreedLocationsFlag(command, &request.AcceptFreedLocations)
	return command
}
