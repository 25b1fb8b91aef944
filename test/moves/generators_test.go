//go:build long

package moves

import (
	"fmt"
	"math"
	"path/filepath"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/bench"
)

// generatorStartDuration covers the start of a generator and its warm-up.
const generatorStartDuration = 6 * time.Second

// startGenerators offers callsPerSecond in total, and measures for -load-duration from startTime.
// waitForResult fails the benchmark after a failed call or a wrong answer.
func (r region) startGenerators(dataset []string, generatorCount, callsPerSecond int, startTime time.Time) (waitForResult func() *bench.Result) {
	var running sync.WaitGroup
	resultPaths, outputs := make([]string, generatorCount), make([][]byte, generatorCount)
	for i := range generatorCount {
		resultPaths[i] = filepath.Join(r.t.TempDir(), "result.json")
		command := r.NewCommand(r.t.Context(), append([]string{
			"bench", "--skip-preload", "--rate", fmt.Sprint(callsPerSecond),
			"--start-time", fmt.Sprint(startTime.Unix()), "--duration", loadDuration.String(), "--watch-cells", sourceCell.String(),
			"--generator-count", fmt.Sprint(generatorCount), "--generator-index", fmt.Sprint(i), "--result-file", resultPaths[i],
		}, dataset...)...)
		// The exit code is also 1 for a void run. Any other failure shows in the result file.
		running.Go(func() { outputs[i], _ = command.CombinedOutput() })
	}
	return func() *bench.Result {
		running.Wait()
		result, err := bench.MergeResultFiles(resultPaths...)
		require.NoError(r.t, err, "%s", outputs)
		summary := result.Summarize(0)
		require.Zero(r.t, summary.ErrorCount+summary.WrongAnswerCount, "samples: %v", summary.ErrorSamples)
		if summary.IsVoid {
			r.t.Logf("a generator of workload %q fell behind, so its latencies are void", summary.Workload)
		}
		return result
	}
}

// summarizeInterval covers the seconds of result that overlap [start, end). It
// returns the percentiles of the cell with the higher p99.
func summarizeInterval(result *bench.Result, start, end time.Duration) bench.Percentiles {
	interval := *result
	interval.Timeline = result.Timeline[int(start.Seconds()):int(math.Ceil(end.Seconds()))]
	window := interval.Summarize(len(interval.Timeline)).Windows[0]
	if window.Watched.P99 > window.Other.P99 {
		return window.Watched
	}
	return window.Other
}
