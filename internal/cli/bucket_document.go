package cli

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

// maxDocumentFileSize bounds the read of a file. It exceeds the limit of the index, whose error names that limit.
const maxDocumentFileSize = 512 << 10

func newBucketDocumentCommand(env *environment) *cobra.Command {
	var path string
	var isDeletion bool
	var expectedRevision uint64
	change := &cellindexv1.PutBucketConfigurationRequest{}
	runCommand := func(ctx context.Context, region *client.Client, address dataAddress) error {
		change.Account, change.Bucket = address.account, address.bucket
		if !isDeletion && change.Value == nil {
			return printDocument(ctx, env, region, &cellindexv1.GetBucketConfigurationRequest{
				Account: address.account, Bucket: address.bucket, Name: change.Name,
			})
		}
		response, err := region.PutBucketConfiguration(ctx, change)
		if err != nil {
			return err
		}
		return printResult(env, response, printLine(fmt.Sprintf("The revision is %d.", response.Revision)))
	}
	command := &cobra.Command{
		Use:   "document " + string(bucketAddress) + " NAME",
		Short: "Print, replace or delete a document of a bucket's configuration",
		Long: `Print a document that a front end has stored with a bucket, such as its policy.
With --output json, also print the revision of the bucket's documents. With --file
or --delete, change the document instead.`,
		Example: "  cellindex bucket document acme/photos policy --file policy.json --if-revision 0",
		Args:    cobra.ExactArgs(2),
		PreRunE: func(command *cobra.Command, arguments []string) (err error) {
			change.Name = arguments[1]
			hasFile := command.Flags().Changed("file")
			if command.Flags().Changed("if-revision") {
				if change.IfRevision = &expectedRevision; !hasFile && !isDeletion {
					return newUsageError("--if-revision", fmt.Sprint(expectedRevision), "it with --file or --delete")
				}
			}
			if hasFile {
				change.Value, err = readDocumentFile(path)
			}
			return err
		},
		RunE: newDataRunner(env, bucketAddress, runCommand),
	}
	flags := command.Flags()
	flags.StringVar(&path, "file", "", "Replace the document by the content of `PATH`")
	flags.BoolVar(&isDeletion, "delete", false, "Delete the document")
	flags.Uint64Var(&expectedRevision, "if-revision", 0, "Change it only if the documents have the revision `NUMBER`")
	command.MarkFlagsMutuallyExclusive("file", "delete")
	return command
}

// readDocumentFile refuses an empty file, which would delete the document.
func readDocumentFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxDocumentFileSize+1))
	if err == nil && (len(content) == 0 || len(content) > maxDocumentFileSize) {
		err = newUsageError("--file", path, "a file of 1 byte to 256 KiB")
	}
	return content, err
}

func printDocument(
	ctx context.Context, env *environment, region *client.Client, request *cellindexv1.GetBucketConfigurationRequest,
) error {
	response, err := region.GetBucketConfiguration(ctx, request)
	if err != nil {
		return err
	}
	return printResult(env, response, func(output io.Writer) error {
		if len(response.Value) == 0 {
			return fmt.Errorf("bucket %q has no document %q", request.Bucket, request.Name)
		}
		_, err := output.Write(response.Value)
		return err
	})
}
