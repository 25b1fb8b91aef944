package main

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// Invariant: each deletion and abort has a condition for every fact that made it due. So nothing
// depends on the listing being recent or consistent, or on the gateway's clock.

// These are the index's limits for one DeleteObjects.
const maxDeletionCount, maxNewerWriteIDCount = 1000, 4000

// lifecycleIndex is the part of the client that a lifecyclePass calls.
type lifecycleIndex interface {
	ListObjectVersions(
		context.Context, *cellindexv1.ListObjectVersionsRequest) (*cellindexv1.ListObjectVersionsResponse, error)
	DeleteObjects(context.Context, *cellindexv1.DeleteObjectsRequest) (*cellindexv1.DeleteObjectsResponse, error)
	ListMultipartUploads(
		context.Context, *cellindexv1.ListMultipartUploadsRequest) (*cellindexv1.ListMultipartUploadsResponse, error)
	AbortMultipartUpload(
		context.Context, *cellindexv1.AbortMultipartUploadRequest) (*cellindexv1.AbortMultipartUploadResponse, error)
}

// lifecyclePass applies the rules of bucket.ConfigurationRevision once.
type lifecyclePass struct {
	index    lifecycleIndex
	bucket   *cellindexv1.ScannedBucket
	schedule lifecycleSchedule
	now      time.Time
}

func (p lifecyclePass) expireVersions(ctx context.Context) error {
	selector := versionSelector{schedule: p.schedule, now: p.now}
	request := &cellindexv1.ListObjectVersionsRequest{
		Account: p.bucket.Account, Bucket: p.bucket.Name, IncludeDetails: true,
	}
	for {
		page, err := callPaced(ctx, p.index.ListObjectVersions, request)
		if err != nil {
			return err
		}
		for objects := selector.selectDeletions(page); len(objects) > 0; {
			count := measureBatch(objects)
			if _, err := callPaced(ctx, p.deleteBatch, objects[:count]); err != nil {
				return err
			}
			objects = objects[count:]
		}
		if !page.IsTruncated {
			return nil
		}
		request.KeyMarker, request.VersionIdMarker = page.NextKeyMarker, page.NextVersionIdMarker
	}
}

// measureBatch returns the number of leading objects that fit into one request.
func measureBatch(objects []*cellindexv1.ObjectIdentifier) int {
	writeIDCount := 0
	for i, object := range objects {
		writeIDCount += len(object.IfNewerNoncurrentWriteIds)
		if i == maxDeletionCount || writeIDCount > maxNewerWriteIDCount {
			return i
		}
	}
	return len(objects)
}

// deleteBatch ignores the entries that are locked or have changed. Its conditions make a repetition harmless.
func (p lifecyclePass) deleteBatch(
	ctx context.Context, objects []*cellindexv1.ObjectIdentifier,
) (*cellindexv1.DeleteObjectsResponse, error) {
	response, err := p.index.DeleteObjects(ctx, &cellindexv1.DeleteObjectsRequest{
		Account: p.bucket.Account, Bucket: p.bucket.Name, BucketId: p.bucket.BucketId, Objects: objects, Quiet: true,
		IfConfigurationRevision: &p.bucket.ConfigurationRevision,
	})
	for _, result := range response.GetResults() {
		if result.Error.GetReason() == cellindexv1.Error_RATE_LIMITED { // One partition has refused its entries.
			return response, result.Error
		}
	}
	return response, err
}

func (p lifecyclePass) abortUploads(ctx context.Context) error {
	for request := (&cellindexv1.ListMultipartUploadsRequest{Account: p.bucket.Account, Bucket: p.bucket.Name}); ; {
		page, err := callPaced(ctx, p.index.ListMultipartUploads, request)
		if err != nil {
			return err
		}
		for _, upload := range page.Uploads {
			due := p.schedule.findUploadExpiry(upload.Key, upload.InitiatedMs)
			if !due.isDue(p.now) {
				continue
			}
			_, err := callPaced(ctx, p.index.AbortMultipartUpload, &cellindexv1.AbortMultipartUploadRequest{
				Account: p.bucket.Account, Bucket: p.bucket.Name, BucketId: p.bucket.BucketId,
				Key: upload.Key, UploadId: upload.UploadId,
				IfConfigurationRevision: &p.bucket.ConfigurationRevision, NotBeforeMs: due.getNotBeforeMs(),
			})
			if err != nil && !errors.Is(err, cellindexv1.Error_NO_SUCH_UPLOAD) &&
				!errors.Is(err, cellindexv1.Error_PRECONDITION_FAILED) {
				return err
			}
		}
		if !page.IsTruncated {
			return nil
		}
		request.KeyMarker, request.UploadIdMarker = page.NextKeyMarker, page.NextUploadIdMarker
	}
}

