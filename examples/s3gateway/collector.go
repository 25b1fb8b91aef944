package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"strings"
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
	LocateKey(account, bucket, key string) client.CellID
	ScanBuckets(context.Context, *cellindexv1.ScanBucketsRequest) (*cellindexv1.ScanBucketsResponse, error)
	GetBucket(context.Context, *cellindexv1.GetBucketRequest) (*cellindexv1.GetBucketResponse, error)
	FetchGarbage(context.Context, *cellindexv1.FetchGarbageRequest) (*cellindexv1.FetchGarbageResponse, error)
	AcknowledgeGarbage(
		context.Context, *cellindexv1.AcknowledgeGarbageRequest,
	) (*cellindexv1.AcknowledgeGarbageResponse, error)
	ResolveLocation(context.Context, *cellindexv1.ResolveLocationRequest) (*cellindexv1.ResolveLocationResponse, error)
}

// run starts separate tasks for each span and each cell, so that an unavailable cell delays no other.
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
			if span.StartKey != "" || span.EndKey != "" {
				tasks.startTask(ctx, "partition "+span.String(), func() error { return c.registerPartition(ctx, span) })
			}
		}
		for cell, buckets := range c.readLabels(historiesDirectory) {
			tasks.startTask(ctx, fmt.Sprint("buckets of ", cell),
				func() error { return c.checkHistories(ctx, buckets) })
		}
		for cell, labels := range c.readLabels(unresolvedDirectory) {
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
			slog.Warn("a background task is incomplete; its next run repeats it", "task", name, "error", err)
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

// freeRecords acknowledges a record only after its blob is durably gone, or is known to have another owner.
// It leaves the records of other data planes to their collectors, and those without an owner to a later leader.
func (c collector) freeRecords(ctx context.Context, records []*cellindexv1.GarbageRecord) error {
	var freedIDs [][]byte
	for _, record := range records {
		switch err := c.blobs.freeBlob(string(record.Location), owner{record.Account, record.Bucket, record.Key}); {
		case err == nil, errors.Is(err, errOtherOwner):
			freedIDs = append(freedIDs, record.RecordId)
		case !errors.Is(err, errForeignLocation) && !errors.Is(err, errUnknownOwner):
			slog.Warn("failed to free a blob; the next collection repeats it", "error", err)
		}
	}
	if err := c.blobs.syncFreedBlobs(); err != nil {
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

// labelsByName holds files of one directory.
type labelsByName map[string]label

// readLabels skips the unreadable files of directory.
func (c collector) readLabels(directory string) map[client.CellID]labelsByName {
	labelsByCell := map[client.CellID]labelsByName{}
	entries, err := os.ReadDir(c.blobs.getPath(directory, ""))
	for _, entry := range entries {
		stored, labelErr := c.blobs.readLabel(directory, entry.Name())
		if labelErr == nil {
			cell := c.index.LocateKey(stored.Account, stored.Bucket, stored.Key)
			if labelsByCell[cell] == nil {
				labelsByCell[cell] = labelsByName{}
			}
			labelsByCell[cell][entry.Name()] = stored
		} else if !errors.Is(labelErr, fs.ErrNotExist) { // A write that succeeds meanwhile removes its own link.
			err = errors.Join(err, labelErr)
		}
	}
	if err != nil {
		slog.Warn("some labels are unreadable", "error", err)
	}
	return labelsByCell
}

func (c collector) resolveLabels(ctx context.Context, labels labelsByName) (err error) {
	for name, unresolved := range labels {
		err = errors.Join(err, c.resolveLabel(ctx, name, unresolved))
	}
	return err
}

func (c collector) resolveLabel(ctx context.Context, name string, unresolved label) error {
	for _, current := range unresolved.listOwners() {
		if isResolved, err := c.resolveOwner(ctx, name, current); !isResolved {
			return err
		}
	}
	return c.blobs.removeFile(unresolvedDirectory, name)
}

func (l label) newResolveRequest(location string) *cellindexv1.ResolveLocationRequest {
	return &cellindexv1.ResolveLocationRequest{
		Account: l.Account, Bucket: l.Bucket, BucketId: l.BucketID, Key: l.Key,
		Location: []byte(location), WriteDeadline: l.CommitDeadline,
		HistoryId: cmp.Or(l.HistoryID, cellindexv1.FirstHistoryID),
	}
}

func (c collector) resolveOwner(ctx context.Context, name string, unresolved label) (isResolved bool, _ error) {
	location, _, followsRecovery := strings.Cut(name, historySeparator)
	response, err := c.index.ResolveLocation(ctx, unresolved.newResolveRequest(location))
	// The index has rejected the write for the same reason, before the log.
	hasInvalidKey := errors.Is(err, cellindexv1.Error_KEY_TOO_LONG)
	isUnreferenced := response.GetState() == cellindexv1.ResolveLocationResponse_UNREFERENCED
	if isUnreferenced && followsRecovery && !response.IsBucketKnown {
		err = c.checkBucketSurvives(ctx, unresolved)
	}
	switch {
	case hasInvalidKey || (isUnreferenced && err == nil):
		c.blobs.discardIncoming(location) // A stalled write must not publish it later.
		err := c.blobs.freeBlob(location, unresolved.owner)
		if err != nil && !errors.Is(err, errOtherOwner) && !errors.Is(err, errForeignLocation) {
			return false, err
		}
		if err := c.blobs.syncFreedBlobs(); err != nil {
			return false, err
		}
	case followsRecovery && errors.Is(err, cellindexv1.Error_NO_SUCH_BUCKET):
		slog.Warn("keeping a blob whose bucket the index does not have", "location", location, "error", err)
	case err != nil || response.State == cellindexv1.ResolveLocationResponse_PENDING:
		return false, err
	}
	return true, nil
}
