package bench

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

const (
	// chunkSize is large enough to fill a log entry, and small enough that the calls in flight span
	// several cells.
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

// Preload creates a share of the objects of dataset by PUT, and their buckets.
// Running it again rewrites the same records.
func Preload(ctx context.Context, target Target, dataset *workload.Dataset, share Share, progress ProgressFunc) error {
	return putChunks(ctx, target, dataset, listChunks(dataset, share, chunkSize), progress)
}

func putChunks(
	ctx context.Context,
	target Target,
	dataset *workload.Dataset,
	chunks []chunk,
	progress ProgressFunc,
) error {
	for _, newRequest := range []func(*workload.Bucket) *cellindexv1.Request{
		newCreateBucketRequest,
		newVersioningRequest,
	} {
		if err := runCalls(ctx, target, iterateBucketCalls(dataset, chunks, newRequest)); err != nil {
			return err
		}
	}
	return runObjectCalls(ctx, target, chunks, progress, func(bucketIndex int, objectIndex uint64) workload.Call {
		return workload.Call{Request: dataset.NewPreloadRequest(bucketIndex, objectIndex), Check: checkSetupCall}
	})
}

func listChunks(dataset *workload.Dataset, share Share, size uint64) (chunks []chunk) {
	chunkIndex := 0
	for bucketIndex, bucket := range dataset.Buckets {
		for first := uint64(0); first < bucket.ObjectCount; first += size {
			if share.Contains(chunkIndex) {
				chunks = append(chunks, chunk{bucketIndex, first, min(first+size, bucket.ObjectCount)})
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
	return (&cellindexv1.PutBucketVersioningRequest{
		Account: bucket.Account,
		Bucket:  bucket.Name,
		Enabled: true,
	}).Envelope()
}

// checkSetupCall accepts a bucket that another generator has created.
func checkSetupCall(_ *cellindexv1.Response, err error) error {
	if errors.Is(err, cellindexv1.Error_BUCKET_ALREADY_OWNED_BY_YOU) {
		return nil
	}
	return err
}

// iterateBucketCalls yields the non-nil request of each bucket in the sorted chunks.
func iterateBucketCalls(
	dataset *workload.Dataset,
	chunks []chunk,
	newRequest func(*workload.Bucket) *cellindexv1.Request,
) iter.Seq[workload.Call] {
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

func countObjects(chunks []chunk) (count uint64) {
	for _, current := range chunks {
		count += current.end - current.first
	}
	return count
}

// iterateChunks yields the sorted chunks, and reports their progress. It picks
// buckets at random, so that a large one does not leave the other cells idle. A
// bucket's chunks stay in order, which spares its stores most compactions.
func iterateChunks(chunks []chunk, progress ProgressFunc) iter.Seq[chunk] {
	return func(yield func(chunk) bool) {
		nextIndexes := map[int]int{}
		for i, current := range slices.Backward(chunks) {
			nextIndexes[current.bucketIndex] = i
		}
		doneCount, totalCount, reportedAt := uint64(0), countObjects(chunks), time.Now()
		for _, i := range rand.Perm(len(chunks)) {
			current := chunks[nextIndexes[chunks[i].bucketIndex]]
			nextIndexes[current.bucketIndex]++
			if !yield(current) {
				return
			}
			doneCount += current.end - current.first
			if time.Since(reportedAt) >= time.Second {
				reportedAt = time.Now()
				progress(doneCount, totalCount)
			}
		}
	}
}

// runObjectCalls makes one call per object.
func runObjectCalls(
	ctx context.Context,
	target Target,
	chunks []chunk,
	progress ProgressFunc,
	newCall func(int, uint64) workload.Call,
) error {
	err := runCalls(ctx, target, func(yield func(workload.Call) bool) {
		for current := range iterateChunks(chunks, progress) {
			for objectIndex := current.first; objectIndex < current.end; objectIndex++ {
				if !yield(newCall(current.bucketIndex, objectIndex)) {
					return
				}
			}
		}
	})
	if err == nil {
		progress(countObjects(chunks), countObjects(chunks))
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
