package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cli/bucketfile"
)

func newBucketImportCommand(env *environment) *cobra.Command {
	options := &cellindexv1.ImportOptions{}
	importBucket := func(c *bulkCommand, ctx context.Context) error { return c.importBucket(ctx, options) }
	command := &cobra.Command{
		Use:   "import " + string(bucketAddress) + " FILE",
		Short: "Create a bucket from versions in JSON Lines",
		Long: `Create a bucket, or fill an empty one, from the output of 'bucket export' or from
another system's versions in that format. - is the standard input. The lines may be
in any order, and are sorted in TMPDIR. A refused import leaves no version behind.

An import copies references, not bytes. If the input has locations, first check that
their bytes exist and that no other bucket references them, and then pass
--accept-unverified-locations. An input without bucketVersionCount needs --confirm-count.

An input above the limit of a cell first creates and splits the empty bucket, and fills
its partitions in parallel. The bucket is hidden while it is filled. If the command is
interrupted, run it again with the same input to continue, or run 'bucket cancel-import'.`,
		Example: "  cellindex bucket import acme/photos photos.jsonl --accept-unverified-locations",
		Args:    cobra.ExactArgs(2),
		RunE:    newBulkRunner(env, importBucket),
	}
	flags := command.Flags()
	flags.Func("confirm-count", "The `COUNT` of versions and delete markers according to the input's source",
		newOptionalIntegerSetter(&options.ConfirmedVersionCount))
	flags.BoolVar(&options.AllowSharedLocations, "allow-shared-locations", false,
		"Accept one location under several keys; the data plane must count references")
	flags.BoolVar(&options.AllowMissingLocations, "allow-missing-locations", false,
		"Accept versions that have a size and no location")
	addUnverifiedLocationsFlag(command, &options.AcceptUnverifiedLocations)
	addFreedLocationsFlag(command, &options.AcceptFreedLocations)
	return command
}

func newBucketCancelImportCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:     "cancel-import " + string(bucketAddress),
		Short:   "Delete what an interrupted import has stored",
		Example: "  cellindex bucket cancel-import acme/photos",
		Args:    cobra.ExactArgs(1),
		RunE:    newBulkRunner(env, (*bulkCommand).cancelImport),
	}
}

func (c *bulkCommand) importBucket(ctx context.Context, options *cellindexv1.ImportOptions) error {
	if err := index.ValidateBucketName(c.account, c.bucket); err != nil {
		return err
	}
	file, err := c.readInput(ctx, options)
	if _, isRefused := errors.AsType[*bucketfile.RefusalError](err); isRefused {
		return c.explainRefusedInput(err)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w. Nothing was changed", c.path, err)
	}
	defer file.Close()
	options.ConfirmedVersionCount = &file.VersionCount // The cell does not get the lines of empty buckets.
	source := client.ImportSource{
		Account: c.account, Bucket: c.bucket, ID: file.Digest, Options: options,
		Versioning: file.Versioning, Configuration: file.Configuration, Versions: file.Versions,
	}
	var addedCount int64
	var isCompletedByCommand bool
	err = c.importSource(ctx, source, file, func(result *cellindexv1.ImportResult) error {
		if result.Error != nil {
			return result.Error
		}
		addedCount += result.AddedVersionCount
		isCompletedByCommand = result.CompletedByRequest
		c.reportProgress("imported %s of %s versions", result.VersionCount, file.VersionCount)
		return nil
	})
	if _, isRefused := errors.AsType[*bucketfile.RefusalError](err); isRefused {
		return c.explainRefusedInput(err)
	}
	if err == nil && addedCount == 0 && !isCompletedByCommand {
		return c.confirmEarlierImport(ctx, file.VersionCount)
	}
	if err != nil {
		cancelOwnImport := func() error {
			request := &cellindexv1.CancelImportRequest{Account: c.account, Bucket: c.bucket, ImportId: source.ID}
			_, err := c.region.CancelImport(ctx, request)
			return err
		}
		return fmt.Errorf("import %s: %w", c.formatBucket(), handleImportError(err, addedCount, cancelOwnImport))
	}
	return c.printSummary("Imported", file.VersionCount)
}

