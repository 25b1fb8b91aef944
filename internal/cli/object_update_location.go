package cli

import (
	"context"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

func newObjectUpdateLocationCommand(env *environment) *cobra.Command {
	request := &cellindexv1.UpdateObjectLocationRequest{}
	run := func(ctx context.Context, region *client.Client, address dataAddress) error {
		request.Account, request.Bucket, request.Key = address.account, address.bucket, address.key
		response, err := region.UpdateObjectLocation(ctx, request)
		if err != nil {
			return err
		}
		summary := "Updated version " + escapeText(response.VersionId) + " of " + escapeText(address.key) + "."
		return printResult(env, response, printLine(summary))
	}
	command := &cobra.Command{
		Use:   "update-location " + string(objectAddress),
		Short: "Replace the location of a version or of one of its parts",
		Long: `Replace --expected-location by --location, after the bytes have been copied. The
version keeps its ID, ETag and time, and the old location becomes garbage. If the
version does not have --expected-location, the command exits with 1, and the new
location becomes garbage unless the key references it.`,
		Example: "  cellindex object update-location acme/photos/a.jpg --expected-location ssd/91 --location tape/4",
		Args:    cobra.ExactArgs(1),
		RunE:    newDataRunner(env, objectAddress, run),
	}
	flags := command.Flags()
	flags.Var((*locationValue)(&request.ExpectedLocation), "expected-location", "Current `LOCATION` of the bytes")
	flags.Var((*locationValue)(&request.Location), "location", "New `LOCATION`, as text or as base64:DATA")
	flags.Var((*nonEmptyString)(&request.VersionId), "version-id",
		"Update version `ID` instead of the current one")
	flags.StringVar(&request.StorageClass, "storage-class", "", "Also set the storage `CLASS` of the version")
	flags.Int32Var(&request.PartNumber, "part-number", 0, "Compare only the part with this `NUMBER`")
	// Marking fails only for an undefined flag.
	_ = command.MarkFlagRequired("expected-location")
	_ = command.MarkFlagRequired("location")
	return command
}
