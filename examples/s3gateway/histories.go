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
// blobs were last known to the index or unresolved, or with an earlier one.

// directoryBatchSize bounds the memory of a scan of ownersDirectory.
const directoryBatchSize = 1024

func formatHistoryName(bucket owner) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(bucket.Account+"/"+bucket.Bucket)))
}

// registerBucket makes the collector watch the bucket of written, unless it does already.
func (s blobStore) registerBucket(written label) error {
	name := formatHistoryName(written.owner)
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

// checkHistories marks the labels of the buckets that have a new history as unresolved. It skips a bucket
// that does not exist, because an import can bring back all objects of one that was lost.
func (c collector) checkHistories(ctx context.Context, buckets labelsByName) (err error) {
	changed := labelsByName{}
	for name, known := range buckets {
		current, callErr := c.index.GetBucket(ctx,
			&cellindexv1.GetBucketRequest{Account: known.Account, Bucket: known.Bucket, OmitSpanTime: true})
		if callErr == nil && current.HistoryId != known.HistoryID {
			known.HistoryID = current.HistoryId
			changed[name] = known
		} else if !errors.Is(callErr, cellindexv1.Error_NO_SUCH_BUCKET) {
			err = errors.Join(err, callErr)
		}
	}
	if len(changed) == 0 {
		return err
	}
	if scanErr := c.blobs.markUnresolved(ctx, changed); scanErr != nil {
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

// markUnresolved links into unresolvedDirectory each label of buckets that has another history ID than its bucket.
// The link's name ends with the new ID, so that an answer from the earlier history cannot remove it.
func (s blobStore) markUnresolved(ctx context.Context, buckets labelsByName) error {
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
func (s blobStore) markLabelUnresolved(location string, buckets labelsByName) error {
	stored, err := s.readLabel(ownersDirectory, location)
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("keeping a blob whose label is unreadable", "error", err)
		}
		return nil
	}
	current, isChanged := buckets[formatHistoryName(stored.owner)]
	if !isChanged || current.HistoryID == stored.HistoryID {
		return nil
	}
	name := fmt.Sprint(location, historySeparator, current.HistoryID)
	if err := s.linkFile(ownersDirectory, location, unresolvedDirectory, name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
