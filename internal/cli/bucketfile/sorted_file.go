// Package bucketfile reads and writes the versions of a bucket as JSON Lines.
//
// Read sorts the lines in a temporary file. Its memory grows only by one read buffer per sorted run.
package bucketfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// SortedFile holds the versions of a valid file in the order that an import needs.
type SortedFile struct {
	// Digest identifies the content of the file.
	Digest       string
	VersionCount int64
	Versioning   cellindexv1.Bucket_Versioning
	// Configuration is nil unless a line has one.
	Configuration *cellindexv1.BucketConfiguration

	runs *runFile
}

// Read sorts all of input, and makes those checks of a cell that need no memory per line, so that they fail
// early. Its error names an invalid line. The caller must close the result.
func Read(
	ctx context.Context, input io.Reader, options *cellindexv1.ImportOptions, reportProgress func(lineCount int64),
) (*SortedFile, error) {
	runs, err := createRunFile()
	if err != nil {
		return nil, err
	}
	f := &SortedFile{runs: runs}
	f.Digest, err = parseInput(ctx, input, runs, reportProgress)
	if err == nil {
		err = f.checkLines(ctx, options)
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// checkLines also sets the fields that describe the bucket.
func (f *SortedFile) checkLines(ctx context.Context, options *cellindexv1.ImportOptions) error {
	lines := checker{options: options}
	for current, err := range f.runs.mergeRuns {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if err := lines.addLine(current); err != nil {
			return fmt.Errorf("line %d: %w", current.LineNumber, err)
		}
	}
	f.VersionCount, f.Versioning = lines.versions.VersionCount, lines.getVersioning()
	f.Configuration = lines.configurationLine.GetBucketConfiguration()
	return cmp.Or(lines.versions.CheckLocks(f.Configuration), lines.checkConfirmations())
}

// Versions is an iterator over the versions, by key and then newest first.
func (f *SortedFile) Versions(yield func(*cellindexv1.ObjectVersion, error) bool) {
	f.SelectVersions(nil)(yield)
}

// Close frees the temporary file.
func (f *SortedFile) Close() error { return f.runs.file.Close() }
