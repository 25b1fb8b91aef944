package main

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// Any garbage record frees a blob without a label, even if another key references it. So the collector
// starts only once every referenced blob has a label.

// labelledFile exists once that holds.
const labelledFile = "all-labelled"

// waitForLabels repeats labelOlderBlobs until it succeeds or ctx ends.
func (g *gateway) waitForLabels(ctx context.Context, interval time.Duration) {
	for err := g.labelOlderBlobs(ctx); err != nil && ctx.Err() == nil; err = g.labelOlderBlobs(ctx) {
		slog.Warn("garbage waits until the blobs without a label have one", "error", err)
		select {
		case <-ctx.Done():
		case <-time.After(interval):
		}
	}
}

func (g *gateway) labelOlderBlobs(ctx context.Context) error {
	if _, err := os.Stat(g.blobs.getPath("", labelledFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	hasOlderBlob, err := g.blobs.containsOlderBlob(ctx)
	if err == nil && hasOlderBlob {
		err = g.labelAllBuckets(ctx)
	}
	if err != nil {
		return err
	}
	file, err := g.blobs.receiveBlob(strings.NewReader(""))
	if err != nil {
		return err
	}
	return g.blobs.moveIncoming(file.location, "", labelledFile)
}

func (g *gateway) labelAllBuckets(ctx context.Context) error {
	for request := (&cellindexv1.ScanBucketsRequest{OmitUsage: true}); ; {
		page, err := g.index.ScanBuckets(ctx, request)
		if err != nil {
			return err
		}
		for _, bucket := range page.Buckets {
			err := g.visitLocations(ctx, bucket.Account, bucket.Name, g.blobs.addInferredOwner)
			if err != nil && !errors.Is(err, cellindexv1.Error_NO_SUCH_BUCKET) {
				return err
			}
		}
		if request.Cursor = page.NextCursor; len(request.Cursor) == 0 {
			return nil
		}
	}
}

func isOlderBlob(owners []label) bool { return len(owners) == 0 || owners[0].IsInferred }

// addInferredOwner skips a blob whose write has left a label, and one that is not in the store.
func (s blobStore) addInferredOwner(location string, added label) error {
	err := s.statBlob(location)
	if errors.Is(err, errForeignLocation) || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	owners, readErr := s.readOwners(location)
	isListed := slices.ContainsFunc(owners, added.matchesLabel)
	if err = errors.Join(err, readErr); err != nil || !isOlderBlob(owners) || isListed {
		return err
	}
	added.IsInferred = true
	return s.replaceLabel(ownersDirectory, location, joinOwners(append(owners, added)))
}

func (s blobStore) containsOlderBlob(ctx context.Context) (bool, error) {
	directory, err := os.Open(s.getPath(blobsDirectory, ""))
	if err != nil {
		return false, err
	}
	defer directory.Close()
	for ctx.Err() == nil {
		locations, err := directory.Readdirnames(directoryBatchSize)
		if errors.Is(err, io.EOF) {
			return false, nil
		}
		if err != nil {
			return false, err
		}
		for _, location := range locations {
			// A blob whose label is unreadable is never freed.
			if owners, err := s.readOwners(location); err == nil && isOlderBlob(owners) {
				return true, nil
			}
		}
	}
	return false, ctx.Err()
}
