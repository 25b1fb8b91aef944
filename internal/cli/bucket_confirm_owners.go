package cli

import (
	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func newBucketConfirmOwnersCommand(env *environment) *cobra.Command {
	request := &cellindexv1.UpdateRetentionRequest{ConfirmOwners: true}
	command := &cobra.Command{
		Use:   "confirm-owners",
		Short: "Let recovered buckets accept writes in a region with unlisted cutovers",
		Long: `If the region does not list every cutover of an account, a recovery stops the writes and the
garbage of that account's buckets in the recovered cell. Make each one that another region owns
a standby again, with 'bucket replicate --overwrite' from there. This command then releases all
others. It needs the control cell. Without --confirm, it states the risk and exits 3.`,
		Example: "  cellindex bucket confirm-owners --confirm",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return updateAndPrintRetention(command.Context(), env, request)
		},
	}
	addRetentionConfirmFlag(command, request)
	return command
}
