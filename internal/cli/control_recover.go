package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func newControlRecoverCommand(env *environment) *cobra.Command {
	request := &cellindexv1.RecoverControlRequest{}
	command := &cobra.Command{
		Use:   "recover",
		Short: "Rebuild a control cell whose majority is destroyed",
		Long: `Create a new control cell from the nodes' routing maps and the cells' own state,
and fence the old one. The automation settings, running operations and moves are
kept, and printed. No object is affected.

The command is refused (exit code 3) while a majority of the control cell is
intact, while half of the nodes are unreachable, and unless --confirm-stopped names
each of its voters that is unreachable.`,
		Example: "  cellindex control recover --dry-run",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx := command.Context()
			sendRequest := func(connection *grpc.ClientConn) (*cellindexv1.ControlRecovery, error) {
				return cellindexv1.NewAdminServiceClient(connection).RecoverControl(ctx, request)
			}
			recovery, err := callAnyEndpoint(ctx, env, sendRequest)
			if err != nil {
				return explainRefusal(env, "recovery", err)
			}
			return printResult(env, recovery, func(output io.Writer) error {
				return printControlRecovery(output, recovery, request.DryRun)
			})
		},
	}
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "Print the plan without applying it")
	addConfirmStoppedFlag(command, &request.StoppedNodes)
	return command
}

func printControlRecovery(output io.Writer, recovery *cellindexv1.ControlRecovery, isDryRun bool) error {
	verb := "Created"
	if isDryRun {
		verb = "Would create"
	}
	summary := table{
		{fmt.Sprintf(
			"%s control epoch %d on %s, with %d reservations and %d moves.",
			verb,
			recovery.ControlEpoch,
			strings.Join(recovery.Voters, ", "),
			recovery.ReservationCount,
			recovery.MoveCount,
		)},
		{describeAutomation(recovery.Automation)},
	}
	if recovery.SettingsLost {
		summary.addRow(
			"These are the defaults, because no node has a copy of the settings. Repeat any pause, setting or drain.",
		)
	}
	if isDryRun {
		summary = append(summary, describeUnreachableNodes(recovery.UnreachableNodes)...)
	}
	if len(recovery.Operations) == 0 {
		return summary.print(output)
	}
	return printSections(output, []table{summary, buildOperationTable(recovery.Operations...)})
}
