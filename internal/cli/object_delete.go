package cli

import (
	"context"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

func newObjectDeleteCommand(env *environment) *cobra.Command {
	request := &cellindexv1.DeleteObjectRequest{}
	runCommand := func(ctx context.Context, region *client.Client, address dataAddress) error {
		request.Account, request.Bucket, request.Key = address.account, address.bucket, address.key
		response, err := region.DeleteObject(ctx, request)
		if err != nil {
			return err
		}
		effect := "Deleted "
		if request.VersionId != "" {
			effect = "Deleted version " + escapeText(request.VersionId) + " of "
		} else if response.DeleteMarker {
			effect = "Added delete marker " + response.VersionId + " to "
		}
		return printResult(env, response, printLine(effect+escapeText(address.key)+"."))
	}
	command := &cobra.Command{
		Use:   "delete " + string(objectAddress),
		Short: "Delete an object or one of its versions",
		Long: `Delete a key. In a versioned bucket this adds a delete marker, unless --version-id
selects an entry to remove. Deleting a key that does not exist succeeds.`,
		Example: "  cellindex object delete acme/photos/2026/a.jpg",
		Args:    cobra.ExactArgs(1),
		RunE:    newDataRunner(env, objectAddress, runCommand),
	}
	flags := command.Flags()
	flags.Var((*nonEmptyString)(&request.VersionId), "version-id",
		"Permanently remove the version or delete marker `ID`")
	flags.Var((*nonEmptyString)(&request.IfMatch), "if-match",
		"Delete only if the version has `ETAG`, or exists for *")
	flags.Func("if-match-size", "Delete only if the version has this size in `BYTES`",
		newOptionalIntegerSetter(&request.IfMatchSize))
	flags.Func("if-match-last-modified-ms", "Delete only if the version has this Unix time in `MILLISECONDS`",
		newOptionalIntegerSetter(&request.IfMatchLastModifiedMs))
	flags.Func("if-match-write-id", "Delete only if the version has the write `ID` that object get prints",
		newOptionalIntegerSetter(&request.IfMatchWriteId))
	addBypassFlag(command, &request.BypassGovernance)
	return command
}
