package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"regexp"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cli/bucketfile"
)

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
	return c.writeFile(func(visit func(*cellindexv1.ExportBucketResponse) error) error {
		return simplifyRPCError(c.bulk.Export(ctx, c.account, c.bucket, visit))
	})
}

func (c *bulkCommand) writeFile(scanPages bucketfile.PageScanner) error {
	var versionCount int64
	write := func(output io.Writer) (err error) {
		versionCount, err = bucketfile.Write(output, scanPages, func(count, totalCount int64) {
			c.reportProgress("exported %s of %s versions", count, totalCount)
		})
		return err
	}
	if c.path == standardStreamPath || isPathOf(c.path, c.env.stdout) {
		return write(c.env.stdout)
	}
	if err := replaceFile(c.path, write); err != nil {
		return err
	}
	return c.printSummary("Exported", versionCount)
}

// isPathOf reports whether output is an open file that path names, as /dev/stdout does.
func isPathOf(path string, output io.Writer) bool {
	file, isFile := output.(*os.File)
	if !isFile {
		return false
	}
	opened, openedErr := file.Stat()
	named, namedErr := os.Stat(path)
	return openedErr == nil && namedErr == nil && os.SameFile(opened, named)
}

// descriptorPathPattern matches the paths of inherited file descriptors, whose files the caller has opened.
var descriptorPathPattern = regexp.MustCompile(`^/(dev/std(out|err)|(dev|proc/self)/fd/\d+)$`)

// replaceFile is atomic, but appends to a pipe, a device or a file descriptor. It replaces the target of a link.
func replaceFile(path string, write func(io.Writer) error) error {
	if info, err := os.Stat(path); err == nil && (!info.Mode().IsRegular() || descriptorPathPattern.MatchString(path)) {
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			return err
		}
		return errors.Join(write(file), file.Close())
	}
	if _, err := os.Lstat(path); err == nil {
		if path, err = filepath.EvalSymlinks(path); err != nil {
			return err
		}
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
