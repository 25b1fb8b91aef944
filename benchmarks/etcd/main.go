// Command etcd compares one cell with a three-member etcd cluster, both with sync and mutual TLS.
// etcd is measured with calls coalesced into transactions, and with one RPC per call. The last line
// of the output is the comparison as JSON.
//
// It is a separate module, so that cellindex does not depend on etcd's server.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"

	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/harness"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

// comparison holds ratios of medians, each above 1 when cellindex is better.
type comparison struct {
	Workload  string         `json:"workload"`
	Cellindex harness.Series `json:"cellindex"`
	// The main comparison is with batched calls, because the cellindex client batches too.
	Etcd                 harness.Series `json:"etcd,omitzero"`
	ThroughputRatio      float64        `json:"throughput_ratio,omitzero"`
	CPUPerOperationRatio float64        `json:"cpu_per_operation_ratio,omitzero"`

	UnbatchedEtcd                 harness.Series `json:"unbatched_etcd,omitzero"`
	UnbatchedThroughputRatio      float64        `json:"unbatched_throughput_ratio,omitzero"`
	UnbatchedCPUPerOperationRatio float64        `json:"unbatched_cpu_per_operation_ratio,omitzero"`
}

var skipsEtcd = flag.Bool("skip-etcd", false, "Measure only cellindex, to compare two of its versions")

func main() {
	bench.RunMain(func(ctx context.Context) error {
		if len(os.Args) == 3 && os.Args[1] == memberSubcommand {
			return runEtcdMember(ctx, os.Args[2])
		}
		options := harness.Options{Workload: workload.StandardName, ObjectCount: 500_000, CoresPerMember: 2, TLS: true}
		options.AddFlags()
		flag.Float64Var(&options.PeakLoad.Rate, "rate", 0,
			"Offer this many calls per second, instead of the maximum rate")
		flag.Parse()
		return harness.Run(ctx, options, compareSystems)
	})
}

func compareSystems(ctx context.Context, e *harness.Experiment) (*comparison, error) {
	started, err := e.StartCell(ctx)
	if err != nil {
		return nil, err
	}
	cell := started.NewBatchingSystem(1, e.PeakLoad)
	if *skipsEtcd {
		err := e.MeasureAlternately(ctx, cell)
		return &comparison{Workload: e.Workload, Cellindex: cell.Results}, err
	}
	etcd, err := startEtcd(ctx, e)
	if err != nil {
		return nil, fmt.Errorf("prepare etcd: %w", err)
	}
	if err := e.MeasureAlternately(ctx, cell, etcd.batched, etcd.unbatched); err != nil {
		return nil, err
	}
	result := &comparison{
		Workload:      e.Workload,
		Cellindex:     cell.Results,
		Etcd:          etcd.batched.Results,
		UnbatchedEtcd: etcd.unbatched.Results,
	}
	result.ThroughputRatio, result.CPUPerOperationRatio = cell.Results.ComputeRatios(result.Etcd)
	result.UnbatchedThroughputRatio, result.UnbatchedCPUPerOperationRatio =
		cell.Results.ComputeRatios(result.UnbatchedEtcd)
	return result, nil
}
