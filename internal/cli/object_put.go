package cli

import (
	"context"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

func newObjectPutCommand(env *environment) *cobra.Command {
	request := &cellindexv1.PutObjectRequest{}
	var tags map[string]string
	runCommand := func(ctx context.Context, region *client.Client, address dataAddress) error {
		request.Account, request.Bucket, request.Key = address.account, address.bucket, address.key
		for _, key := range slices.Sorted(maps.Keys(tags)) {
			request.Tags = append(request.Tags, &cellindexv1.Tag{Key: key, Value: tags[key]})
		}
		response, err := region.PutObject(ctx, request)
		if err != nil {
			return err
		}
		return printResult(
			env,
			response,
			printLine("Wrote version "+response.VersionId+" of "+escapeText(address.key)+"."),
		)
	}
	command := &cobra.Command{
		Use:   "put " + string(objectAddress),
		Short: "Write the metadata of an object",
		Long: `Write a version of a key. The index stores no object bytes: --location refers to
them in the data plane. A failed condition changes nothing and exits with 1.
In a list of metadata or tags, quote a pair that has a comma as in CSV: '"a=1,2",b=3'.`,
		Example: "  cellindex object put acme/photos/2026/a.jpg --size 52311 --etag 9b2cf535 --location volume-7/91",
		Args:    cobra.ExactArgs(1),
		RunE:    newDataRunner(env, objectAddress, runCommand),
	}
	flags := command.Flags()
	flags.Var((*byteSize)(&request.Size), "size", "Size of the object, such as 52311 or 5MiB")
	flags.StringVar(&request.Etag, "etag", "", "`ETAG` of the object")
	flags.Var((*locationValue)(&request.Location), "location", "`LOCATION` of the bytes, as text or as base64:DATA")
	flags.StringVar(&request.ContentType, "content-type", "", "Media `TYPE` of the object")
	flags.Var((*pairsValue)(&request.UserMetadata), "metadata", "User metadata as `NAME=VALUE,...`")
	flags.Var((*pairsValue)(&tags), "tags", "Tags as `KEY=VALUE,...`")
	flags.Var((*nonEmptyString)(&request.IfMatch), "if-match",
		"Write only if the current version has `ETAG`, or exists for *")
	flags.Var((*nonEmptyString)(&request.IfNoneMatch), "if-none-match",
		"Write only if the current version does not have `ETAG`, or is absent for *")
	command.MarkFlagsMutuallyExclusive("if-match", "if-none-match")
	return command
}
