package cli

import (
	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func newCellAddCommand(env *environment) *cobra.Command {
	var options operationOptions
	request := &cellindexv1.StartOperationRequest{Kind: cellindexv1.Operation_ADD_CELLS}
	command := &cobra.Command{
		Use:   "add",
		Short: "Create cells and move their share of the accounts to them",
		Long: `Create cells on the least loaded nodes, and move spans to them until each has an
even share of the routing keys. Calls continue throughout.

The server refuses (exit code 3) more cells than the memory and cores of the nodes
can host after the loss of a rack, or with no majority in one of three or more zones.`,
		Example: "  cellindex cell add --count 64",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return options.runOperation(command.Context(), env, request)
		},
	}
	command.Flags().Uint32Var(&request.CellCount, "count", 1, "Number of cells to create")
	options.addFlags(command.Flags())
	return command
}

func newCellRemoveCommand(env *environment) *cobra.Command {
	var options operationOptions
	command := &cobra.Command{
		Use:     "remove CELL...",
		Short:   "Move every bucket out of cells, and delete the cells",
		Example: "  cellindex cell remove cell-017",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, cells []string) error {
			return options.runOperation(
				command.Context(),
				env,
				&cellindexv1.StartOperationRequest{Kind: cellindexv1.Operation_REMOVE_CELLS, Cells: cells},
			)
		},
	}
	options.addWithdrawalFlags(command.Flags())
	return command
}
