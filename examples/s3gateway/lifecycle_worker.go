package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

const (
	passesPerDay = 24
	// maxExpiringBucketCount buckets are processed at once, so a large one delays no other.
	maxExpiringBucketCount = 16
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
	rules, err := callPaced(ctx, func(ctx context.Context, id configurationID) (rules []lifecycleRule, err error) {
		rules, bucket.ConfigurationRevision, err = w.loadRules(ctx, id, "")
		return rules, err
	}, id)
	if err != nil || len(rules) == 0 {
		return err
	}
	pass := lifecyclePass{w.index, bucket, lifecycleSchedule{rules, w.day}, time.Now()}
	return errors.Join(pass.expireVersions(ctx), pass.abortUploads(ctx))
}
