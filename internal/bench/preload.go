package bench

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/bench/workload"
)

const (
	// A chunk is long enough to fill a log entry, and short enough that the
	// calls in flight span several cells.
	chunkSize       = 256
	bulkConcurrency = 4096
	bulkTimeout     = 2 * time.Minute
)

// ProgressFunc receives the number of objects done, about once a second and at the end.
type ProgressFunc func(doneCount, totalCount uint64)

// chunk is the objects [first, end) of one bucket.
type chunk struct {
	bucketIndex int
	first, end  uint64
}

// Preload creates a share of the objects of dataset, and their buckets.
// Running it again rewrites the same records.
func Preload(ctx context.Context, target Target, dataset *workload.Dataset, share Share, progress ProgressFunc) error {
	chunks := listChunks(dataset, share)
	for _, newRequest := range []func(*workload.Bucket) *cellindexv1.Request{newCreateBucketRequest, newVersioningRequest} {
		if err := runCalls(ctx, target, iterateBucketCalls(dataset, chunks, newRequest)); err != nil {
			return err
		}
	}
	return runObjectCalls(ctx, target, chunks, progress, func(bucketIndex int, objectIndex uint64) workload.Call {
		return workload.Call{Request: dataset.NewPreloadRequest(bucketIndex, objectIndex), Check: checkSetupCall}
	})
}

// Audit reads a share of the preloaded objects and checks every field of each.
func Audit(ctx context.Context, target Target, dataset *workload.Dataset, share Share, progress ProgressFunc) error {
	return runObjectCalls(ctx, target, listChunks(dataset, share), progress, workload.NewGenerator(dataset, 0).NewAuditCall)
}

func listChunks(dataset *workload.Dataset, share Share) (chunks []chunk) {
	chunkIndex := 0
	for bucketIndex, bucket := range dataset.Buckets {
		for first := uint64(0); first < bucket.ObjectCount; first += chunkSize {
			if share.contains(chunkIndex) {
				chunks = append(chunks, chunk{bucketIndex, first, min(first+chunkSize, bucket.ObjectCount)})
			}
			chunkIndex++
		}
	}
	return chunks
}

func newCreateBucketRequest(bucket *workload.Bucket) *cellindexv1.Request {
	return (&cellindexv1.CreateBucketRequest{Account: bucket.Account, Bucket: bucket.Name}).Envelope()
}

func newVersioningRequest(bucket *workload.Bucket) *cellindexv1.Request {
	if !bucket.IsVersioned {
		return nil
	}
	return (&cellindexv1.PutBucketVersioningRequest{Account: bucket.Account, Bucket: bucket.Name, Enabled: true}).Envelope()
}

// checkSetupCall accepts a bucket that another generator has created.
func checkSetupCall(_ *cellindexv1.Response, err error) error {
	if errors.Is(err, cellindexv1.Error_BUCKET_ALREADY_OWNED_BY_YOU) {
		return nil
	}
	return err
}

// iterateBucketCalls yields the non-nil request of each bucket in the sorted chunks.
func iterateBucketCalls(dataset *workload.Dataset, chunks []chunk, newRequest func(*workload.Bucket) *cellindexv1.Request) iter.Seq[workload.Call] {
	return func(yield func(workload.Call) bool) {
		for i, current := range chunks {
			if i > 0 && chunks[i-1].bucketIndex == current.bucketIndex {
				continue
			}
			request := newRequest(&dataset.Buckets[current.bucketIndex])
			if request != nil && !yield(workload.Call{Request: request, Check: checkSetupCall}) {
				return
			}
		}
	}
}

// runObjectCalls makes one call per object. It visits the chunks in random
// order, so that a large bucket does not leave the other cells idle.
func runObjectCalls(ctx context.Context, target Target, chunks []chunk, progress ProgressFunc, newCall func(int, uint64) workload.Call) error {
	var doneCount, totalCount uint64
	for _, current := range chunks {
		totalCount += current.end - current.first
	}
	reportedAt := time.Now()
	err := runCalls(ctx, target, func(yield func(workload.Call) bool) {
		for _, i := range rand.Perm(len(chunks)) {
			for objectIndex := chunks[i].first; objectIndex < chunks[i].end; objectIndex++ {
				if !yield(newCall(chunks[i].bucketIndex, objectIndex)) {
					return
				}
				doneCount++
			}
			if time.Since(reportedAt) >= time.Second {
				reportedAt = time.Now()
				progress(doneCount, totalCount)
			}
		}
	})
	if err == nil {
		progress(totalCount, totalCount)
	}
	return err
}

// runCalls runs calls concurrently and stops at the first failure.
func runCalls(ctx context.Context, target Target, calls iter.Seq[workload.Call]) error {
	target = bulkTarget{target, ctx}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	limiter := make(callLimiter, bulkConcurrency)
	for call := range calls {
		if ctx.Err() != nil {
			break
		}
		limiter.acquire()
		target.Submit(call.Request, time.Now().Add(bulkTimeout), func(response *cellindexv1.Response, err error) {
			if err := call.Check(response, err); err != nil {
				cancel(err)
			}
			limiter.release()
		})
	}
	limiter.waitUntilIdle()
	return context.Cause(ctx)
}
