package interfaces

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/testing/bench/benchtest"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

const (
	neighborAccount = "neighbor"
	probeInterval   = time.Millisecond
	floodDuration   = 5 * time.Second
)

// BenchmarkNeighborOfLongScans reports the latency of another account in the same cell,
// after a bucket has lost 3 × -large-count keys and while a key loses -large-count versions.
// Run it with -benchtime 1x.
func BenchmarkNeighborOfLongScans(b *testing.B) {
	started := benchtest.Start(b, devcluster.Config{Layout: devcluster.Layout{CellCount: 1}})
	started.PinDataNodes(4)
	r, neighbor := addNeighbor(started)
	runScenario := func(name string, startBackgroundLoad func(*testing.B)) {
		b.Run(name, func(b *testing.B) { measureNeighbor(b, neighbor, startBackgroundLoad) })
	}
	runScenario("idle", func(*testing.B) { time.Sleep(floodDuration) })

	keyCount := 3 * *largeCount
	bucket := r.declareBucket("emptied", keyCount, newSequentialPut)()
	for batch := range keyCount / 1000 {
		r.executeRequest(newBatchDeletion(bucket, batch))
	}
	runScenario("32-listings", func(b *testing.B) {
		r.startReadLoad(b, 32, &cellindexv1.ListObjectsRequest{Account: account, Bucket: bucket})
	})
	described := r.executeRequest(&cellindexv1.GetBucketRequest{Account: account, Bucket: bucket}).GetGetBucket().Bucket
	runScenario("256-resolutions", func(b *testing.B) {
		r.startReadLoad(b, 256, &cellindexv1.ResolveLocationRequest{
			Account: account, Bucket: bucket, BucketId: described.BucketId,
			Key: "k", Location: []byte("A"), WriteDeadline: 1,
		})
	})
	purges := r.preparePurgeOldestFirst()
	runScenario("purge", func(*testing.B) {
		for _, purge := range purges {
			r.executeRequest(purge)
		}
	})
}

// addNeighbor creates the object of neighborAccount, and returns a separate client for it.
func addNeighbor(started *benchtest.Region) (*region, *client.Client) {
	r, neighbor := &region{Region: started.Region, client: started.NewClient()}, started.NewClient()
	r.executeRequest(&cellindexv1.CreateBucketRequest{Account: neighborAccount, Bucket: neighborAccount})
	r.executeRequest(newNeighborPut())
	return r, neighbor
}

func newNeighborPut() request {
	return &cellindexv1.PutObjectRequest{
		Account: neighborAccount, Bucket: neighborAccount, Key: "k", Location: []byte(rand.Text()),
	}
}

func newNeighborGet() request {
	return &cellindexv1.GetObjectRequest{Account: neighborAccount, Bucket: neighborAccount, Key: "k"}
}

func (r *region) preparePurgeOldestFirst() (purges []*cellindexv1.DeleteObjectsRequest) {
	bucket := r.declareVersionedBucket("purged")()
	r.load(*largeCount, func(int) request { return newPut(bucket, "k") })
	// Another key keeps a history, so the bucket's counts do not show that none remains.
	r.load(2, func(int) request { return newPut(bucket, "other") })
	listing := &cellindexv1.ListObjectVersionsRequest{Account: account, Bucket: bucket, Prefix: "k"}
	for len(purges) == 0 || listing.KeyMarker != "" {
		purge := r.newPurge(listing)
		slices.Reverse(purge.Objects)
		purges = append(purges, purge)
	}
	slices.Reverse(purges)
	return purges
}

// startReadLoad repeats a read from callerCount callers for floodDuration.
func (r *region) startReadLoad(b *testing.B, callerCount int, read request) {
	ctx, cancel := context.WithTimeout(b.Context(), floodDuration)
	defer cancel()
	var answeredCount atomic.Int64
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			for ctx.Err() == nil {
				if _, err := r.client.Do(ctx, read.Envelope()); err == nil {
					answeredCount.Add(1)
				}
			}
		})
	}
	callers.Wait()
	b.ReportMetric(float64(answeredCount.Load())/floodDuration.Seconds(), "flood-calls/s")
}

func measureNeighbor(b *testing.B, neighbor *client.Client, startBackgroundLoad func(*testing.B)) {
	ctx, cancel := context.WithCancel(b.Context())
	var gets, puts []time.Duration
	var probes sync.WaitGroup
	probes.Go(func() { gets = probeLatencies(ctx, b, neighbor, newNeighborGet) })
	probes.Go(func() { puts = probeLatencies(ctx, b, neighbor, newNeighborPut) })
	startBackgroundLoad(b)
	cancel()
	probes.Wait()
	reportPercentiles(b, "get", gets)
	reportPercentiles(b, "put", puts)
}

func reportPercentiles(b *testing.B, method string, latencies []time.Duration) {
	slices.Sort(latencies)
	for name, percentile := range map[string]int{"p50": 50, "p99": 99, "max": 100} {
		b.ReportMetric(latencies[(len(latencies)-1)*percentile/100].Seconds()*1000, method+"-"+name+"-ms")
	}
}

// probeLatencies starts a call every probeInterval until ctx ends, however slow earlier ones are.
func probeLatencies(
	ctx context.Context, b *testing.B, neighbor *client.Client, buildRequest func() request,
) (latencies []time.Duration) {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for ticks := time.Tick(probeInterval); ctx.Err() == nil; <-ticks {
		calls.Go(func() {
			startTime := time.Now()
			_, err := neighbor.Do(b.Context(), buildRequest().Envelope())
			latency := time.Since(startTime)
			assert.NoError(b, err)
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, latency)
		})
	}
	calls.Wait()
	return latencies
}
