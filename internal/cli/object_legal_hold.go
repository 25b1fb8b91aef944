package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

func newObjectLegalHoldCommand(env *environment) *cobra.Command {
	request, state := &cellindexv1.PutObjectLegalHoldRequest{}, ""
	runCommand := func(ctx context.Context, region *client.Client, address dataAddress) error {
		request.Account, request.Bucket, request.Key = address.account, address.bucket, address.key
		response, err := region.PutObjectLegalHold(ctx, request)
		if err != nil {
			return err
		}
		return printResult(env, response, printLine(fmt.Sprintf("The legal hold of version %s of %s is %s.",
			escapeText(response.VersionId), escapeText(address.key), state)))
	}
	command := &cobra.Command{
		Use:   "legal-hold " + string(objectAddress) + " (on | off)",
		Short: "Set or release the legal hold of a version",
		Long: `Protect a version in a bucket with Object Lock until the hold is released. The hold
is independent of the version's retention, and --bypass-governance does not override it.`,
		Example: "  cellindex object legal-hold acme/records/a.pdf on",
		Args:    cobra.ExactArgs(2),
		PreRunE: func(_ *cobra.Command, arguments []string) error {
			if state = arguments[1]; state != "on" && state != "off" {
				return newUsageError("state", state, "on or off")
			}
			request.Enabled = state == "on"
			return nil
		},
		RunE: newDataRunner(env, objectAddress, runCommand),
	}
	addLockedVersionFlag(command, &request.VersionId)
	return command
}