func (e expiry) getNotBeforeMs() int64 { return max(e.time.UnixMilli(), 0) }

// versionSelector finds the expired entries in consecutive pages of a version listing.
type versionSelector struct {
	schedule lifecycleSchedule
	now      time.Time

	previous *cellindexv1.ObjectSummary
	// newerWriteIDs are those of the newest noncurrent versions of previous.Key, up to previous.
	newerWriteIDs []int64
	// pending holds the deletions of previous.Key, newest first.
	pending, selected []*cellindexv1.ObjectIdentifier
}

// selectDeletions returns the deletions of a key oldest first, because their conditions name newer entries.
// It keeps those of an incomplete key for the next page.
func (s *versionSelector) selectDeletions(
	page *cellindexv1.ListObjectVersionsResponse,
) []*cellindexv1.ObjectIdentifier {
	s.selected = nil
	for _, entry := range page.Versions {
		if entry.Key != s.previous.GetKey() || entry.IsLatest {
			s.finishKey()
		}
		s.addEntry(entry)
	}
	if !page.IsTruncated {
		s.finishKey()
	} else if len(s.pending) >= maxDeletionCount { // The next entry loses its successor, and waits for the next pass.
		s.releasePending()
	}
	return s.selected
}

func (s *versionSelector) addEntry(entry *cellindexv1.ObjectSummary) {
	subject, successor := ruleSubject{entry.Key, entry.Size, entry.Details.GetTags()}, s.previous
	s.previous = entry
	if entry.IsLatest {
		if due := s.schedule.findCurrentExpiry(subject, entry.LastModifiedMs); !entry.DeleteMarker && due.isDue(s.now) {
			s.selectEntry(entry, due).VersionId = ""
		}
		return
	}
	if successor == nil {
		return
	}
	due := s.schedule.findNoncurrentExpiry(subject, successor.LastModifiedMs, len(s.newerWriteIDs))
	if due.isDue(s.now) {
		deletion, keptCount := s.selectEntry(entry, due), due.rule.NoncurrentVersionExpiration.NewerNoncurrentVersions
		deletion.IfSupersededByWriteId = successor.WriteId
		deletion.IfNewerNoncurrentWriteIds = s.newerWriteIDs[:aws.ToInt(keptCount)]
	}
	if !entry.DeleteMarker && len(s.newerWriteIDs) < maxKeptVersionCount {
		s.newerWriteIDs = append(s.newerWriteIDs, entry.WriteId)
	}
}

// finishKey follows the oldest entry of a key.
func (s *versionSelector) finishKey() {
	if only := s.previous; only.GetIsLatest() && only.DeleteMarker {
		if due := s.schedule.findMarkerExpiry(only.Key, only.LastModifiedMs); due.isDue(s.now) {
			s.selectEntry(only, due).IfOnlyEntry = true
		}
	}
	s.releasePending()
	s.previous, s.newerWriteIDs = nil, nil
}

func (s *versionSelector) releasePending() {
	slices.Reverse(s.pending)
	s.selected, s.pending = append(s.selected, s.pending...), nil
}

// selectEntry adds the permanent deletion of entry, with the conditions that every action needs.
func (s *versionSelector) selectEntry(entry *cellindexv1.ObjectSummary, due expiry) *cellindexv1.ObjectIdentifier {
	deletion := &cellindexv1.ObjectIdentifier{
		Key: entry.Key, VersionId: entry.VersionId, IfMatchWriteId: &entry.WriteId, NotBeforeMs: due.getNotBeforeMs(),
	}
	if !entry.DeleteMarker {
		deletion.IfMatchTags = &cellindexv1.TagList{Tags: entry.Details.GetTags()}
	}
	s.pending = append(s.pending, deletion)
	return deletion
}
