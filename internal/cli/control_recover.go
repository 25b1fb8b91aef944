package cli

import (
	"fmt"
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
and fence the old one. Reservations and moves are kept. Running drains and the
automation settings are not, so repeat those commands. No object is affected.

The command is refused (exit code 3) while a majority of the control cell is
intact, or while half of the nodes are unreachable.`,
		Example: "  cellindex control recover --dry-run",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx := command.Context()
			recovery, err := callAnyEndpoint(ctx, env, func(connection *grpc.ClientConn) (*cellindexv1.ControlRecovery, error) {
				return cellindexv1.NewAdminServiceClient(connection).RecoverControl(ctx, request)
			})
			if err != nil {
				return explainRefusal(env, "recovery", err)
			}
			verb := "Created"
			if request.DryRun {
				verb = "Would create"
			}
			return printResult(env, recovery, printLine(fmt.Sprintf("%s control epoch %d on %s, with %d reservations and %d moves.",
				verb, recovery.ControlEpoch, strings.Join(recovery.Voters, ", "), recovery.ReservationCount, recovery.MoveCount)))
		},
	}
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "Print the plan without applying it")
	return command
}
