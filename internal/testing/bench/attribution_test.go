package bench

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

const (
	healthyCell, pausedCell routing.CellID = 1, 2
	// splitDirectory has keys on both sides of splitKey.
	splitDirectory = "events/shard=000000/part=0005/"
	splitKey       = splitDirectory + "c"
)

// splittingTarget has everything in healthyCell, and from splitSecond of the
// simulated clock the keys of the first bucket from splitKey in pausedCell.
type splittingTarget struct {
	*memoryTarget
	splitSecond   int
	before, after *cellindexv1.RoutingMap
}

func (s *splittingTarget) Locate(_, _ string) routing.CellID { return healthyCell }

func (s *splittingTarget) Map() *cellindexv1.RoutingMap {
	if time.Now().Second() < s.splitSecond {
		return s.before
	}
	return s.after
}

func newSplittingTarget(t *testing.T, splitSecond int) (*splittingTarget, RunConfig) {
	target, config := preloadTarget(t, workload.StandardName)
	nodes := []string{"node-1"}
	before, err := routing.NewMap(routing.MapConfig{
		RegionID: "region", Version: routing.Version{ControlEpoch: 1, Sequence: 1}, Hasher: target.hasher,
		Nodes: []routing.Node{{Name: nodes[0], Rack: "rack-1", Address: "node-1:7001"}},
		Cells: []routing.Cell{
			{ID: routing.ControlCell, Nodes: nodes}, {ID: healthyCell, Nodes: nodes}, {ID: pausedCell, Nodes: nodes},
		},
		Routes: routing.InitialRoutes(1),
	})
	require.NoError(t, err)
	key := target.hasher.Key(config.Dataset.Buckets[0].Account, config.Dataset.Buckets[0].Name)
	upper := routing.Route{Span: routing.Span{First: key, Last: key, StartKey: splitKey}, Cell: pausedCell, Epoch: 2}
	after, err := before.Apply(routing.Change{SetRoutes: []routing.Route{upper}})
	require.NoError(t, err)
	config.Rate, config.WatchedCells = 5000, []routing.CellID{pausedCell}
	return &splittingTarget{target, splitSecond, before.Proto(), after.Proto()}, config
}

func needsPausedCell(request *cellindexv1.Request) bool {
	if listing := request.GetListObjects(); listing != nil {
		return listing.Prefix >= splitDirectory || strings.HasPrefix(splitDirectory, listing.Prefix)
	}
	return request.RoutedKey() >= splitKey
}

func TestCallsCountForTheCellOfTheirKeyAfterASplit(t *testing.T) {
	target, config := newSplittingTarget(t, 1)
	var callCounts [2][4]int64
	target.handle = func(request *cellindexv1.Request) (*cellindexv1.Response, error) {
		second, isSplitBucket := time.Now().Second(), request.Bucket() == config.Dataset.Buckets[0].Name
		switch {
		case isSplitBucket && second >= 2 && needsPausedCell(request):
			callCounts[0][second]++
			return nil, cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE, "key %s0 is down", request.RoutedKey())
		case isSplitBucket && second == 3:
			callCounts[1][second]++
			return nil, cellindexv1.Errorf(cellindexv1.Error_OVERLOADED, "the queue is full")
		}
		return target.executeRequest(request)
	}

	summary := runSimulated(t, target, config).Summarize(1)
	require.Zero(t, summary.WrongAnswerCount)
	require.Zero(t, summary.Windows[0].Watched.CallCount)
	for second, window := range summary.Windows {
		require.Equal(t, callCounts[0][second], window.Watched.ErrorCount)
		require.Equal(t, callCounts[1][second], window.Other.ErrorCount)
	}
	require.Equal(t, callCounts[0][2], summary.Windows[2].Watched.CallCount)
	require.Len(t, summary.CellErrors, 2)
	paused, healthy := summary.CellErrors[0], summary.CellErrors[1]
	require.Equal(t, CellError{pausedCell, 2, 3, callCounts[0][2] + callCounts[0][3], paused.Text}, paused)
	require.Equal(t, CellError{healthyCell, 3, 3, callCounts[1][3], healthy.Text}, healthy)
	require.Contains(t, healthy.Text, "the queue is full")
}

func TestWatchedBucketAndItsAccountSpanAllPartitions(t *testing.T) {
	target, config := newSplittingTarget(t, 0)
	bucket := config.Dataset.Buckets[0]
	config.WatchedCells, config.WatchedBucket, config.ProbeCells = nil, bucket.Account+"/"+bucket.Name, true
	var bucketCallCount int64
	target.handle = func(request *cellindexv1.Request) (*cellindexv1.Response, error) {
		if request.Bucket() == bucket.Name {
			bucketCallCount++
		}
		return target.executeRequest(request)
	}

	result := runSimulated(t, target, config)
	require.Equal(t, bucketCallCount, result.SummarizeInterval(0, config.Duration).Watched.CallCount)
	require.Equal(t, []int{bucket.AccountIndex}, result.Probes.CellAccounts[pausedCell])
	require.Contains(t, result.Probes.CellAccounts[healthyCell], bucket.AccountIndex)
}
