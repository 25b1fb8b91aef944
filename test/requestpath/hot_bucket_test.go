package requestpath

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/benchtest"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

const (
	hotAccount, hotBucketName   = "acme", "photos"
	hotClientCount, hotKeyCount = 96, 2000
	callsPerPut                 = 20
	// The bursts of listings cause the delay that makes the replicas hot.
	listingInterval       = 3 * time.Second
	warmUpListingCount    = 1500
	warmUpListingInterval = 1800 * time.Millisecond
	warmUpDuration        = 16*warmUpListingInterval - 100*time.Millisecond
)

// hotBucket is the only bucket of a cell among nine 1-core nodes, six of which can be its proxies.
type hotBucket struct {
	*benchtest.Region
	b       *testing.B
	clients []*client.Client
	// callRate is in calls per second. listingCount listings start together once per listingInterval.
	callRate, listingCount int
	listingInterval        time.Duration
}

func startHotBucket(b *testing.B, nodeArguments ...string) *hotBucket {
	region := benchtest.Start(b, devcluster.Config{
		Layout:        devcluster.Layout{NodeCount: 9, CellCount: 1},
		NodeArguments: nodeArguments,
	})
	region.PinDataNodes(1)
	region.RequireCLI("automation", "pause")
	region.RequireCLI("bucket", "create", hotAccount+"/"+hotBucketName)
	h := &hotBucket{Region: region, b: b, callRate: 9000, listingCount: 300, listingInterval: listingInterval}
	for range hotClientCount {
		h.clients = append(h.clients, region.NewClient())
	}
	var puts errgroup.Group
	for i := range hotKeyCount {
		puts.Go(func() error {
			_, err := h.clients[i%hotClientCount].Do(b.Context(), newHotPut(i))
			return err
		})
	}
	require.NoError(b, puts.Wait())
	return h
}

func formatHotKey(index int) string { return fmt.Sprintf("key-%04d", index) }

func newHotPut(keyIndex int) *cellindexv1.Request {
	return (&cellindexv1.PutObjectRequest{
		Account: hotAccount, Bucket: hotBucketName, Key: formatHotKey(keyIndex),
		Etag: "e", Location: []byte(client.NewRequestID()),
	}).Envelope()
}

func drawHotRequest() *cellindexv1.Request {
	keyIndex := rand.N(hotKeyCount)
	if rand.N(callsPerPut) == 0 {
		return newHotPut(keyIndex)
	}
	get := &cellindexv1.GetObjectRequest{Account: hotAccount, Bucket: hotBucketName, Key: formatHotKey(keyIndex)}
	return get.Envelope()
}

// offerLoad starts calls until ctx ends, and returns their latencies by method.
func (h *hotBucket) offerLoad(ctx context.Context) map[string]*bench.Latencies {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	latencies := map[string]*bench.Latencies{"GetObject": {}, "PutObject": {}, "ListObjects": {}}
	startCall := func(request *cellindexv1.Request) {
		calls.Add(1)
		sender, startTime := h.clients[rand.N(hotClientCount)], time.Now()
		sender.Start(request, client.DefaultCallTimeout, func(_ *cellindexv1.Response, err error) {
			defer calls.Done()
			mutex.Lock()
			defer mutex.Unlock()
			recorded := latencies[request.Method()]
			recorded.Record(time.Since(startTime), err)
			if err != nil && recorded.FailureCount == 1 {
				h.b.Logf("first failure, after %v: %v", time.Since(startTime), err)
			}
		})
	}
	listing := (&cellindexv1.ListObjectsRequest{Account: hotAccount, Bucket: hotBucketName}).Envelope()
	for callTime, listingTime := time.Now(), time.Now(); concurrent.Sleep(ctx, time.Millisecond); {
		for now := time.Now(); callTime.Before(now); callTime = callTime.Add(time.Second / time.Duration(h.callRate)) {
			startCall(drawHotRequest())
		}
		if listingTime.Before(callTime) {
			listingTime = listingTime.Add(h.listingInterval)
			for range h.listingCount {
				startCall(listing)
			}
		}
	}
	calls.Wait()
	return latencies
}

func (h *hotBucket) sumClientStats() map[string]uint64 {
	sums := make(map[string]uint64)
	for _, connected := range h.clients {
		stats := connected.Stats()
		sums["proxied-calls"] += stats.ProxiedCalls
		sums["retries"] += stats.Retries
		sums["hedges"] += stats.Hedges
	}
	return sums
}

// warmUp makes the replicas hot again each time that they have cooled down, until they stay hot for a minute.
func (h *hotBucket) warmUp() {
	ctx, cancel := context.WithTimeout(h.b.Context(), warmUpDuration)
	defer cancel()
	bursts := *h
	bursts.listingCount, bursts.listingInterval = max(h.listingCount, warmUpListingCount), warmUpListingInterval
	bursts.offerLoad(ctx)
	require.NotZero(h.b, h.sumClientStats()["proxied-calls"], "expected a hot replica")
}

// measureDuring reports the calls that start while action runs.
func (h *hotBucket) measureDuring(action func()) {
	initialTerm, initialStats := h.WaitForCell(1).Term, h.sumClientStats()
	ctx, endLoad := context.WithCancel(h.b.Context())
	results := make(chan map[string]*bench.Latencies, 1)
	go func() { results <- h.offerLoad(ctx) }()
	action()
	endLoad()

	var all bench.Latencies
	for method, latencies := range <-results {
		all.Merge(*latencies)
		for _, percent := range []float64{50, 99, 99.9, 100} {
			h.b.ReportMetric(float64(latencies.Percentile(percent)), fmt.Sprintf("%s-p%v-ms", method, percent))
		}
	}
	h.b.ReportMetric(float64(all.CallCount()), "calls")
	h.b.ReportMetric(float64(all.FailureCount), "failed-calls")
	h.b.ReportMetric(float64(h.WaitForCell(1).Term-initialTerm), "elections")
	for name, sum := range h.sumClientStats() {
		h.b.ReportMetric(float64(sum-initialStats[name]), name)
	}
}
