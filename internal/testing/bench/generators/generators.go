// Package generators runs several "cellindex bench" processes against a local region, and merges their results.
package generators

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

const (
	// setupDuration covers the start of a generator, its connections and its probe buckets.
	setupDuration = 3 * time.Second
	defaultWarmup = 2 * time.Second
)

// Dataset selects a data set and its workload.
type Dataset struct {
	// WorkloadFile is empty for the standard workload.
	WorkloadFile string
	ObjectCount  int
}

// FormatFlags returns the flags of "cellindex bench" and its subcommands that select d.
func (d Dataset) FormatFlags() []string {
	return []string{
		"--workload", cmp.Or(d.WorkloadFile, workload.StandardName), "--objects", strconv.Itoa(d.ObjectCount),
	}
}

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
	// Binary, if set, replaces the executable of the region.
	Binary string
	// ExtraFlags are appended to the command of each generator.
	ExtraFlags []string
}

// Run is a Load in progress.
type Run struct {
	// StartTime is the end of the warm-up.
	StartTime  time.Time
	Generators []*devcluster.Process

	resultPaths []string
	running     errgroup.Group
}

// Start runs the generators of load, with their files in outputDirectory.
// It does not wait for their warm-up. The caller calls Stop.
func Start(region *devcluster.Region, load Load, outputDirectory string) *Run {
	load.GeneratorCount, load.Warmup = max(load.GeneratorCount, 1), cmp.Or(load.Warmup, defaultWarmup)
	if load.StartTime.IsZero() {
		load.StartTime = time.Now().Add(setupDuration + load.Warmup).Truncate(time.Second)
	}
	run := &Run{StartTime: load.StartTime}
	for i := range load.GeneratorCount {
		name := fmt.Sprint("generator-", i)
		resultPath := filepath.Join(outputDirectory, name+".result")
		command := []string{
			cmp.Or(load.Binary, region.Binary()), "bench", "--skip-preload",
			"--endpoints", strings.Join(region.Endpoints(), ","), "--certs-dir", region.CertsDirectory,
			"--generator-index", fmt.Sprint(i), "--result-file", resultPath,
		}
		run.resultPaths = append(run.resultPaths, resultPath)
		run.Generators = append(run.Generators, &devcluster.Process{
			Name:    name,
			LogFile: filepath.Join(outputDirectory, name+".log"),
			Command: append(command, load.formatFlags()...),
		})
	}
	run.running.Go(func() error { return devcluster.RunAll(run.Generators...) })
	return run
}

func (l Load) formatFlags() []string {
	flags := append(l.Dataset.FormatFlags(),
		"--generator-count", fmt.Sprint(l.GeneratorCount), "--clients", fmt.Sprint(l.ClientCount),
		"--rate", fmt.Sprint(l.Rate), "--concurrency", fmt.Sprint(l.Concurrency),
		"--warmup", l.Warmup.String(), "--duration", l.Duration.String(),
		"--start-time", fmt.Sprint(l.StartTime.Unix()))
	for _, cell := range l.WatchedCells {
		flags = append(flags, "--watch-cells", cell.String())
	}
	return append(flags, l.ExtraFlags...)
}

// SleepUntilOffset returns at offset from StartTime.
func (r *Run) SleepUntilOffset(offset time.Duration) { time.Sleep(time.Until(r.StartTime.Add(offset))) }

// Stop kills the generators that are still running.
func (r *Run) Stop() { devcluster.KillAll(r.Generators...) }

// MergeResults waits for the generators. It leaves failed calls and wrong answers to the caller.
func (r *Run) MergeResults() (*bench.Result, error) {
	if err := r.running.Wait(); err != nil {
		return nil, err
	}
	for i, path := range r.resultPaths {
		if _, err := os.Stat(path); err != nil {
			return nil, fmt.Errorf("%w; the generator's log ends with:\n%s", err, r.Generators[i].ReadLogTail())
		}
	}
	return bench.MergeResultFiles(r.resultPaths...)
}
