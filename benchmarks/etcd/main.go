// Command etcd compares one cell with a three-member etcd cluster. Both get the
// same generator, data, cores, sync and mutual TLS, and run alternately. etcd is
// measured with calls coalesced into transactions, and with one RPC per call. The
// last line of the output is the comparison as JSON. It requires Linux and taskset.
//
// It is a separate module, so that cellindex does not depend on etcd's server.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/vokara/cellindex/internal/testing/bench/workload"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

const (
	memberCount = 3
	// raisedGCPercent is the GOGC of the generator and of etcd.
	raisedGCPercent = 800
	startTimeout    = 2 * time.Minute
)

type options struct {
	binary, workload, dataDirectory string
	objectCount, coresPerMember     int
	roundCount, concurrency         int
	warmup, duration, p99Limit      time.Duration
	rate                            float64
	skipEtcd, followerReads         bool
}

func parseOptions() (o options) {
	flag.StringVar(&o.binary, "binary", "bin/cellindex", "Path of the cellindex executable")
	flag.StringVar(&o.workload, "workload", workload.StandardName, "\"standard\" or a workload file")
	flag.StringVar(&o.dataDirectory, "data-dir", os.TempDir(), "Parent of the temporary data directory")
	flag.IntVar(&o.objectCount, "objects", 500_000, "Preloaded objects")
	flag.IntVar(&o.coresPerMember, "cores", 2, "Cores of each of the three servers")
	flag.IntVar(&o.roundCount, "rounds", 3, "Measurements of each system")
	flag.IntVar(&o.concurrency, "concurrency", 1024, "Calls in flight at the maximum rate")
	flag.DurationVar(&o.warmup, "warmup", 2*time.Second, "Unmeasured load before each run")
	flag.DurationVar(&o.duration, "duration", 10*time.Second, "Measured time of each run")
	flag.Float64Var(&o.rate, "rate", 0, "Offer this many calls per second, instead of the maximum rate")
	flag.DurationVar(&o.p99Limit, "p99-limit", 0,
		"Find the highest open-loop rate with this p99, instead of the maximum rate")
	flag.BoolVar(&o.skipEtcd, "skip-etcd", false, "Measure only cellindex, to compare two of its versions")
	flag.BoolVar(&o.followerReads, "follower-reads", false,
		"Spread reads over the cell's replicas, as they always are for etcd")
	flag.Parse()
	return o
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	if len(os.Args) == 3 && os.Args[1] == memberSubcommand {
		err = runEtcdMember(ctx, os.Args[2])
	} else {
		err = compareSystems(ctx, parseOptions())
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "Error:", err)
		os.Exit(1)
	}
}

func compareSystems(ctx context.Context, o options) error {
	if o.roundCount < 1 || o.coresPerMember < 1 {
		return fmt.Errorf("-rounds is %d and -cores is %d, expected at least 1", o.roundCount, o.coresPerMember)
	}
	debug.SetGCPercent(raisedGCPercent)
	spec, err := workload.LoadSpec(o.workload)
	if err != nil {
		return err
	}
	e := &experiment{options: o}
	e.dataset, err = workload.NewDataset(spec, o.objectCount)
	if err != nil {
		return err
	}
	e.cores, err = devcluster.AssignCores(memberCount, o.coresPerMember)
	if err != nil {
		return err
	}
	e.directory, err = os.MkdirTemp(o.dataDirectory, "bench-etcd-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(e.directory)
	defer e.runCleanups()

	result, err := e.run(ctx)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}