func (c *bulkCommand) explainRefusedInput(refusal error) error {
	return withExitCode(exitRefused,
		fmt.Errorf("import of %s refused. Nothing was changed.\n%w", c.formatBucket(), refusal))
}

// importSource makes the calls for a split bucket only if it is one.
func (c *bulkCommand) importSource(
	ctx context.Context,
	source client.ImportSource,
	file *bucketfile.SortedFile,
	report func(*cellindexv1.ImportResult) error,
) error {
	// A cell compares the locations of only its own partition.
	checkSplitInput := sync.OnceValue(func() error {
		if source.Options.AllowSharedLocations {
			return nil
		}
		return file.CheckSharedLocations(ctx)
	})
	if err := c.splitForImport(ctx, file, checkSplitInput); err != nil {
		return err
	}
	if len(c.listPartitions()) == 1 {
		return c.region.ImportBuckets(ctx, slices.Values([]client.ImportSource{source}), report)
	}
	if err := checkSplitInput(); err != nil {
		return err
	}
	return c.region.ImportPartitions(ctx, source, file.SelectVersions, report)
}

// handleImportError cancels an import that the cell has refused, and adds the remedy to err.
func handleImportError(err error, addedCount int64, cancelImport func() error) error {
	switch {
	case errors.Is(err, cellindexv1.Error_LOCATION_COLLECTED):
		return withExitCode(exitRefused, cancelRefusedImport(err, cancelImport))
	case errors.Is(err, cellindexv1.Error_INVALID_ARGUMENT):
		return cancelRefusedImport(err, cancelImport)
	case errors.Is(err, cellindexv1.Error_NOT_IMPLEMENTED):
		// A node refuses an option that it does not know.
		return fmt.Errorf("%w. Upgrade the nodes of its cell, and run the same command again",
			cancelRefusedImport(err, cancelImport))
	case addedCount > 0:
		return fmt.Errorf("%w. Run the same command to continue, or 'bucket cancel-import'", err)
	default:
		return err
	}
}

func cancelRefusedImport(refusal error, cancelImport func() error) error {
	if err := cancelImport(); err != nil {
		return fmt.Errorf("%w. Run 'bucket cancel-import', which has failed: %w", refusal, err)
	}
	return fmt.Errorf("%w. Nothing was imported", refusal)
}

func (c *bulkCommand) readInput(
	ctx context.Context, options *cellindexv1.ImportOptions,
) (*bucketfile.SortedFile, error) {
	reportProgress := func(lineCount int64) { c.reportProgress("checked %s lines", lineCount) }
	if c.path == standardStreamPath {
		return bucketfile.Read(ctx, os.Stdin, options, reportProgress)
	}
	input, err := os.Open(c.path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	return bucketfile.Read(ctx, input, options, reportProgress)
}

// confirmEarlierImport lets a command succeed whose previous run was interrupted after
// its last batch, but not one that is expected to bring deleted versions back.
func (c *bulkCommand) confirmEarlierImport(ctx context.Context, expectedCount int64) error {
	usage, err := c.region.GetBucketUsage(ctx, &cellindexv1.GetBucketUsageRequest{Account: c.account, Bucket: c.bucket})
	if err != nil {
		return err
	}
	if count := countVersions(usage); count != expectedCount {
		return fmt.Errorf(
			"%s is not empty: it was imported from this input earlier, and now has %d versions instead of %d",
			c.formatBucket(),
			count,
			expectedCount,
		)
	}
	return c.printSummary("Changed nothing: an earlier run imported", expectedCount)
}

func (c *bulkCommand) cancelImport(ctx context.Context) error {
	response, err := c.region.CancelImport(ctx, &cellindexv1.CancelImportRequest{Account: c.account, Bucket: c.bucket})
	if err != nil {
		return err
	}
	summary := c.formatBucket() + " has no incomplete import"
	if response.Canceled {
		summary = "Canceled the import of " + c.formatBucket()
	}
	return printResult(c.env, response, printLine(summary))
}
