package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cli/bucketfile"
)

// incompleteExportLine makes an import refuse the output of a failed export.
const incompleteExportLine = "error: the export failed, and the lines above are incomplete"

func newBucketExportCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "export " + string(bucketAddress) + " FILE",
		Short: "Write every version of a bucket as JSON Lines",
		Long: `Write one consistent snapshot of a bucket while it serves: one line for each version
and delete marker, with every field, by key and then newest first. Open multipart
uploads are not included. FILE is replaced only by a complete export; - is the
standard output.`,
		Example: "  cellindex bucket export acme/photos photos.jsonl",
		Args:    cobra.ExactArgs(2),
		RunE:    newBulkRunner(env, (*bulkCommand).exportBucket),
	}
}

func (c *bulkCommand) exportBucket(ctx context.Context) error {
	return c.writeFile(func(output io.Writer) (int64, error) { return c.writeVersions(ctx, output) })
}

func (c *bulkCommand) writeFile(writeVersions func(io.Writer) (versionCount int64, err error)) error {
	var versionCount int64
	write := func(output io.Writer) (err error) {
		versionCount, err = writeVersions(output)
		if err != nil && versionCount > 0 {
			fmt.Fprintln(output, incompleteExportLine)
		}
		return err
	}
	if c.path == standardStreamPath {
		return write(c.env.stdout)
	}
	if err := replaceFile(c.path, write); err != nil {
		return err
	}
	return c.printSummary("Exported", versionCount)
}

// replaceFile is atomic unless path is a link, a pipe or a device.
func replaceFile(path string, write func(io.Writer) error) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_TRUNC, 0)
		if err != nil {
			return err
		}
		return errors.Join(write(file), file.Close())
	}
	file, err := renameio.NewPendingFile(
		path,
		renameio.WithTempDir(filepath.Dir(path)),
		renameio.WithExistingPermissions(),
	)
	if err != nil {
		return err
	}
	err = write(file)
	if err == nil {
		err = file.CloseAtomicallyReplace()
	}
	return errors.Join(err, file.Cleanup())
}

func (c *bulkCommand) writeVersions(ctx context.Context, output io.Writer) (versionCount int64, _ error) {
	err := c.bulk.Export(ctx, c.account, c.bucket, func(page *cellindexv1.ExportBucketResponse) error {
		lines, err := bucketfile.EncodeLines(page.Versions)
		if err != nil {
			return err
		}
		versionCount += int64(len(page.Versions))
		c.reportProgress("exported %s of %s versions", versionCount, page.TotalVersionCount)
		_, err = output.Write(lines)
		return err
	})
	return versionCount, simplifyRPCError(err)
}
