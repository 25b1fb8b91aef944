package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

func newObjectGetCommand(env *environment) *cobra.Command {
	request := &cellindexv1.GetObjectRequest{}
	runCommand := func(ctx context.Context, region *client.Client, address dataAddress) error {
		request.Account, request.Bucket, request.Key = address.account, address.bucket, address.key
		response, err := region.GetObject(ctx, request)
		if err != nil {
			return err
		}
		return printResult(env, response, buildObjectTable(response.Object).print)
	}
	command := &cobra.Command{
		Use:     "get " + string(objectAddress),
		Short:   "Print the metadata of an object",
		Example: "  cellindex object get acme/photos/2026/a.jpg --output json",
		Args:    cobra.ExactArgs(1),
		RunE:    newDataRunner(env, objectAddress, runCommand),
	}
	command.Flags().Var((*nonEmptyString)(&request.VersionId), "version-id",
		"Read version `ID` instead of the current one")
	return command
}

func buildObjectTable(object *cellindexv1.Object) table {
	system := object.SystemMetadata
	rows := table{
		{"Key:", object.Key},
		{"Version:", object.VersionId},
		{"Write ID:", fmt.Sprint(object.WriteId)},
		{"Size:", fmt.Sprint(object.Size)},
		{"ETag:", object.Etag},
		{"Location:", formatLocation(object.Location)},
		{"Last modified:", formatUnixMilliseconds(object.LastModifiedMs)},
		{"Content type:", object.ContentType},
		{"Content disposition:", system.GetContentDisposition()},
		{"Content encoding:", system.GetContentEncoding()},
		{"Content language:", system.GetContentLanguage()},
		{"Cache control:", system.GetCacheControl()},
		{"Expires:", system.GetExpires()},
		{"Checksum:", system.GetChecksum()},
		{"Storage class:", system.GetStorageClass()},
		{"Owner:", system.GetOwner()},
	}
	if retention := object.Retention; retention != nil {
		rows.addRow("Retention:", formatObjectRetention(retention))
	}
	if object.LegalHold {
		rows.addRow("Legal hold:", "on")
	}
	if object.PartCount > 0 {
		rows.addRow("Parts:", fmt.Sprint(object.PartCount))
	}
	for _, name := range slices.Sorted(maps.Keys(object.UserMetadata)) {
		rows.addRow("Metadata:", name+"="+object.UserMetadata[name])
	}
	for _, tag := range object.Tags {
		rows.addRow("Tag:", tag.Key+"="+tag.Value)
	}
	return slices.DeleteFunc(rows, func(row []string) bool { return row[1] == "" })
}
