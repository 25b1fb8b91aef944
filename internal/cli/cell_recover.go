package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/routing"
)

func newCellRecoverCommand(env *environment) *cobra.Command {
	request := &cellindexv1.RecoverCellRequest{}
	var dryRun bool
	command := &cobra.Command{
		Use:   "recover CELL",
		Short: "Restart a cell whose majority is destroyed, accepting data loss",
		Long: `Start a new incarnation of a cell from its most complete replica. Writes that only
the other voters stored are lost, even if they were acknowledged.

Without --discard, the command prints its plan, changes nothing and exits 3. It
is refused while a majority of intact voters is reachable. Before you discard an
unreachable node, make sure that it is stopped and not merely cut off.`,
		Example: `  cellindex cell recover cell-017 --dry-run
  cellindex cell recover cell-017 --discard node-212,node-540`,
		Args: requireCellArgument,
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Cell, request.DryRun = arguments[0], dryRun || !command.Flags().Changed("discard")
			plan, err := callAnyEndpoint(command.Context(), env, func(connection *grpc.ClientConn) (*cellindexv1.CellRecoveryPlan, error) {
				return cellindexv1.NewRecoveryServiceClient(connection).RecoverCell(command.Context(), request)
			})
			if status.Code(err) == codes.FailedPrecondition {
				return withExitCode(exitRefused, fmt.Errorf("recovery refused: %w. Nothing was changed", err))
			}
			if err != nil {
				return err
			}
			if err := printResult(env, plan, func(output io.Writer) error { return printRecoveryPlan(output, plan) }); err != nil || plan.Applied || dryRun {
				return err
			}
			return withExitCode(exitRefused, fmt.Errorf("recovery of %s requires --discard. Nothing was changed", plan.Cell))
		},
	}
	flags := command.Flags()
	flags.BoolVar(&dryRun, "dry-run", false, "Print the plan without applying it")
	flags.StringSliceVar(&request.DiscardedNodes, "discard", nil, "The voters to give up, as `NODE,...`; must match the plan")
	flags.StringVar(&request.SourceNode, "from", "", "Use the replica on `NODE` (default: the most complete one)")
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

func printRecoveryPlan(output io.Writer, plan *cellindexv1.CellRecoveryPlan) error {
	rows := table{{"NODE", "REPLICA", "CONDITION", "LAST TERM", "LAST INDEX", "DETAIL"}}
	for _, replica := range plan.Replicas {
		lastTerm, lastIndex := "-", "-"
		if replica.LastIndex > 0 {
			lastTerm, lastIndex = fmt.Sprint(replica.LastTerm), fmt.Sprint(replica.LastIndex)
		}
		rows.addRow(replica.Node, fmt.Sprint(replica.Id), replica.Condition, lastTerm, lastIndex, replica.Detail)
	}
	if err := rows.print(output); err != nil {
		return err
	}
	source := plan.Source
	if plan.Applied {
		_, err := fmt.Fprintf(output, "\n%s restarted as incarnation %d from %s. Any write after log index %d is lost.\n",
			plan.Cell, plan.Incarnation, source.Node, source.LastIndex)
		return err
	}
	_, err := fmt.Fprintf(output, `
%s would restart as incarnation %d from the %s replica on %s.
Any write after log index %d would be lost, even if it was acknowledged. To proceed:
  cellindex cell recover %[1]s --from %[4]s --discard=%[6]s
`, plan.Cell, plan.Incarnation, source.Condition, source.Node, source.LastIndex, strings.Join(plan.DiscardedNodes, ","))
	return err
}
