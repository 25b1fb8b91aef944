// Package load runs clients against a region and records a history.History.
//
// A few workers contend for a few keys in each bucket. After a fixed number of
// calls they leave those keys for new ones, which keeps the history of each key
// short enough to check and leaves its last write for the final audit.
//
// The package uses only the Go client and package time, so it also runs under
// testing/synctest.
package load

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/verify/history"
)

const (
	workersPerBucket = 4
	retryDelay       = 50 * time.Millisecond
	// maxConcurrentBucketCount applies to creating and auditing buckets.
	maxConcurrentBucketCount = 32
)

// Config configures a Recorder. Only Clients is required.
type Config struct {
	// Clients are assigned to workers in turn.
	Clients []*client.Client
	// Observers only read, with a short timeout. No stalled write leads one away from a deposed leader,
	// and one that can reach just that node keeps asking it after a failed term check too.
	Observers []*client.Client
	// Seed determines the calls and the names. Runs on one region need different seeds.
	Seed uint64
	// Account and Bucket select an existing bucket, in which the run uses its own
	// prefix. By default it creates a versioned and an unversioned bucket in each cell.
	Account, Bucket string
	// Share limits those default buckets to a part of the cells.
	Share bench.Share
	// CallsPerSecond is the mean rate while calls are fast. It defaults to 1,000.
	CallsPerSecond float64
	// CallTimeout defaults to client.DefaultCallTimeout.
	CallTimeout time.Duration
}

// Recorder is a running load.
type Recorder struct {
	config Config
	// name starts every key and location of the run.
	name      string
	startTime time.Time
	buckets   []*bucket

	stopWorkers   context.CancelFunc
	workers       sync.WaitGroup
	locationCount atomic.Uint64

	mutex sync.Mutex
	calls []history.Call
}

// Start prepares the buckets and starts the load. ctx limits only the preparation.
// The caller must call Finish or Stop.
func Start(ctx context.Context, config Config) (*Recorder, error) {
	config.CallsPerSecond = cmp.Or(config.CallsPerSecond, 1000)
	config.CallTimeout = cmp.Or(config.CallTimeout, client.DefaultCallTimeout)
	if !(config.CallsPerSecond > 0) || config.CallTimeout < 0 {
		return nil, fmt.Errorf("rate is %v and call timeout is %v, expected positive values",
			config.CallsPerSecond, config.CallTimeout)
	}
	r := &Recorder{config: config, name: fmt.Sprintf("verify-%x", config.Seed), startTime: time.Now()}
	r.buckets = r.chooseBuckets()
	if len(r.buckets) == 0 {
		return nil, fmt.Errorf("generator %d of %d has no cell, expected at most one generator per cell",
			config.Share.Index, config.Share.Count)
	}
	if err := r.visitBuckets(ctx, (*bucket).prepare); err != nil {
		return nil, err
	}

	ctx, r.stopWorkers = context.WithCancel(context.Background())
	for bucketIndex, target := range r.buckets {
		schedule := newCallSchedule(config.CallsPerSecond, bucketIndex, len(r.buckets))
		for id := range workersPerBucket + len(config.Observers) {
			w := &worker{bucket: target, id: id, random: rand.New(rand.NewPCG(config.Seed, uint64(bucketIndex<<16|id)))}
			if id < workersPerBucket {
				w.client, w.timeout = config.Clients[id%len(config.Clients)], config.CallTimeout
				r.workers.Go(func() { w.repeatCall(ctx, schedule, w.issueAnyCall) })
			} else {
				w.client, w.timeout = config.Observers[id-workersPerBucket], observerTimeout
				r.workers.Go(func() { w.repeatCall(ctx, callSchedule{interval: observerTimeout}, w.getObject) })
			}
		}
		if !target.isShared {
			r.workers.Go(func() { target.collectGarbageUntilDone(ctx, schedule) })
		}
	}
	return r, nil
}

// visitBuckets repeats task for each bucket until it succeeds or is rejected.
func (r *Recorder) visitBuckets(ctx context.Context, task func(*bucket, context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentBucketCount)
	for _, target := range r.buckets {
		group.Go(func() error {
			for {
				err := task(target, ctx)
				if err == nil {
					return nil
				}
				isRejected := cellindexv1.AsError(err).Outcome == cellindexv1.Error_REJECTED
				if isRejected || !concurrent.Sleep(ctx, retryDelay) {
					return fmt.Errorf("bucket %s: %w", target.formatName(), err)
				}
			}
		})
	}
	return group.Wait()
}

// Buckets returns the buckets under load, as ACCOUNT/BUCKET.
func (r *Recorder) Buckets() []string {
	names := make([]string, len(r.buckets))
	for i, target := range r.buckets {
		names[i] = target.formatName()
	}
	return names
}

// ChooseKey returns a key that the workers of one of Buckets use now or soon.
func (r *Recorder) ChooseKey(name string, random *rand.Rand) string {
	target := r.buckets[slices.Index(r.Buckets(), name)]
	return fmt.Sprint(target.getGroupPrefix(random.Int64N(3)), random.IntN(keysPerGroup))
}

// WaitForWrites returns once every bucket has acknowledged count more writes.
func (r *Recorder) WaitForWrites(ctx context.Context, count int64) error {
	targetCounts := make([]int64, len(r.buckets))
	for i, target := range r.buckets {
		targetCounts[i] = target.acknowledgedCount.Load() + count
	}
	for i, target := range r.buckets {
		for target.acknowledgedCount.Load() < targetCounts[i] {
			if !concurrent.Sleep(ctx, retryDelay) {
				return fmt.Errorf("wait for %d writes to bucket %s: %w", count, target.formatName(), ctx.Err())
			}
		}
	}
	return nil
}

// Stop ends the load and waits for the calls in progress. It is idempotent.
func (r *Recorder) Stop() {
	r.stopWorkers()
	r.workers.Wait()
}

// Finish stops the load and audits the buckets. It waits for unavailable cells until
// ctx ends. With an error, it still returns every call and the completed audits.
func (r *Recorder) Finish(ctx context.Context) (*history.History, error) {
	r.Stop()
	err := r.visitBuckets(ctx, func(target *bucket, ctx context.Context) error {
		err := target.audit(ctx)
		target.isAudited = err == nil
		return err
	})
	recorded := &history.History{Seed: r.config.Seed, StartTime: r.startTime, Calls: r.calls}
	for _, target := range r.buckets {
		if target.isAudited {
			recorded.Buckets = append(recorded.Buckets, target.result)
		}
	}
	if err != nil {
		return recorded, fmt.Errorf("final audit: %w", err)
	}
	return recorded, nil
}

func (r *Recorder) readClock() time.Duration { return time.Since(r.startTime) }

func (r *Recorder) appendCall(call history.Call) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.calls = append(r.calls, call)
}
