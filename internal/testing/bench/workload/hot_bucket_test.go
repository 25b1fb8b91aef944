package workload

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// drawHotKeys returns the keys of the calls to bucketIndex, after checking that it gets a quarter of all calls.
func drawHotKeys(t *testing.T, workloadFile string, offset time.Duration, bucketIndex int) (keys []string) {
	const callCount = 20_000
	spec, err := LoadSpec("../../../../examples/workloads/" + workloadFile)
	require.NoError(t, err)
	spec.KeyPopularitySkew = 0
	dataset, err := NewDataset(spec, 1_000_000)
	require.NoError(t, err)
	generator := NewGenerator(dataset, 1)
	for range callCount {
		if call := generator.Next(offset); call.BucketIndex == bucketIndex {
			keys = append(keys, cmp.Or(call.Request.GetPutObject().GetKey(), call.Request.GetGetObject().GetKey()))
		}
	}
	require.InEpsilon(t, callCount/4, len(keys), 0.05)
	return keys
}

func TestHotBucketChangesAfterEachPeriod(t *testing.T) {
	for seconds, expectedIndex := range map[time.Duration]int{-30: 0, 0: 0, 19: 0, 20: 1, 119: 5} {
		drawHotKeys(t, "skewed-changing.yaml", seconds*time.Second, expectedIndex)
	}
}

func TestHotBucketReceivesOnlyAscendingPuts(t *testing.T) {
	keys := drawHotKeys(t, "skewed-ascending.yaml", 0, 0)
	require.IsIncreasing(t, append([]string{"~"}, keys...))
}

func TestHotKeyReceivesHalfOfItsBucketsCalls(t *testing.T) {
	keys, callCounts := drawHotKeys(t, "skewed-hot-key.yaml", 0, 0), map[string]int{}
	for _, key := range keys {
		callCounts[key]++
	}
	hottest := slices.MaxFunc(keys, func(a, b string) int { return callCounts[a] - callCounts[b] })
	require.NotEmpty(t, hottest)
	require.InEpsilon(t, len(keys)/2, callCounts[hottest], 0.05)
}
