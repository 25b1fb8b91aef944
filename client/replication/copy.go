package replication

import (
	"cmp"
	"context"
	"iter"
	"strings"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// chunkDuration separates two reads of the feed during a copy. The copy of a large bucket can
// therefore take longer than the feed retains its changes, and holds no snapshot for long.
const chunkDuration = 2 * time.Second

// copyChunk makes the keys from NextKey on equal to the source's, until chunkDuration has passed.
func (r *replicator) copyChunk(ctx context.Context) error {
	usage, err := r.fetchUsage(ctx, r.Source)
	if err != nil {
		return err
	}
	r.progress.TotalCount = countVersions(usage)
	endTime := time.Now().Add(chunkDuration)
	r.reportProgress()
	var differences batch
	applyDifferences := func() error {
		if err := r.checkExportedSource(ctx); err != nil {
			return err
		}
		err := r.applyBatch(ctx, &differences)
		if differences = (batch{}); err == nil {
			r.recordProgress()
		}
		return err
	}
	var nextKey, previousKey string
	readTime := time.Now()
	for step, err := range r.compareKeys(ctx, &cellindexv1.KeyRange{Start: r.checkpoint.NextKey}) {
		if err != nil {
			return err
		}
		if readDuration := time.Since(readTime); previousKey == "" && readDuration > chunkDuration/2 {
			// The next chunk would read the rest of these windows again, and also have no time left.
			endTime = time.Now().Add(readDuration)
		}
		if step.key != previousKey && previousKey != "" && !time.Now().Before(endTime) {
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
	// isCopied means that the standby has the version.
	isCopied, isEqual bool
}

// compareKeys merges exports of both buckets. The caller may apply each write at once.
func (r *replicator) compareKeys(ctx context.Context, keys *cellindexv1.KeyRange) iter.Seq2[comparison, error] {
	return func(yield func(comparison, error) bool) {
		originals, copies := r.openExport(ctx, r.Source, keys), r.openExport(ctx, r.Destination, keys)
		// The write ID of a null version of format version 1 can be out of order, so it is matched by its key.
		var keyWithNullVersion string
		var newer *cellindexv1.ObjectVersion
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
				step.isCopied = true
				copies.advance()
			} else {
				step.write = write{key: original.Key, versionID: original.VersionId, version: original}
				step.isOldest = newer.GetKey() == original.Key && newer.WriteId <= original.WriteId
				newer = original
				if originals.advance(); order == 0 {
					step.isCopied, step.isEqual = true, areEqual(original, copied)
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
