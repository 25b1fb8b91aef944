package cli

import (
	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/recovery"
)

func newCellRecoverCommand(env *environment) *cobra.Command {
	request := &cellindexv1.RecoverCellRequest{}
	var options recoveryOptions
	var getUncommittedAction func() cellindexv1.UncommittedWrites_Action
	command := &cobra.Command{
		Use:   "recover CELL",
		Short: "Restart a cell whose majority is destroyed, accepting data loss",
		Long: `Start a new incarnation of a cell from its most complete replica. Writes that only
the other voters stored are lost, even if they were acknowledged. The plan also lists
the affected buckets, and the spans whose moves the replica may have missed. For a
cell without any replica, see 'cellindex cell restore', or 'cellindex cell recreate'
if it has no backup.

Without --discard, the command prints its plan, changes nothing and exits 3. It
is refused while a majority of intact voters is reachable, while most of the region
is not, and while a missing node is paused or reachable from anywhere. The plan says
if it also needs --confirm-stopped, and --keep-uncommitted or --discard-uncommitted.
If the backup is newer than every replica, or unreadable, only --from selects one.

With --from-archive, a replica that returned after an earlier recovery replaces the
cell's replicas, even if they serve. They are archived in turn.`,
		Example: `  cellindex cell recover cell-017 --dry-run
  cellindex cell recover cell-017 --discard node-212,node-540 --confirm-stopped node-212,node-540`,
		Args: requireCellArgument,
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Cell, request.DiscardedNodes = arguments[0], options.discardedNodes
			request.UncommittedAction = getUncommittedAction()
			call := func(connection *grpc.ClientConn) (*cellindexv1.CellRecoveryPlan, error) {
				return cellindexv1.NewRecoveryServiceClient(connection).RecoverCell(command.Context(), request)
			}
			requestPlan := func(isDryRun bool) (*cellindexv1.CellRecoveryPlan, error) {
				request.DryRun = isDryRun
				return callAnyEndpoint(command.Context(), env, call)
			}
			return options.runRecovery(command, env, "recovery", requestPlan)
		},
	}
	options.addFlags(command)
	addConfirmStoppedFlag(command, &request.StoppedNodes)
	getUncommittedAction = addUncommittedFlags(command)
	addUnverifiedRecoveryFlag(command, &request.AcceptUnverifiedLocations)
	addFreedLocationsFlag(command, &request.AcceptFreedLocations)
	command.Flags().StringVar(
		&request.SourceNode,
		"from",
		"",
		"Use the replica on `NODE` (default: the most complete one)",
	)
	command.Flags().StringVar(&request.Archive, "from-archive", "", "Use the archived replica `NAME`")
	command.Flags().Lookup("from-archive").NoOptDefVal = recovery.NewestArchive
	return command
}

// requireCellArgument is a cobra.PositionalArgs for one cell name.
func requireCellArgument(command *cobra.Command, arguments []string) error {
	if err := cobra.ExactArgs(1)(command, arguments); err != nil {
		return err
	}
	_, err := routing.ParseCellID(arguments[0])
	return err
}
