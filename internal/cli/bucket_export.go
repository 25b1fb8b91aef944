package cli

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cli/bucketfile"
)

func newBucketExportCommand(env *environment) *cobra.Command {
	keys := &cellindexv1.KeyRange{}
	exportBucket := func(c *bulkCommand, ctx context.Context) error { return c.exportBucket(ctx, keys) }
	command := &cobra.Command{
		Use:   "export " + string(bucketAddress) + " FILE",
		Short: "Write every version of a bucket as JSON Lines",
		Long: `Write a snapshot of a bucket while it serves: one line for each version and delete
marker, with every field, by key and then newest first. Open multipart uploads are not
included. A split bucket has one snapshot per partition. If a node fails, the export
continues with a new snapshot. With a change feed, the summary has the cursor of the
changes that the file lacks.
FILE is replaced only by a complete export; - is the standard output.`,
		Example: "  cellindex bucket export acme/photos photos.jsonl",
		Args:    cobra.ExactArgs(2),
		RunE:    newBulkRunner(env, exportBucket),
	}
	command.Flags().StringVar(&keys.Start, "start-key", "", "Export only the keys from `KEY` on")
	command.Flags().StringVar(&keys.End, "end-key", "", "Export only the keys below `KEY`")
	return command
}

func (c *bulkCommand) exportBucket(ctx context.Context, keys *cellindexv1.KeyRange) error {
	request := &cellindexv1.ExportBucketRequest{Account: c.account, Bucket: c.bucket, Keys: keys}
	return c.writeFile(func(visit func(*cellindexv1.ExportBucketResponse) error) error {
		return simplifyRPCError(c.region.ExportBucket(ctx, request, visit))
	})
}

// exportSummary is the result of an export to a file.
type exportSummary struct {
	VersionCount  int64  `json:"versionCount"`
	SnapshotCount int    `json:"snapshotCount"`
	ChangeCursor  []byte `json:"changeCursor,omitempty"`
}

// formatDetails returns the lines that follow the count.
func (s *exportSummary) formatDetails() (text string) {
	if s.SnapshotCount > 1 {
		text = fmt.Sprintf("They are from %d snapshots of consecutive keys\n", s.SnapshotCount)
	}
	if len(s.ChangeCursor) > 0 {
		text += "Change cursor: " + base64.StdEncoding.EncodeToString(s.ChangeCursor) + "\n"
	}
	return text
}

func (c *bulkCommand) writeFile(scanPages bucketfile.PageScanner) error {
	var summary exportSummary
	scanAndSummarize := func(visit func(*cellindexv1.ExportBucketResponse) error) error {
		return scanPages(func(page *cellindexv1.ExportBucketResponse) error {
			if summary.ChangeCursor = page.ChangeCursor; page.Snapshot != nil || summary.SnapshotCount == 0 {
				summary.SnapshotCount++
			}
			return visit(page)
		})
	}
	write := func(output io.Writer) (err error) {
		summary.VersionCount, err = bucketfile.Write(output, scanAndSummarize, func(count, totalCount int64) {
			c.reportProgress("exported %s of %s versions", count, totalCount)
		})
		return err
	}
	if c.path == standardStreamPath || isPathOf(c.path, c.env.stdout) {
		err := write(c.env.stdout)
		if err == nil {
			fmt.Fprint(c.env.stderr, summary.formatDetails())
		}
		return err
	}
	if err := replaceFile(c.path, write); err != nil {
		return err
	}
	text := c.formatSummary("Exported", summary.VersionCount) + "\n" + summary.formatDetails()
	return printResult(c.env, summary, printLine(strings.TrimSuffix(text, "\n")))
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

// maxLinkCount is the number of symbolic links that Linux follows in one path.
const maxLinkCount = 40

// findDescriptor returns the file descriptor that path names, as /dev/fd/3 and /dev/stderr do.
func findDescriptor(path string) (descriptor int, isFound bool) {
	descriptorDirectory, err := filepath.EvalSymlinks("/dev/fd")
	for linkCount := 0; err == nil && linkCount <= maxLinkCount; linkCount++ {
		directory, _ := filepath.EvalSymlinks(filepath.Dir(path)) // If this fails, so does the later open.
		if directory == descriptorDirectory {
			descriptor, err := strconv.Atoi(filepath.Base(path))
			return descriptor, err == nil
		}
		if path, err = os.Readlink(path); !filepath.IsAbs(path) {
			path = filepath.Join(directory, path)
		}
	}
	return 0, false
}

// openStream returns nil unless path names a file descriptor, a pipe or a device.
func openStream(path string) (*os.File, error) {
	descriptor, isDescriptor := findDescriptor(path)
	if !isDescriptor {
		if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
			return os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		}
		return nil, nil
	}
	// The descriptors of the process itself, such as its connections, have FD_CLOEXEC.
	if flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFD, 0); err != nil || flags&unix.FD_CLOEXEC != 0 {
		return nil, fmt.Errorf("%s is file descriptor %d, which the command has not inherited", path, descriptor)
	}
	// A duplicate shares the caller's offset, whereas opening path would start a new one.
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("duplicate %s: %w", path, err)
	}
	return os.NewFile(uintptr(duplicate), path), nil
}

// replaceFile is atomic, except for the paths of openStream. It replaces the target of a link.
func replaceFile(path string, write func(io.Writer) error) error {
	switch stream, err := openStream(path); {
	case err != nil:
		return err
	case stream != nil:
		return errors.Join(write(stream), stream.Close())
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
