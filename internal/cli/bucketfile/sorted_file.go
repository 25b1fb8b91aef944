// Package bucketfile reads and writes the versions of a bucket as JSON Lines.
//
// Read sorts twice in temporary files: the lines by key, and fingerprints of their
// locations and version IDs. Its memory grows only by one read buffer per sorted run.
package bucketfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// Options configures Read.
type Options struct {
	// ConfirmedCount, unless it is nil, is the number of versions that the input must have.
	// It replaces the checks for missing lines, except that of each key's latest version.
	ConfirmedCount *int64
	// AllowSharedLocations accepts one location under several keys.
	AllowSharedLocations bool
	// AllowMissingLocations accepts a version with a size and no location.
	AllowMissingLocations bool
	// ConfirmBytesExist accepts a version that is older than garbage which the destination no longer lists.
	ConfirmBytesExist bool
	// ScanGarbage passes the garbage records of the destination to visit.
	ScanGarbage    func(visit func(*cellindexv1.ExportGarbageResponse) error) error
	ReportProgress func(lineCount int64)
}

// SortedFile holds the versions of a valid file in the order that an import needs.
type SortedFile struct {
	// Digest identifies the content of the file.
	Digest       string
	VersionCount int64
	Versioning   cellindexv1.Bucket_Versioning

	runs *runFile[line]
}

// Read checks and sorts all of input. Its error names an invalid line. The caller must close the result.
func Read(ctx context.Context, input io.Reader, options Options) (*SortedFile, error) {
	runs, err := createRunFile(lineFormat)
	if err != nil {
		return nil, err
	}
	f := &SortedFile{runs: runs}
	f.Digest, err = parseInput(ctx, input, runs, options.ReportProgress)
	if err == nil {
		err = f.checkLines(ctx, options)
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// checkLines also sets VersionCount and Versioning.
func (f *SortedFile) checkLines(ctx context.Context, options Options) error {
	claimRuns, err := createRunFile(claimFormat)
	if err != nil {
		return err
	}
	defer claimRuns.file.Close()
	lines := checker{options: options, claims: claimSet{runs: claimRuns}}
	for current, err := range f.runs.mergeRuns {
		if err := cmp.Or(err, lines.claims.err, ctx.Err()); err != nil {
			return err
		}
		if err := lines.addLine(current); err != nil {
			return fmt.Errorf("line %d: %w", current.number, err)
		}
	}
	f.VersionCount, f.Versioning = lines.versionCount, lines.getVersioning()
	if err := lines.checkCompleteness(); err != nil {
		return err
	}
	if err := options.ScanGarbage(lines.addGarbage); err != nil {
		return fmt.Errorf("read the garbage records of the bucket: %w", err)
	}
	return f.checkClaims(ctx, &lines.claims)
}

func (f *SortedFile) checkClaims(ctx context.Context, claims *claimSet) error {
	found, err := claims.findConflict(ctx)
	if found == nil {
		return err
	}
	for current, err := range f.runs.mergeRuns {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if current.number == found.second.lineNumber {
			return found.describe(current)
		}
	}
	return fmt.Errorf("the temporary file lacks line %d", found.second.lineNumber)
}

// Versions is an iterator over the versions, by key and then newest first.
func (f *SortedFile) Versions(yield func(*cellindexv1.ObjectVersion, error) bool) {
	f.runs.mergeRuns(func(next line, err error) bool {
		return (err == nil && next.isEmptyBucket()) || yield(next.ObjectVersion, err)
	})
}

// Close frees the temporary file.
func (f *SortedFile) Close() error { return f.runs.file.Close() }
