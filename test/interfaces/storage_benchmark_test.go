package interfaces

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/bench/benchtest"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

// BenchmarkEmptyingBucket lists and then deletes pages of 1,000 from the start of a bucket with
// -large-count keys or versions, while another account calls the same cell. Run it with -benchtime 1x.
func BenchmarkEmptyingBucket(b *testing.B) {
	started := benchtest.Start(b, devcluster.Config{Layout: devcluster.Layout{NodeCount: 3, CellCount: 1}})
	r, neighbor := addNeighbor(started)
	runScenario := func(name string, listDeletion func() request) {
		b.Run(name, func(b *testing.B) {
			var listings, deletions []time.Duration
			measureNeighbor(b, neighbor, func(*testing.B) {
				for range *largeCount / 1000 {
					startTime := time.Now()
					deletion := listDeletion()
					listings = append(listings, time.Since(startTime))
					deletions = append(deletions, r.timeRequest(deletion))
				}
			})
			reportPercentiles(b, "list", listings)
			reportPercentiles(b, "delete", deletions)
		})
	}

	bucket := r.declareBucket("objects", *largeCount, newSequentialPut)()
	batchNumber := -1
	runScenario("objects", func() request {
		batchNumber++
		page := r.executeRequest(&cellindexv1.ListObjectsRequest{Account: account, Bucket: bucket}).GetListObjects()
		require.Equal(b, formatKey(batchNumber*1000), page.Objects[0].Key)
		return newBatchDeletion(bucket, batchNumber)
	})

	const versionsPerKey = 2
	bucket = r.declareVersionedBucket("versions")()
	r.load(*largeCount, func(i int) request { return newSequentialPut(bucket, i/versionsPerKey) })
	runScenario("versions", func() request {
		return r.newPurge(&cellindexv1.ListObjectVersionsRequest{Account: account, Bucket: bucket})
	})
}

// BenchmarkWriteBursts sends bursts of PUTs to nodes with small caches. Run it with -benchtime 1x.
func BenchmarkWriteBursts(b *testing.B) {
	const burstCount, putsPerCaller = 5, 100
	for _, cellCount := range []int{4, 20} {
		b.Run(fmt.Sprint(cellCount, "-replicas-per-node"), func(b *testing.B) {
			started := benchtest.Start(b, devcluster.Config{
				Layout:        devcluster.Layout{NodeCount: 3, CellCount: cellCount},
				NodeArguments: []string{"--cache-size", "128MiB"},
			})
			started.PinDataNodes(1)
			r := &region{Region: started.Region, client: started.NewClient()}
			bucket := r.declareBucket("written", 0, nil)()
			latencies := make([]time.Duration, burstCount*loadConcurrency*putsPerCaller)
			for burst := range slices.Chunk(latencies, loadConcurrency*putsPerCaller) {
				time.Sleep(time.Second)
				var callers sync.WaitGroup
				for callerLatencies := range slices.Chunk(burst, putsPerCaller) {
					callers.Go(func() {
						for i := range callerLatencies {
							callerLatencies[i] = r.timeRequest(newPut(bucket, rand.Text()))
						}
					})
				}
				callers.Wait()
			}
			reportPercentiles(b, "put", latencies)
		})
	}
}

func (r *region) timeRequest(body request) time.Duration {
	startTime := time.Now()
	r.executeRequest(body)
	return time.Since(startTime)
}
