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

// Write writes an export. Its first line states the number of versions, so that Read
// detects a truncation however the writer has ended.
func Write(output io.Writer, scanPages PageScanner, reportProgress func(count, totalCount int64)) (int64, error) {
	var count int64
	var first *cellindexv1.ObjectVersion
	buffered := bufio.NewWriter(output)
	err := scanPages(func(page *cellindexv1.ExportBucketResponse) error {
		versions := page.Versions
		if first == nil {
			if len(versions) == 0 {
				versions = []*cellindexv1.ObjectVersion{{BucketVersioning: page.Versioning}}
			}
			first = versions[0]
			first.BucketVersionCount = new(page.TotalVersionCount)
			first.BucketConfiguration = index.ExtractFurtherSettings(page.Configuration)
		}
		lines, err := encodeLines(versions)
		if err != nil {
			return err
		}
		count += int64(len(page.Versions))
		reportProgress(count, page.TotalVersionCount)
		_, err = buffered.Write(lines)
		return err
	})
	if err == nil && count != first.GetBucketVersionCount() {
		err = fmt.Errorf("the export has %d versions, expected %d", count, first.GetBucketVersionCount())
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
