// Package harness compares one cell with a peer: another replicated database. Both get the same
// generator, data and cores, and run alternately. It requires Linux and taskset.
package harness

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

const (
	// MemberCount is the number of replicas of each system.
	MemberCount = 3
	// GCPercent is the GOGC of the generator, and of a peer that is written in Go.
	GCPercent = 800
	// StartTimeout limits the time until all members of a system are healthy.
	StartTimeout = 2 * time.Minute
)

// Options holds the settings that all comparisons have.
type Options struct {
	Workload                    string
	ObjectCount, CoresPerMember int
	// SharesCores lets every member run on the cores of all members.
	SharesCores bool
	// TLS enables mutual TLS for the cell. It must match the peer.
	TLS bool
	// PeakLoad is the load that finds the maximum rate of batching clients.
	PeakLoad Load

	binary, dataDirectory string
	roundCount            int
	warmup, duration      time.Duration
	followerReads         bool
}

// AddFlags defines the flags of o, with its exported fields as defaults.
func (o *Options) AddFlags() {
	flag.StringVar(&o.binary, "binary", "bin/cellindex", "Path of the cellindex executable")
	flag.StringVar(&o.Workload, "workload", o.Workload, "\"standard\" or a workload file")
	flag.StringVar(&o.dataDirectory, "data-dir", devcluster.DefaultScratchParent,
		"Parent of the temporary data directory")
	flag.IntVar(&o.ObjectCount, "objects", o.ObjectCount, "Preloaded objects")
	flag.IntVar(&o.CoresPerMember, "cores", o.CoresPerMember, "Cores for each of the three servers")
	flag.IntVar(&o.roundCount, "rounds", 3, "Measurements of each system")
	flag.IntVar(&o.PeakLoad.Concurrency, "concurrency", 1024, "Calls in flight at the maximum rate")
	flag.DurationVar(&o.warmup, "warmup", 2*time.Second, "Unmeasured load before each run")
	flag.DurationVar(&o.duration, "duration", 10*time.Second, "Measured time of each run")
	flag.DurationVar(&o.PeakLoad.P99Limit, "p99-limit", 0,
		"Find the highest open-loop rate with this p99, instead of the maximum rate")
	flag.BoolVar(&o.followerReads, "follower-reads", false, "Spread reads over the cell's replicas")
}

// Experiment holds the data set, cores and processes of one comparison.
type Experiment struct {
	Options
	Dataset *workload.Dataset
	Cores   devcluster.CoreAssignment
	// Directory is deleted when the experiment ends.
	Directory string

	cleanups []func()
}

// Run calls compare with a new Experiment, and prints its result as one line of JSON.
func Run[Result any](
	ctx context.Context, options Options, compare func(context.Context, *Experiment) (Result, error),
) error {
	if options.roundCount < 1 || options.CoresPerMember < 1 {
		return fmt.Errorf("-rounds is %d and -cores is %d, expected at least 1",
			options.roundCount, options.CoresPerMember)
	}
	debug.SetGCPercent(GCPercent)
	spec, err := workload.LoadSpec(options.Workload)
	if err != nil {
		return err
	}
	e := &Experiment{Options: options}
	e.Dataset, err = workload.NewDataset(spec, options.ObjectCount)
	if err != nil {
		return err
	}
	e.Cores, err = devcluster.AssignCores(MemberCount, options.CoresPerMember)
	if err != nil {
		return err
	}
	if options.SharesCores {
		e.Cores = e.Cores.ShareServerCores()
	}
	e.Directory, err = devcluster.CreateScratchDirectory(options.dataDirectory)
	if err != nil {
		return err
	}
	defer os.RemoveAll(e.Directory)
	defer e.runCleanups()

	result, err := compare(ctx, e)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}

// AddCleanup makes Run call cleanup before it returns, in the reverse order of addition.
func (e *Experiment) AddCleanup(cleanup func()) { e.cleanups = append(e.cleanups, cleanup) }

func (e *Experiment) runCleanups() {
	for _, cleanup := range slices.Backward(e.cleanups) {
		cleanup()
	}
}

// Cluster is MemberCount running servers.
type Cluster struct {
	Name    string
	Members []*devcluster.Process
	// WaitUntilServing returns once every member is healthy.
	WaitUntilServing func(context.Context) error
}

// WaitForStart calls WaitUntilServing with StartTimeout.
func (c Cluster) WaitForStart(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, StartTimeout)
	defer cancel()
	if err := c.WaitUntilServing(ctx); err != nil {
		return fmt.Errorf("%w; the log of %s ends with:\n%s", err, c.Members[0].Name, c.Members[0].ReadLogTail())
	}
	return nil
}

// SumCPUSeconds returns the CPU time of the members, without that of their child processes.
func (c Cluster) SumCPUSeconds() (float64, error) { return devcluster.SumCPUSeconds(c.Members) }

// PreloadAndPin preloads cluster through target and restarts it on its cores, without which etcd is
// much slower. It then reads every object, which fills the caches.
func (e *Experiment) PreloadAndPin(ctx context.Context, cluster Cluster, target bench.Target) error {
	if err := cluster.WaitForStart(ctx); err != nil {
		return err
	}
	startTime, ignoreProgress := time.Now(), func(_, _ uint64) {}
	if err := bench.Preload(ctx, target, e.Dataset, bench.Share{}, ignoreProgress); err != nil {
		return err
	}
	e.PrintPreloadTime(cluster.Name, startTime)
	if err := e.Cores.RestartPinned(cluster.Members); err != nil {
		return err
	}
	if err := cluster.WaitForStart(ctx); err != nil {
		return err
	}
	return bench.Audit(ctx, target, e.Dataset, bench.Share{}, ignoreProgress)
}

// PrintPreloadTime reports a preload that began at startTime and has ended.
func (e *Experiment) PrintPreloadTime(name string, startTime time.Time) {
	fmt.Printf("%s preloaded %d objects in %.1f s\n", name, e.ObjectCount, time.Since(startTime).Seconds())
}
