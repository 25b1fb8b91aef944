package main

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

// collector is the only code that removes a published blob.
type collector struct {
	index *client.Client
	blobs blobStore
}

func (c collector) run(ctx context.Context, interval time.Duration) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
		if err := errors.Join(c.collectGarbage(ctx), c.resolveLabels(ctx)); err != nil && ctx.Err() == nil {
			slog.Warn("collection is incomplete; the next one repeats it", "error", err)
		}
	}
}

// collectGarbage scans each span by itself, so that an unavailable cell does not stop the others.
func (c collector) collectGarbage(ctx context.Context) (err error) {
	for _, span := range c.index.ListSpans() {
		err = errors.Join(err, c.collectSpan(ctx, span))
	}
	return err
}

func (c collector) collectSpan(ctx context.Context, span *cellindexv1.Span) error {
	for request := (&cellindexv1.FetchGarbageRequest{Span: span}); ; {
		page, err := c.index.FetchGarbage(ctx, request)
		if err != nil {
			return err
		}
		if err := c.freeRecords(ctx, page.Records); err != nil || len(page.NextCursor) == 0 {
			return err
		}
		request.Cursor = page.NextCursor
	}
}

// freeRecords acknowledges a record only after its blob is durably gone. It
// leaves the records of other data planes to their collectors.
func (c collector) freeRecords(ctx context.Context, records []*cellindexv1.GarbageRecord) error {
	var freedIDs [][]byte
	for _, record := range records {
		if err := c.blobs.remove(blobsDirectory, string(record.Location)); err == nil {
			freedIDs = append(freedIDs, record.RecordId)
		} else if !errors.Is(err, errForeignLocation) {
			return err
		}
	}
	if err := syncDirectory(c.blobs.getPath(blobsDirectory, "")); err != nil {
		return err
	}
	for len(freedIDs) > 0 {
		response, err := c.index.AcknowledgeGarbage(ctx, &cellindexv1.AcknowledgeGarbageRequest{RecordIds: freedIDs})
		if err != nil {
			return err
		}
		freedIDs = freedIDs[response.ProcessedCount:]
	}
	return nil
}

// resolveLabels handles the writes that did not end in a known success.
func (c collector) resolveLabels(ctx context.Context) error {
	entries, err := os.ReadDir(c.blobs.getPath(labelsDirectory, ""))
	for _, entry := range entries {
		// A write that succeeds meanwhile removes its own label.
		if labelErr := c.resolveLabel(ctx, entry.Name()); !errors.Is(labelErr, fs.ErrNotExist) {
			err = errors.Join(err, labelErr)
		}
	}
	return err
}

func (c collector) resolveLabel(ctx context.Context, location string) error {
	owner, err := c.blobs.readLabel(location)
	if err != nil {
		return err
	}
	response, err := c.index.ResolveLocation(ctx, &cellindexv1.ResolveLocationRequest{
		Account: owner.Account, Bucket: owner.Bucket, BucketId: owner.BucketID, Key: owner.Key,
		Location: []byte(location), WriteDeadline: owner.CommitDeadline,
	})
	// The index has rejected the write for the same reason, before the log.
	hasInvalidKey := errors.Is(err, cellindexv1.Error_KEY_TOO_LONG)
	switch {
	case hasInvalidKey || response.GetState() == cellindexv1.ResolveLocationResponse_UNREFERENCED:
		c.blobs.discardIncoming(location) // A stalled write must not publish it later.
		err := cmp.Or(c.blobs.remove(blobsDirectory, location), syncDirectory(c.blobs.getPath(blobsDirectory, "")))
		if err != nil {
			return err
		}
	case err != nil || response.State == cellindexv1.ResolveLocationResponse_PENDING:
		return err
	}
	return c.blobs.remove(labelsDirectory, location)
}
