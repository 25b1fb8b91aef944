package bucketfile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell/index"
)

const linesPerEncoder = 64

// PageScanner passes the pages of an export to visit, of which there is at least one.
type PageScanner func(visit func(*cellindexv1.ExportBucketResponse) error) error

// Write writes an export. Its first line states the number of versions of the first partition, and the last line
// of each partition that of the next. Read therefore detects a truncation however the writer has ended.
func Write(output io.Writer, scanPages PageScanner, reportProgress func(count, totalCount int64)) (int64, error) {
	var count, totalCount int64
	// firstLine has the settings of the bucket. lastLine is not yet written.
	var firstLine, lastLine *cellindexv1.ObjectVersion
	buffered := bufio.NewWriter(output)
	writeLines := func(versions ...*cellindexv1.ObjectVersion) error {
		lines, err := encodeLines(versions)
		if err == nil {
			_, err = buffered.Write(lines)
		}
		return err
	}
	err := scanPages(func(page *cellindexv1.ExportBucketResponse) error {
		if firstLine == nil || page.Partition != nil {
			totalCount += page.TotalVersionCount
			if firstLine == nil {
				firstLine = &cellindexv1.ObjectVersion{
					BucketVersioning:    page.Versioning,
					BucketConfiguration: index.ExtractFurtherSettings(page.Configuration),
				}
			}
			announcer := cmp.Or(lastLine, firstLine)
			announcer.BucketVersionCount = new(announcer.GetBucketVersionCount() + page.TotalVersionCount)
		}
		versions := page.Versions
		if len(versions) == 0 {
			return nil
		}
		count += int64(len(versions))
		reportProgress(count, totalCount)
		if first := versions[0]; lastLine == nil {
			first.BucketVersionCount = firstLine.BucketVersionCount
			first.BucketConfiguration = firstLine.BucketConfiguration
		} else {
			first.BucketVersioning, first.BucketVersionCount = cellindexv1.Bucket_UNVERSIONED, nil
			versions = slices.Insert(slices.Clip(versions), 0, lastLine)
		}
		lastLine = versions[len(versions)-1]
		return writeLines(versions[:len(versions)-1]...)
	})
	if err == nil && count != totalCount {
		err = fmt.Errorf("the export has %d versions, expected %d", count, totalCount)
	}
	if err == nil {
		err = writeLines(cmp.Or(lastLine, firstLine))
	}
	return count, cmp.Or(err, buffered.Flush())
}

// encodeLines returns one line for each of versions. It uses several cores, because
// it takes much longer than reading them from a store.
func encodeLines(versions []*cellindexv1.ObjectVersion) ([]byte, error) {
	groups := slices.Collect(slices.Chunk(versions, linesPerEncoder))
	encoded := make([][]byte, len(groups))
	var encoders errgroup.Group
	for i, group := range groups {
		encoders.Go(func() (err error) {
			var output bytes.Buffer
			for _, version := range group {
				err = cmp.Or(err, appendLine(&output, version))
			}
			encoded[i] = output.Bytes()
			return err
		})
	}
	err := encoders.Wait()
	return bytes.Join(encoded, nil), err
}

func appendLine(output *bytes.Buffer, version *cellindexv1.ObjectVersion) error {
	// JSON would silently omit them.
	if hasUnknownFields(version) || hasUnknownFields(version.ExtendedAttributes) ||
		hasUnknownFields(version.BucketConfiguration) {
		return fmt.Errorf("the line of key %q has a field that this command does not know; upgrade it", version.Key)
	}
	encoded, err := protojson.Marshal(version)
	if err != nil {
		return err
	}
	// protojson varies its spaces between builds, which would make equal exports differ.
	return errors.Join(json.Compact(output, encoded), output.WriteByte('\n'))
}

func hasUnknownFields(message proto.Message) bool {
	return len(message.ProtoReflect().GetUnknown()) > 0
}
