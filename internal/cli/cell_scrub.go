package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func newCellScrubCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "scrub CELL",
		Short: "Verify and compare the replicas of a cell now",
		Long: `Have every replica of a cell hash its data at one log index and verify the
checksums of its files. A replica that is corrupt or differs from a majority is
rebuilt. The command exits 1 unless every replica answers with the same digest.
A new replica that has yet to receive the data is shown as joining, and is exempt.`,
		Example: "  cellindex cell scrub cell-017",
		Args:    requireCellArgument,
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx, cell := command.Context(), arguments[0]
			sendRequest := func(connection *grpc.ClientConn) (*cellindexv1.ScrubCellResponse, error) {
				return cellindexv1.NewRecoveryServiceClient(connection).ScrubCell(
					ctx,
					&cellindexv1.ScrubCellRequest{Cell: cell},
				)
			}
			response, err := callAnyEndpoint(ctx, env, sendRequest)
			if err != nil {
				return err
			}
			rows := table{{"NODE", "REPLICA", "INDEX", "DIGEST"}}
			for _, replica := range response.Replicas {
				digest := cmp.Or(replica.Digest, "no answer")
				if replica.Joining {
					digest = "joining"
				}
				rows.addRow(replica.Node, fmt.Sprint(replica.Id), fmt.Sprint(response.Index), digest)
			}
			if err := printResult(env, response, rows.print); err != nil || response.Consistent {
				return err
			}
			return fmt.Errorf("the replicas of %s did not all report the same digest at index %d", cell, response.Index)
		},
	}
}
