package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

const (
	passesPerDay = 24
	// maxExpiringBucketCount buckets are processed at once, so a large one delays no other.
	maxExpiringBucketCount = 16
	maxDeletionCount       = 1000
)

// lifecycleWorker applies the rules of the buckets of the gateway's accounts.
type lifecycleWorker struct {
	*gateway
	day   time.Duration
	slots *semaphore.Weighted
	tasks taskSet
}

// runLifecycle scans each span separately, so that an unavailable cell delays no other.
func (g *gateway) runLifecycle(ctx context.Context, day time.Duration) {
	w := &lifecycleWorker{gateway: g, day: day, slots: semaphore.NewWeighted(maxExpiringBucketCount)}
	defer w.tasks.group.Wait()
	for {
		for _, span := range g.index.ListSpans() {
			w.tasks.startTask(ctx, "lifecycle of span "+span.String(), func() error { return w.scanSpan(ctx, span) })
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(day / passesPerDay):
		}
	}
}

func (w *lifecycleWorker) scanSpan(ctx context.Context, span *cellindexv1.Span) error {
	for request := (&cellindexv1.ScanBucketsRequest{Span: span, OmitUsage: true}); ; {
		page, err := w.index.ScanBuckets(ctx, request)
		if err != nil {
			return err
		}
		for _, bucket := range page.Buckets {
			if bucket.ConfigurationRevision != 0 && w.keys.accounts[bucket.Account] {
				w.tasks.startTask(ctx, fmt.Sprintf("lifecycle of %s/%s", bucket.Account, bucket.Name),
					func() error { return w.expireBucket(ctx, bucket) })
			}
		}
		if request.Cursor = page.NextCursor; len(request.Cursor) == 0 {
			return nil
		}
	}
}

func (w *lifecycleWorker) expireBucket(ctx context.Context, bucket *cellindexv1.ScannedBucket) error {
	if err := w.slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.slots.Release(1)
	id := configurationID{bucket.Account, bucket.Name, bucket.ConfigurationRevision}
	rules, revision, err := w.loadRules(ctx, id, "")
	if err != nil || len(rules) == 0 {
		return err
	}
	bucket.ConfigurationRevision = revision
	schedule := lifecycleSchedule{rules, w.day}
	return errors.Join(w.expireVersions(ctx, bucket, schedule), w.abortUploads(ctx, bucket, schedule))
}

// expireVersions ignores the entries that the index rejects: locked ones, and those that have changed.
func (w *lifecycleWorker) expireVersions(
	ctx context.Context, bucket *cellindexv1.ScannedBucket, schedule lifecycleSchedule,
) error {
	selector := versionSelector{schedule: schedule, now: time.Now()}
	request := &cellindexv1.ListObjectVersionsRequest{
		Account: bucket.Account, Bucket: bucket.Name, IncludeDetails: true,
	}
	for {
		page, err := w.index.ListObjectVersions(ctx, request)
		if err != nil {
			return err
		}
		for objects := range slices.Chunk(selector.selectDeletions(page), maxDeletionCount) {
			_, err := w.index.DeleteObjects(ctx, &cellindexv1.DeleteObjectsRequest{
				Account: bucket.Account, Bucket: bucket.Name, BucketId: bucket.BucketId, Objects: objects, Quiet: true,
				IfConfigurationRevision: &bucket.ConfigurationRevision,
			})
			if err != nil {
				return err
			}
		}
		if !page.IsTruncated {
			return nil
		}
		request.KeyMarker, request.VersionIdMarker = page.NextKeyMarker, page.NextVersionIdMarker
	}
}

// versionSelector finds the expired entries in consecutive pages of a version listing.
type versionSelector struct {
	schedule lifecycleSchedule
	now      time.Time

	previous *cellindexv1.ObjectSummary
	// newerCount is the number of noncurrent versions of previous.Key up to previous.
	newerCount int
	selected   []*cellindexv1.ObjectIdentifier
}

func (s *versionSelector) selectDeletions(
	page *cellindexv1.ListObjectVersionsResponse,
) []*cellindexv1.ObjectIdentifier {
	s.selected = nil
	for _, entry := range page.Versions {
		if entry.Key != s.previous.GetKey() {
			s.finishKey()
		}
		s.addEntry(entry)
	}
	if !page.IsTruncated {
		s.finishKey()
	}
	return s.selected
}

func (s *versionSelector) addEntry(entry *cellindexv1.ObjectSummary) {
	subject := ruleSubject{entry.Key, entry.Size, entry.Details.GetTags()}
	if entry.IsLatest { // A listing repeats a key if its marker is a null version that is gone.
		s.newerCount = 0
		if !entry.DeleteMarker && s.schedule.findCurrentExpiry(subject, entry.LastModifiedMs).isDue(s.now) {
			s.selectEntry(entry, "")
		}
	} else if s.previous != nil {
		if s.schedule.findNoncurrentExpiry(subject, s.previous.LastModifiedMs, s.newerCount).isDue(s.now) {
			s.selectEntry(entry, entry.VersionId)
		}
		if !entry.DeleteMarker {
			s.newerCount++
		}
	}
	s.previous = entry
}

// finishKey follows the oldest entry of a key.
func (s *versionSelector) finishKey() {
	if only := s.previous; only.GetIsLatest() && only.DeleteMarker &&
		s.schedule.findMarkerExpiry(only.Key, only.LastModifiedMs).isDue(s.now) {
		s.selectEntry(only, only.VersionId)
	}
	s.previous, s.newerCount = nil, 0
}

// selectEntry makes the deletion depend on what the listing has shown of entry.
func (s *versionSelector) selectEntry(entry *cellindexv1.ObjectSummary, versionID string) {
	deletion := &cellindexv1.ObjectIdentifier{
		Key: entry.Key, VersionId: versionID, IfMatchWriteId: &entry.WriteId, IfNoncurrent: !entry.IsLatest,
	}
	if !entry.DeleteMarker {
		deletion.IfMatchTags = &cellindexv1.TagList{Tags: entry.Details.GetTags()}
	}
	s.selected = append(s.selected, deletion)
}

// abortUploads reads the revision for each page, because an abort takes no condition.
func (w *lifecycleWorker) abortUploads(
	ctx context.Context, bucket *cellindexv1.ScannedBucket, schedule lifecycleSchedule,
) error {
	for request := (&cellindexv1.ListMultipartUploadsRequest{Account: bucket.Account, Bucket: bucket.Name}); ; {
		page, err := w.index.ListMultipartUploads(ctx, request)
		if err != nil || len(page.Uploads) == 0 {
			return err
		}
		current, err := w.index.GetBucket(ctx,
			&cellindexv1.GetBucketRequest{Account: bucket.Account, Bucket: bucket.Name, OmitSpanTime: true})
		if err != nil || current.ConfigurationRevision != bucket.ConfigurationRevision {
			return err
		}
		for _, upload := range page.Uploads {
			if !schedule.findUploadExpiry(upload.Key, upload.InitiatedMs).isDue(time.Now()) {
				continue
			}
			_, err := w.index.AbortMultipartUpload(ctx, &cellindexv1.AbortMultipartUploadRequest{
				Account: bucket.Account, Bucket: bucket.Name, BucketId: bucket.BucketId,
				Key: upload.Key, UploadId: upload.UploadId,
			})
			if err != nil && !errors.Is(err, cellindexv1.Error_NO_SUCH_UPLOAD) {
				return err
			}
		}
		if !page.IsTruncated {
			return nil
		}
		request.KeyMarker, request.UploadIdMarker = page.NextKeyMarker, page.NextUploadIdMarker
	}
}
