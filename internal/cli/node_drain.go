package cli

import (
	"context"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func newNodeDrainCommand(env *environment) *cobra.Command {
	return newEvacuationCommand(env, cellindexv1.Operation_DRAIN, &cobra.Command{
		Use:   "drain",
		Short: "Move all replicas off nodes",
		Long: `Move all replicas off the selected nodes, which must keep running until the drain
is done. Each replica is added elsewhere before it is removed.

The server refuses the entire drain (exit code 3) if a cell that already has an
unavailable voter depends on these nodes for its majority, or if the remaining
nodes lack the racks, zones or capacity. Ctrl-C and --wait-timeout stop the
progress output; an accepted drain continues.`,
		Example: `  cellindex node drain --rack rack-7 --dry-run
  cellindex node drain node-4 node-5
  cellindex node drain node-4 --cancel`,
	})
}

func newNodeRemoveCommand(env *environment) *cobra.Command {
	return newEvacuationCommand(env, cellindexv1.Operation_REMOVE, &cobra.Command{
		Use:   "remove",
		Short: "Remove nodes from the region",
		Long: `Remove the selected nodes from the region. They may be stopped as soon as the
request is accepted, and any replicas that they still hold are rebuilt elsewhere.

The server refuses the entire request (exit code 3) if a cell would be left
without a majority of healthy voters, or if the remaining nodes lack the racks,
zones or capacity. To remove many nodes, drain them first.`,
		Example: "  cellindex node remove --nodes-file retired.txt",
	})
}

func newEvacuationCommand(env *environment, kind cellindexv1.Operation_Kind, command *cobra.Command) *cobra.Command {
	var options operationOptions
	var cancel bool
	options.addWithdrawalFlags(command.Flags())
	command.Flags().BoolVar(&cancel, "cancel", false,
		"Stop the operation for these nodes, and let them receive replicas again")
	return selectNodes(env, command, func(ctx context.Context, selector *cellindexv1.NodeSelector) error {
		if cancel {
			_, err := releaseNodes(
				ctx, env, &cellindexv1.ReleaseNodesRequest{Kind: kind, Selector: selector, DryRun: options.dryRun},
			)
			return err
		}
		return options.runOperation(ctx, env, &cellindexv1.StartOperationRequest{Kind: kind, Selector: selector})
	})
}
