package benchtest

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

const (
	// setupDuration covers the start of a generator, its connections and its probe buckets.
	setupDuration = 3 * time.Second
	defaultWarmup = 2 * time.Second
)

// Load holds the flags of "cellindex bench". It needs a Dataset, a Duration, and a Rate or a Concurrency.
type Load struct {
	Dataset                     Dataset
	GeneratorCount, ClientCount int
	Rate                        float64
	Concurrency                 int
	Warmup, Duration            time.Duration
	WatchedCells                []routing.CellID
	// StartTime, if set, is that of another Run, so that their timelines line up.
	StartTime time.Time
}

// Run is a Load in progress.
type Run struct {
	// StartTime is the end of the warm-up.
	StartTime  time.Time
	Generators []*devcluster.Process

	region      *Region
	resultPaths []string
	running     errgroup.Group
}

// StartLoad starts the generators of load, without waiting for their warm-up.
func (r *Region) StartLoad(load Load) *Run {
	load.GeneratorCount, load.Warmup = max(load.GeneratorCount, 1), cmp.Or(load.Warmup, defaultWarmup)
	if load.StartTime.IsZero() {
		load.StartTime = time.Now().Add(setupDuration + load.Warmup).Truncate(time.Second)
	}
	run, directory := &Run{StartTime: load.StartTime, region: r}, r.t.TempDir()
	for i := range load.GeneratorCount {
		name := fmt.Sprint("generator-", i)
		resultPath := filepath.Join(directory, name+".result")
		command := []string{
			devtest.GetBinary(r.t), "bench", "--skip-preload",
			"--endpoints", strings.Join(r.Endpoints(), ","), "--certs-dir", r.CertsDirectory,
			"--generator-index", fmt.Sprint(i), "--result-file", resultPath,
		}
		run.resultPaths = append(run.resultPaths, resultPath)
		run.Generators = append(run.Generators, &devcluster.Process{
			Name:    name,
			LogFile: filepath.Join(directory, name+".log"),
			Command: append(command, load.formatFlags()...),
		})
	}
	run.running.Go(func() error { return devcluster.RunAll(run.Generators...) })
	r.t.Cleanup(func() { devcluster.KillAll(run.Generators...) })
	return run
}

func (l Load) formatFlags() []string {
	flags := append(l.Dataset.formatFlags(),
		"--generator-count", fmt.Sprint(l.GeneratorCount), "--clients", fmt.Sprint(l.ClientCount),
		"--rate", fmt.Sprint(l.Rate), "--concurrency", fmt.Sprint(l.Concurrency),
		"--warmup", l.Warmup.String(), "--duration", l.Duration.String(),
		"--start-time", fmt.Sprint(l.StartTime.Unix()))
	for _, cell := range l.WatchedCells {
		flags = append(flags, "--watch-cells", cell.String())
	}
	return flags
}

// SleepUntilOffset returns at offset from StartTime.
func (r *Run) SleepUntilOffset(offset time.Duration) { time.Sleep(time.Until(r.StartTime.Add(offset))) }

// WaitForResult merges the results of the generators. It requires that no answer was
// wrong, and leaves failed calls to the caller.
func (r *Run) WaitForResult() *bench.Result {
	t := r.region.t
	require.NoError(t, r.running.Wait())
	for i, path := range r.resultPaths {
		require.FileExists(t, path, r.Generators[i].ReadLogTail())
	}
	result, err := bench.MergeResultFiles(r.resultPaths...)
	require.NoError(t, err)
	require.Zero(t, result.WrongAnswerCount, result.ErrorSamples)
	summary := result.Summarize(0)
	if err := summary.CheckSendLag(); err != nil {
		t.Logf("workload %q: %v", result.Workload, err)
	}
	return result
}
