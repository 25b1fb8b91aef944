package bench

import (
	"hash/crc32"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

// The largest region has these numbers of cells and generators.
const largeCellCount, largeGeneratorCount, ratePerGenerator = 4096, 97, 300_000 / 97

// unavailableTarget has largeCellCount cells, which fail every call but CreateBucket.
type unavailableTarget struct{ probeCallCount atomic.Int64 }

func (*unavailableTarget) Locate(account, bucket string) routing.CellID {
	return 1 + routing.CellID(crc32.ChecksumIEEE([]byte(account+bucket))%largeCellCount)
}

func (u *unavailableTarget) Submit(request *cellindexv1.Request, _ time.Time, done Callback) {
	if request.GetCreateBucket() != nil {
		done(&cellindexv1.Response{}, nil)
		return
	}
	if request.Bucket() == probeName {
		u.probeCallCount.Add(1)
	}
	done(nil, cellindexv1.Error_UNAVAILABLE)
}

func TestSparseProbesOfManyCellsCoverEverySecond(t *testing.T) {
	spec, err := workload.LoadSpec(workload.StandardName)
	require.NoError(t, err)
	spec.ObjectsPerBucket, spec.BucketsPerAccount = 1, 1
	dataset, err := workload.NewDataset(spec, 10*largeCellCount)
	require.NoError(t, err)
	target := &unavailableTarget{}
	config := RunConfig{
		Dataset: dataset, Share: Share{5, largeGeneratorCount}, Rate: ratePerGenerator, ProbeCells: true,
		Warmup: 3 * time.Second, Duration: 5 * time.Second, Timeout: time.Second,
	}
	result := runSimulated(t, target, config)

	callCount := config.Rate * (config.Warmup + config.Duration).Seconds()
	require.InEpsilon(t, 0.01*callCount, target.probeCallCount.Load(), 0.05)
	require.Greater(t, result.Probes.Interval, 2*time.Second)
	require.Len(t, result.Probes.CellAccounts, largeCellCount/largeGeneratorCount+1)
	for _, second := range result.Timeline {
		require.Len(t, second.ImpairedCells, len(result.Probes.CellAccounts))
	}
}

func TestResultFilesOfManyCellsStaySmall(t *testing.T) {
	const seconds, maxTotalSize = 60, 32 << 20
	random := rand.New(rand.NewPCG(1, 1))
	result := &Result{Timeline: make([]Second, seconds)}
	for i := range ratePerGenerator * seconds {
		// Evenly spread calls with widely spread latencies are the worst case.
		result.Record(Completion{
			Cell:        routing.CellID(random.IntN(largeCellCount)),
			Operation:   workload.Operation(random.IntN(int(workload.OperationCount))),
			ScheduledAt: result.StartTime.Add(time.Duration(i%seconds) * time.Second),
			Latency:     time.Duration(math.Exp(random.NormFloat64()) * float64(10*time.Millisecond)),
		})
	}
	path := filepath.Join(t.TempDir(), "large.result")
	require.NoError(t, result.WriteFile(path))
	info, err := os.Stat(path)
	require.NoError(t, err)
	t.Logf("one generator's file has %d bytes", info.Size())
	require.Less(t, largeGeneratorCount*info.Size(), int64(maxTotalSize))

	decoded, err := MergeResultFiles(path)
	require.NoError(t, err)
	require.Equal(t, result.Summarize(1), decoded.Summarize(1))
}
