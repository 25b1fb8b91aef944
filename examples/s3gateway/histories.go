package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// A recovery of a cell can lose acknowledged writes, whose locations the index never delivers as garbage.
// It also changes the history ID of their buckets, so the collector then resolves their labels again.
//
// Invariant: a bucket's file in historiesDirectory has a label with the history ID in which all of the bucket's
// blobs were last known to the index or unresolved, or with an earlier one. Each partition of a split bucket has its
// own history, so it gets a further file, whose label has its first key.

// directoryBatchSize bounds the memory of a scan of ownersDirectory.
const directoryBatchSize = 1024

func formatHistoryName(bucket owner) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(bucket.Account+"/"+bucket.Bucket)))
}

// registerBucket makes the collector watch the bucket of written, unless it does already.
func (s blobStore) registerBucket(written label) error {
	return s.registerHistory(formatHistoryName(written.owner), written)
}

// registerPartition makes the collector watch partition if it watches the bucket. The file starts with the history
// ID 0, so it also covers the recoveries before the call.
func (c collector) registerPartition(ctx context.Context, partition *cellindexv1.Span) error {
	bucketSpan := &cellindexv1.Span{First: partition.First, Last: partition.First}
	page, err := c.index.ScanBuckets(ctx, &cellindexv1.ScanBucketsRequest{Span: bucketSpan, OmitUsage: true})
	if err != nil || len(page.Buckets) == 0 {
		return err
	}
	start := owner{page.Buckets[0].Account, page.Buckets[0].Name, partition.StartKey}
	bucketName := formatHistoryName(start)
	if _, err := os.Stat(c.blobs.getPath(historiesDirectory, bucketName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	name := fmt.Sprintf("%s-%x", bucketName, sha256.Sum256([]byte(start.Key)))
	return c.blobs.registerHistory(name, label{owner: start})
}

func (s blobStore) registerHistory(name string, written label) error {
	if _, err := os.Stat(s.getPath(historiesDirectory, name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	source, err := s.receiveLabel(written)
	if err != nil {
		return err
	}
	defer s.discardIncoming(source)
	err = s.linkFile(incomingDirectory, source, historiesDirectory, name)
	return cmp.Or(err, s.syncDirectories(historiesDirectory))
}

// historyIDsByBucket holds the new history IDs of the partitions of each bucket, by formatHistoryName.
type historyIDsByBucket map[string][]uint64

// checkHistories marks the labels of the buckets that have a new history as unresolved. It skips a bucket
// that the index has never had, because an import can bring back all objects of one that was lost.
func (c collector) checkHistories(ctx context.Context, buckets labelsByName) (err error) {
	changed, newIDs := labelsByName{}, historyIDsByBucket{}
	for name, known := range buckets {
		current, callErr := c.index.GetBucket(ctx, &cellindexv1.GetBucketRequest{
			Account: known.Account, Bucket: known.Bucket, Key: known.Key, OmitSpanTime: true,
		})
		if callErr != nil && !errors.Is(callErr, cellindexv1.Error_NO_SUCH_BUCKET) {
			err = errors.Join(err, callErr)
			continue
		}
		newID, storedID := current.GetHistoryId(), current.GetHistoryId()
		if callErr != nil {
			// The complement makes the collector repeat the labels once a restore has brought the bucket back.
			newID = cellindexv1.AsError(callErr).DeletedHistoryId
			storedID = ^newID
		}
		if (callErr == nil || newID != 0) && known.HistoryID != newID && known.HistoryID != storedID {
			known.HistoryID = storedID
			changed[name] = known
			bucketName := formatHistoryName(known.owner)
			newIDs[bucketName] = append(newIDs[bucketName], newID)
		}
	}
	if len(changed) == 0 {
		return err
	}
	if scanErr := c.blobs.markUnresolved(ctx, newIDs); scanErr != nil {
		return errors.Join(err, scanErr)
	}
	for name, current := range changed {
		slog.Info("resolving the locations of a recovered bucket", "account", current.Account, "bucket", current.Bucket)
		err = errors.Join(err, c.blobs.replaceLabel(historiesDirectory, name, current))
	}
	return err
}

// checkBucketSurvives fails with NO_SUCH_BUCKET unless the bucket of lost still has its ID. A new bucket with that
// name references no blob of one that was lost as a whole, although an import can bring back all of them.
func (c collector) checkBucketSurvives(ctx context.Context, lost label) error {
	current, err := c.index.GetBucket(ctx,
		&cellindexv1.GetBucketRequest{Account: lost.Account, Bucket: lost.Bucket, OmitSpanTime: true})
	if err == nil && current.Bucket.BucketId != lost.BucketID {
		return cellindexv1.Errorf(cellindexv1.Error_NO_SUCH_BUCKET,
			"bucket %q has the ID %s, expected %s", lost.Bucket, current.Bucket.BucketId, lost.BucketID)
	}
	return err
}

// markUnresolved links into unresolvedDirectory each label of buckets that has another history ID than a new one.
// The link's name ends with the new ID, so that an answer from the earlier history cannot remove it.
func (s blobStore) markUnresolved(ctx context.Context, buckets historyIDsByBucket) error {
	directory, err := os.Open(s.getPath(ownersDirectory, ""))
	if err != nil {
		return err
	}
	defer directory.Close()
	for ctx.Err() == nil {
		locations, err := directory.Readdirnames(directoryBatchSize)
		if errors.Is(err, io.EOF) {
			return s.syncDirectories(unresolvedDirectory)
		}
		if err != nil {
			return err
		}
		for _, location := range locations {
			if err := s.markLabelUnresolved(location, buckets); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// markLabelUnresolved skips a label that is unreadable, or whose blob the collector has freed meanwhile.
func (s blobStore) markLabelUnresolved(location string, buckets historyIDsByBucket) error {
	stored, err := s.readLabel(ownersDirectory, location)
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("keeping a blob whose label is unreadable", "error", err)
		}
		return nil
	}
	for _, current := range stored.listOwners() {
		for _, newID := range buckets[formatHistoryName(current.owner)] {
			if newID == current.HistoryID {
				continue
			}
			name := fmt.Sprint(location, historySeparator, newID)
			err := s.linkFile(ownersDirectory, location, unresolvedDirectory, name)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}
