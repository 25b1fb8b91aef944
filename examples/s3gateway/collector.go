package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

// collector is the only code that removes a published blob.
type collector struct {
	index garbageIndex
	blobs blobStore
}

// garbageIndex is the part of client.Client that the collector calls.
type garbageIndex interface {
	ListSpans() []*cellindexv1.Span
	Locate(account, bucket string) client.CellID
	FetchGarbage(context.Context, *cellindexv1.FetchGarbageRequest) (*cellindexv1.FetchGarbageResponse, error)
	AcknowledgeGarbage(
		context.Context, *cellindexv1.AcknowledgeGarbageRequest,
	) (*cellindexv1.AcknowledgeGarbageResponse, error)
	ResolveLocation(context.Context, *cellindexv1.ResolveLocationRequest) (*cellindexv1.ResolveLocationResponse, error)
}

// run gives each span, and the labels of each cell, a task of its own, so that an unavailable cell delays no other.
func (c collector) run(ctx context.Context, interval time.Duration) {
	var tasks taskSet
	defer tasks.group.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
		for _, span := range c.index.ListSpans() {
			tasks.startTask(ctx, "garbage of span "+span.String(), func() error { return c.collectSpan(ctx, span) })
		}
		labelsByCell, err := c.readLabels()
		if err != nil {
			slog.Warn("some labels are unreadable", "error", err)
		}
		for cell, labels := range labelsByCell {
			tasks.startTask(ctx, fmt.Sprint("labels of ", cell), func() error { return c.resolveLabels(ctx, labels) })
		}
	}
}

// taskSet runs at most one task per name.
type taskSet struct {
	group        sync.WaitGroup
	runningNames sync.Map
}

func (s *taskSet) startTask(ctx context.Context, name string, task func() error) {
	if _, isRunning := s.runningNames.LoadOrStore(name, struct{}{}); isRunning {
		return
	}
	s.group.Go(func() {
		defer s.runningNames.Delete(name)
		if err := task(); err != nil && ctx.Err() == nil {
			slog.Warn("collection is incomplete; the next one repeats it", "task", name, "error", err)
		}
	})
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
		if err := c.blobs.freeBlob(string(record.Location)); err == nil {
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

// labelsByLocation holds the writes that did not end in a known success.
type labelsByLocation map[string]label

// readLabels returns the readable labels with an error too.
func (c collector) readLabels() (map[client.CellID]labelsByLocation, error) {
	labelsByCell := map[client.CellID]labelsByLocation{}
	entries, err := os.ReadDir(c.blobs.getPath(labelsDirectory, ""))
	for _, entry := range entries {
		owner, labelErr := c.blobs.readLabel(entry.Name())
		if labelErr == nil {
			cell := c.index.Locate(owner.Account, owner.Bucket)
			if labelsByCell[cell] == nil {
				labelsByCell[cell] = labelsByLocation{}
			}
			labelsByCell[cell][entry.Name()] = owner
		} else if !errors.Is(labelErr, fs.ErrNotExist) { // A write that succeeds meanwhile removes its own label.
			err = errors.Join(err, labelErr)
		}
	}
	return labelsByCell, err
}

func (c collector) resolveLabels(ctx context.Context, labels labelsByLocation) (err error) {
	for location, owner := range labels {
		err = errors.Join(err, c.resolveLabel(ctx, location, owner))
	}
	return err
}

func (c collector) resolveLabel(ctx context.Context, location string, owner label) error {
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
