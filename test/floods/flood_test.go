// Package floods checks that no method of the API lets one account harm another.
package floods

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

const (
	cellCount = 2
	// neighborInterval separates the calls of another account in one cell.
	neighborInterval = 20 * time.Millisecond
	// backoffInterval follows a flooding call that was not answered by its bucket.
	backoffInterval = 50 * time.Millisecond
	successName     = "OK"
)

// floodSizes describe the flooded state and the flood.
type floodSizes struct {
	partitionCount int
	// partCount is that of each large version and upload.
	partCount int
	// historyLength is the number of large versions of one key.
	historyLength int
	// sparseUploadCount uploads have partCount parts, of which their completions list one.
	sparseUploadCount int
	// openUploadCount uploads have no part, and keys of 160 bytes.
	openUploadCount int
	objectCount     int

	concurrency     int
	duration        time.Duration
	memoryBudgetMiB int
	// drainTimeout is how long after the end of the last call the nodes may still work for the flood.
	drainTimeout time.Duration
}

func TestMain(m *testing.M) { devtest.Main(m) }

func TestEveryMethodHasAFlood(t *testing.T) {
	var expected []string
	for _, service := range []string{"IndexService", "BulkService"} {
		expected = append(expected, listMethods(t, service)...)
	}
	var actual []string
	for _, flood := range new(floodedState).listFloods() {
		actual = append(actual, flood.method)
	}
	require.ElementsMatch(t, expected, actual)
}

func TestFloodOfAnyMethodHarmsNoOtherAccount(t *testing.T) {
	region := devtest.Start(t, devcluster.Config{
		Layout:        devcluster.Layout{CellCount: cellCount},
		NodeArguments: []string{"--memory-budget", fmt.Sprint(sizes.memoryBudgetMiB, "MiB")},
		PrepareNode: func(node *devcluster.Process) error {
			node.Command = append([]string{"env", "GOMAXPROCS=2"}, node.Command...)
			return nil
		},
	})
	state := createFloodedState(t, region)
	neighbors := createNeighbors(t, region.NewClient())
	for _, flood := range state.listFloods() {
		t.Run(flood.method, func(t *testing.T) {
			flooding, stopNeighbors := context.WithCancel(t.Context())
			defer stopNeighbors()
			results := make([]neighborResult, 2*len(neighbors))
			var neighborCalls sync.WaitGroup
			for i, other := range neighbors {
				neighborCalls.Go(func() { results[2*i] = callUntil(flooding, other.callIndex) })
				neighborCalls.Go(func() { results[2*i+1] = callUntil(flooding, other.callBulk) })
			}
			counts := runFlood(t.Context(), flood)
			stopNeighbors()
			neighborCalls.Wait()
			drainDuration, runningWork := waitForDrain(t, region)

			peakMiB := readPeakMemoryMiB(t, region)
			t.Logf("results %v, neighbors %v, drain %v, peak %d MiB", counts, results, drainDuration, peakMiB)
			require.Positive(t, counts[flood.expectedResult], "the flood has not reached its bucket")
			for _, result := range results {
				require.NoError(t, result.err)
			}
			require.Empty(t, runningWork, "work has outlasted its calls by %v", sizes.drainTimeout)
			require.LessOrEqual(t, peakMiB, sizes.memoryBudgetMiB)
		})
	}
}

// runFlood counts the results of the calls by reason.
func runFlood(ctx context.Context, flood methodFlood) map[string]int {
	var mutex sync.Mutex
	counts := map[string]int{}
	var callCount atomic.Int64
	var callers sync.WaitGroup
	startTime := time.Now()
	isOver := func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		elapsed := time.Since(startTime)
		return (elapsed > sizes.duration && counts[flood.expectedResult] > 0) || elapsed > sizes.duration+time.Minute
	}
	for range sizes.concurrency {
		callers.Go(func() {
			for !isOver() {
				ctx, cancel := context.WithTimeout(ctx, client.DefaultCallTimeout)
				err := flood.call(ctx, int(callCount.Add(1)))
				cancel()
				name := successName
				if err != nil {
					name = cellindexv1.AsError(err).Reason.String()
				}
				mutex.Lock()
				counts[name]++
				mutex.Unlock()
				if err != nil && cellindexv1.AsError(err).Outcome != cellindexv1.Error_REJECTED {
					time.Sleep(backoffInterval)
				}
			}
		})
	}
	callers.Wait()
	return counts
}

