// Package bucketfile reads and writes the versions of a bucket as JSON Lines.
package bucketfile

import (
	"context"
	"errors"
	"fmt"
	"io"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell/index"
)

// SortedFile holds the versions of a valid file in the order that an import needs. They
// are in a temporary file, which the system deletes however the process ends.
type SortedFile struct {
	// Digest identifies the content of the file.
	Digest       string
	VersionCount int64
	// Versioning is what a line states or, without one, what the versions need.
	Versioning cellindexv1.Bucket_Versioning

	runs *runFile
}

// Read checks and sorts all of input. Its error names an invalid line. The caller must close the result.
func Read(ctx context.Context, input io.Reader, reportProgress func(lineCount int64)) (*SortedFile, error) {
	runs, err := createRunFile()
	if err != nil {
		return nil, err
	}
	f := &SortedFile{runs: runs}
	f.Digest, err = parseInput(ctx, input, runs, reportProgress)
	if err == nil {
		err = f.checkHistories(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// checkHistories checks what depends on several lines, and sets VersionCount and Versioning.
func (f *SortedFile) checkHistories(ctx context.Context) error {
	var newest, versioningLine line
	var lineNumbers map[string]int64
	needsVersioning := false
	for current, err := range f.runs.mergeRuns {
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		f.VersionCount++
		needsVersioning = needsVersioning || index.NeedsVersioning(current.ObjectVersion)
		if stated := current.BucketVersioning; stated != cellindexv1.Bucket_UNVERSIONED && stated != f.Versioning {
			if versioningLine.number != 0 {
				return fmt.Errorf("line %d: bucketVersioning is %v, expected %v as in line %d",
					current.number, stated, f.Versioning, versioningLine.number)
			}
			f.Versioning, versioningLine = stated, current
		}
		if current.Key != newest.GetKey() {
			newest, lineNumbers = current, nil
			continue
		}
		if lineNumbers == nil {
			lineNumbers = map[string]int64{index.GetVersionID(newest.ObjectVersion): newest.number}
		}
		id := index.GetVersionID(current.ObjectVersion)
		if other := lineNumbers[id]; other != 0 {
			return newConflictError(current.number, other, fmt.Sprintf("version %q of key %q", id, current.Key))
		}
		if current.IsLatest {
			return newConflictError(
				current.number,
				newest.number,
				fmt.Sprintf("the latest version of key %q", current.Key),
			)
		}
		lineNumbers[id] = current.number
	}
	if needsVersioning && f.Versioning == cellindexv1.Bucket_UNVERSIONED {
		f.Versioning = cellindexv1.Bucket_ENABLED
	}
	return nil
}

func newConflictError(lineNumber, otherNumber int64, subject string) error {
	return fmt.Errorf(
		"line %d: %s is already in line %d",
		max(lineNumber, otherNumber),
		subject,
		min(lineNumber, otherNumber),
	)
}

// Versions is an iterator over the versions, by key and then newest first.
func (f *SortedFile) Versions(yield func(*cellindexv1.ObjectVersion, error) bool) {
	f.runs.mergeRuns(func(next line, err error) bool { return yield(next.ObjectVersion, err) })
}

// Close frees the temporary file.
func (f *SortedFile) Close() error { return f.runs.file.Close() }
