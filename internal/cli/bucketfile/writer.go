package bucketfile

import (
	"cmp"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/router/apijson"
)

const writeSize = 64 << 10

// PageScanner passes the pages of an export to visit, of which there is at least one.
type PageScanner func(visit func(*cellindexv1.ExportBucketResponse) error) error

// fileWriter states the number of versions ahead of them, as far as it is known.
//
// Invariant: until the last line, the stated counts add up to more than the written lines. Read
// therefore detects a truncation however the writer has ended.
type fileWriter struct {
	output  io.Writer
	encoded []byte
	// settings is the line of an empty bucket. heldLine is the last version so far, which is not yet encoded.
	settings, heldLine *line
	// expectedCount adds up the snapshots' total_version_count.
	count, statedCount, expectedCount int64
	// revision is the highest of the snapshots' configurations.
	revision uint64
}

// Write writes an export, and returns the number of its versions. The totalCount for reportProgress can rise.
func Write(output io.Writer, scanPages PageScanner, reportProgress func(count, totalCount int64)) (int64, error) {
	w := fileWriter{output: output}
	err := scanPages(func(page *cellindexv1.ExportBucketResponse) error {
		err := w.addPage(page)
		reportProgress(w.count, w.statedCount)
		return err
	})
	if err != nil {
		return w.count, err
	}
	w.stateCount(w.count) // It falls if a resumed export has found versions deleted.
	if err := w.encodeLine(cmp.Or(w.heldLine, w.settings)); err != nil {
		return w.count, err
	}
	return w.count, w.flush()
}

func (w *fileWriter) addPage(page *cellindexv1.ExportBucketResponse) error {
	if w.settings == nil || page.Snapshot != nil {
		w.expectedCount += page.TotalVersionCount
	}
	if w.settings == nil {
		w.settings = &line{
			BucketVersioning:    page.Versioning,
			BucketConfiguration: index.ExtractFurtherSettings(page.Configuration),
			BucketVersionCount:  new(int64(0)),
		}
		w.revision = page.Configuration.GetRevision()
	}
	w.stateNewerSettings(page)
	w.count += int64(len(page.Versions))
	w.stateCount(max(w.expectedCount, w.count))
	for _, version := range page.Versions {
		previous := w.heldLine
		if w.heldLine = version; previous == nil {
			version.BucketVersioning = w.settings.BucketVersioning
			version.BucketConfiguration = w.settings.BucketConfiguration
			version.BucketVersionCount = w.settings.BucketVersionCount
			continue
		}
		version.BucketVersioning, version.BucketVersionCount = cellindexv1.Bucket_UNVERSIONED, nil
		if err := w.encodeLine(previous); err != nil {
			return err
		}
	}
	if len(w.encoded) < writeSize {
		return nil
	}
	return w.flush()
}

// stateNewerSettings replaces the settings of earlier snapshots, which may not permit the versions of page.
func (w *fileWriter) stateNewerSettings(page *cellindexv1.ExportBucketResponse) {
	if page.Configuration.GetRevision() <= w.revision {
		return
	}
	w.revision = page.Configuration.Revision
	newer := cmp.Or(index.ExtractFurtherSettings(page.Configuration), &cellindexv1.BucketConfiguration{})
	newer.Revision = w.revision
	next := cmp.Or(w.heldLine, w.settings)
	next.BucketVersioning, next.BucketConfiguration = page.Versioning, newer
}

// stateCount makes the counts add up to totalCount, in the first line that is not yet encoded.
func (w *fileWriter) stateCount(totalCount int64) {
	if totalCount != w.statedCount {
		next := cmp.Or(w.heldLine, w.settings)
		next.BucketVersionCount, w.statedCount = new(next.GetBucketVersionCount()+totalCount-w.statedCount), totalCount
	}
}

func (w *fileWriter) encodeLine(version *line) error {
	// JSON would silently omit them.
	if hasUnknownFields(version) ||
		(version.ExtendedAttributes != nil && hasUnknownFields(version.ExtendedAttributes)) ||
		(version.BucketConfiguration != nil && hasUnknownFields(version.BucketConfiguration)) {
		return fmt.Errorf("the line of key %q has a field that this command does not know; upgrade it", version.Key)
	}
	encoded, err := apijson.AppendVersion(w.encoded, version)
	w.encoded = append(encoded, '\n')
	return err
}

func (w *fileWriter) flush() error {
	_, err := w.output.Write(w.encoded)
	w.encoded = w.encoded[:0]
	return err
}

func hasUnknownFields(message proto.Message) bool {
	return len(message.ProtoReflect().GetUnknown()) > 0
}