// neighbor is another account's bucket.
type neighbor struct {
	client  *client.Client
	account string
}

type neighborResult struct {
	maxLatency time.Duration
	err        error
}

func (r neighborResult) String() string { return r.maxLatency.Round(time.Millisecond).String() }

const neighborBucket = "neighbor"

// createNeighbors returns one for each cell.
func createNeighbors(t *testing.T, connected *client.Client) []neighbor {
	byCell := map[routing.CellID]neighbor{}
	for i := 0; len(byCell) < cellCount; i++ {
		account := fmt.Sprint("neighbor-", i)
		byCell[connected.Locate(account, neighborBucket)] = neighbor{connected, account}
	}
	for _, other := range byCell {
		_, err := connected.CreateBucket(t.Context(),
			&cellindexv1.CreateBucketRequest{Account: other.account, Bucket: neighborBucket})
		require.NoError(t, err)
	}
	return slices.Collect(maps.Values(byCell))
}

// callUntil ends with ctx or the first error.
func callUntil(ctx context.Context, call func(ctx context.Context, number int) error) (result neighborResult) {
	for i := 0; ctx.Err() == nil && result.err == nil; i++ {
		startTime := time.Now()
		result.err = call(context.WithoutCancel(ctx), i)
		result.maxLatency = max(result.maxLatency, time.Since(startTime))
		time.Sleep(neighborInterval)
	}
	return result
}

// callIndex has the default timeout.
func (n neighbor) callIndex(ctx context.Context, number int) error {
	requests := []cellindexv1.RequestBody{
		&cellindexv1.PutObjectRequest{Account: n.account, Bucket: neighborBucket, Key: "key", Etag: "etag"},
		&cellindexv1.GetObjectRequest{Account: n.account, Bucket: neighborBucket, Key: "key"},
		&cellindexv1.ListObjectsRequest{Account: n.account, Bucket: neighborBucket},
	}
	_, err := n.client.Do(ctx, requests[number%len(requests)].Envelope())
	return err
}

// callBulk needs the slots of exports and imports in turn. Such calls have no default timeout.
func (n neighbor) callBulk(ctx context.Context, number int) error {
	ctx, cancel := context.WithTimeout(ctx, client.MaxCommitTimeout)
	defer cancel()
	if number%2 == 0 {
		request := &cellindexv1.ExportBucketRequest{Account: n.account, Bucket: neighborBucket}
		return n.client.ExportBucket(ctx, request, func(*cellindexv1.ExportBucketResponse) error { return nil })
	}
	_, err := n.client.CancelImport(ctx,
		&cellindexv1.CancelImportRequest{Account: n.account, Bucket: neighborBucket, ImportId: "import"})
	return err
}

// callWorkPattern matches the goroutines that a call can start or keep busy.
var callWorkPattern = regexp.MustCompile(
	`cell\.\(\*(scanQueue|sharedRounds|Partitions\)\.(exchange|commit|maintainP|publish|continue))\S*|cell/bulk\.\S*`)

// waitForDrain returns the names of the functions that still run after drainTimeout.
func waitForDrain(t *testing.T, region *devtest.Region) (_ time.Duration, runningWork []string) {
	for startTime := time.Now(); ; time.Sleep(neighborInterval) {
		runningWork = nil
		for _, node := range region.ListDataNodes() {
			runningWork = append(runningWork, callWorkPattern.FindAllString(fetchGoroutines(t, node), 3)...)
		}
		if elapsed := time.Since(startTime); len(runningWork) == 0 || elapsed > sizes.drainTimeout {
			return elapsed.Round(time.Millisecond), runningWork
		}
	}
}

func fetchGoroutines(t *testing.T, node *devcluster.Process) string {
	url := node.HTTPURL + "/debug/pprof/goroutine?debug=1"
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	stacks, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(stacks), "cell.(*Cell).Serve")
	return string(stacks)
}

// readPeakMemoryMiB returns the highest resident size of any node since the previous call.
func readPeakMemoryMiB(t *testing.T, region *devtest.Region) (peakMiB int) {
	for _, node := range region.ListDataNodes() {
		size, err := node.ReadPeakMemoryBytes()
		require.NoError(t, err)
		peakMiB = max(peakMiB, int(size>>20))
		const resetsPeak = "5"
		_ = os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", node.PID()), []byte(resetsPeak), 0) // It is optional.
	}
	return peakMiB
}
