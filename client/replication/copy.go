package replication

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"strings"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

// chunkDuration separates two reads of the feed during a copy. The copy of a large bucket can
// therefore take longer than the feed retains its changes, and holds no snapshot for long.
const chunkDuration = 2 * time.Second

var errStopped = errors.New("the reader has stopped")

// copyChunk makes the keys from NextKey on equal to the source's, until chunkDuration has passed.
func (r *replicator) copyChunk(ctx context.Context) error {
	if len(r.checkpoint.Cursor) == 0 {
		if err := r.startCursor(ctx); err != nil {
			return err
		}
	}
	usage, err := r.fetchUsage(ctx, r.Source)
	if err != nil {
		return err
	}
	r.progress.TotalCount = countVersions(usage)
	startTime := time.Now()
	r.reportProgress()
	var differences batch
	applyDifferences := func() error {
		err := r.applyBatch(ctx, &differences)
		if differences = (batch{}); err == nil {
			r.recordProgress()
		}
		return err
	}
	var nextKey, previousKey string
	for step, err := range r.compareKeys(ctx, &cellindexv1.KeyRange{Start: r.checkpoint.NextKey}) {
		if err != nil {
			return err
		}
		if step.key != previousKey && previousKey != "" && time.Since(startTime) >= chunkDuration {
			nextKey = step.key
			break
		}
		if previousKey = step.key; step.version != nil {
			r.progress.ComparedCount++
		}
		if !step.isEqual {
			differences.add(step.write)
		}
		if differences.isFull() {
			if err := applyDifferences(); err != nil {
				return err
			}
		}
	}
	if err := applyDifferences(); err != nil {
		return err
	}
	r.checkpoint.NextKey, r.checkpoint.IsCopied, r.isCheckpointStored = nextKey, nextKey == "", false
	return nil
}

// comparison is one version of either bucket, with the write that makes the standby have it or lack it.
type comparison struct {
	write
	isEqual bool
}

// compareKeys merges exports of both buckets. The caller may apply each write at once.
func (r *replicator) compareKeys(ctx context.Context, keys *cellindexv1.KeyRange) iter.Seq2[comparison, error] {
	return func(yield func(comparison, error) bool) {
		originals, copies := r.openExport(ctx, r.Source, keys), r.openExport(ctx, r.Destination, keys)
		defer originals.stop()
		defer copies.stop()
		// The write ID of a null version of format version 1 can be out of order, so it is matched by its key.
		var keyWithNullVersion string
		for {
			original, copied := originals.peek(), copies.peek()
			if err := cmp.Or(originals.err, copies.err); err != nil {
				yield(comparison{}, err)
				return
			}
			if original == nil && copied == nil {
				return
			}
			var step comparison
			if order := compareVersions(original, copied); order > 0 {
				step.write = write{key: copied.Key, versionID: copied.VersionId, ifWriteID: &copied.WriteId}
				step.isEqual = copied.VersionId == nullVersionID && copied.Key == keyWithNullVersion
				copies.advance()
			} else {
				step.write = write{key: original.Key, versionID: original.VersionId, version: original}
				if originals.advance(); order == 0 {
					step.isEqual = areEqual(original, copied)
					copies.advance()
				}
				if original.VersionId == nullVersionID {
					keyWithNullVersion = original.Key
				}
			}
			if !yield(step, nil) {
				return
			}
		}
	}
}

// compareVersions orders as an export does, and nil last. A copy with the write ID
// of an original and another version ID comes first, because it must be removed first.
func compareVersions(original, copied *cellindexv1.ObjectVersion) int {
	switch {
	case copied == nil:
		return -1
	case original == nil:
		return +1
	}
	order := cmp.Or(strings.Compare(original.Key, copied.Key), cmp.Compare(copied.WriteId, original.WriteId))
	if order == 0 && original.VersionId != copied.VersionId {
		return +1
	}
	return order
}

// areEqual ignores the fields that describe a line of an export. It modifies them in copied.
func areEqual(original, copied *cellindexv1.ObjectVersion) bool {
	copied.IsLatest, copied.NewerVersionCount = original.IsLatest, original.NewerVersionCount
	copied.BucketVersioning, copied.BucketVersionCount = original.BucketVersioning, original.BucketVersionCount
	return original.EqualVT(copied)
}

// exportReader returns the versions of an export one at a time.
type exportReader struct {
	readPage func() (*cellindexv1.ExportBucketResponse, error, bool)
	stop     func()
	versions []*cellindexv1.ObjectVersion
	err      error
}

func (r *replicator) openExport(ctx context.Context, region *client.Client, keys *cellindexv1.KeyRange) *exportReader {
	request := &cellindexv1.ExportBucketRequest{Account: r.Account, Bucket: r.Bucket, Keys: keys}
	// A position makes the export fail for a later bucket with the name.
	request.Position = &cellindexv1.ExportPosition{BucketId: r.destinationID}
	if region == r.Source {
		request.Position.BucketId = r.checkpoint.SourceBucketID
	}
	reader := &exportReader{}
	reader.readPage, reader.stop = iter.Pull2(func(yield func(*cellindexv1.ExportBucketResponse, error) bool) {
		err := region.ExportBucket(ctx, request, func(page *cellindexv1.ExportBucketResponse) error {
			if !yield(page, nil) {
				return errStopped
			}
			return nil
		})
		if err != nil && !errors.Is(err, errStopped) {
			yield(nil, err)
		}
	})
	return reader
}

// peek returns nil after the last version or an error.
func (e *exportReader) peek() *cellindexv1.ObjectVersion {
	for len(e.versions) == 0 {
		page, err, isOpen := e.readPage()
		if e.err = cmp.Or(e.err, err); !isOpen || err != nil {
			return nil
		}
		e.versions = page.Versions
	}
	return e.versions[0]
}

func (e *exportReader) advance() { e.versions = e.versions[1:] }
