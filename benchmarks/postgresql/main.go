// Command postgresql compares one cell with a PostgreSQL primary and two standbys. Both sync each write on
// two of three replicas, which share the same cores, and neither uses TLS. The last line of the output is
// the comparison as JSON.
//
// It is a separate module, so that cellindex does not depend on PostgreSQL's driver.
package main

import (
	"context"
	"flag"
	"fmt"

	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/harness"
)

const batchingClientCount = 4

var (
	binaryDirectory = flag.String("postgresql-dir", "",
		"Directory of postgres, initdb and pg_basebackup (default: the first with a recent version of "+
			localBinaryDirectory+", "+debianBinaryPattern+" and the PATH)")
	independentClientCount = flag.Int("clients", 128, "Independent clients, each with one call in flight; 0 skips them")
	fixedRate              = flag.Float64("rate", 10_000, "Calls per second of the latency comparison; 0 skips it")
	walSegmentCount        = flag.Int("wal-segments", 48, "WAL segments of 16 MiB that each replica recycles first")
)

// comparison holds ratios of medians, each above 1 when cellindex is better.
type comparison struct {
	Workload string `json:"workload"`
	// The main comparison is with batching clients, because the cellindex client batches too.
	ThroughputRatio      float64 `json:"throughput_ratio"`
	CPUPerOperationRatio float64 `json:"cpu_per_operation_ratio"`

	IndependentThroughputRatio      float64 `json:"independent_throughput_ratio,omitzero"`
	IndependentCPUPerOperationRatio float64 `json:"independent_cpu_per_operation_ratio,omitzero"`

	// The p99s are those at the fixed rate.
	GetP99Ratio  float64 `json:"get_p99_ratio,omitzero"`
	ListP99Ratio float64 `json:"list_p99_ratio,omitzero"`

	Batching    seriesPair `json:"batching"`
	Independent seriesPair `json:"independent,omitzero"`
	FixedRate   seriesPair `json:"fixed_rate,omitzero"`
}

type seriesPair struct {
	Cellindex  harness.Series `json:"cellindex"`
	PostgreSQL harness.Series `json:"postgresql"`
}

func main() {
	bench.RunMain(func(ctx context.Context) error {
		options := harness.Options{
			Workload:       "benchmarks/postgresql/workload.yaml",
			ObjectCount:    2_000_000,
			CoresPerMember: 1,
			SharesCores:    true,
		}
		options.AddFlags()
		flag.Parse()
		if *independentClientCount < 0 || *fixedRate < 0 {
			return fmt.Errorf("-clients is %d and -rate is %g, expected at least 0",
				*independentClientCount, *fixedRate)
		}
		return harness.Run(ctx, options, compareSystems)
	})
}

func compareSystems(ctx context.Context, e *harness.Experiment) (*comparison, error) {
	peer, err := startCluster(ctx, e)
	if err != nil {
		return nil, fmt.Errorf("prepare PostgreSQL: %w", err)
	}
	cell, err := e.StartCell(ctx)
	if err != nil {
		return nil, err
	}
	result, fixedLoad := &comparison{Workload: e.Workload}, harness.Load{Rate: *fixedRate}
	for _, phase := range []struct {
		title      string
		isSkipped  bool
		cell, peer *harness.System
		results    *seriesPair
	}{{
		title:     fmt.Sprintf("Batching clients at %g calls/s", *fixedRate),
		isSkipped: *fixedRate == 0,
		cell:      cell.NewBatchingSystem(batchingClientCount, fixedLoad),
		peer:      peer.newBatchingSystem(batchingClientCount, fixedLoad),
		results:   &result.FixedRate,
	}, {
		title:     fmt.Sprintf("%d independent clients at their peak", *independentClientCount),
		isSkipped: *independentClientCount == 0,
		cell:      cell.NewIndependentSystem(*independentClientCount),
		peer:      peer.newIndependentSystem(*independentClientCount),
		results:   &result.Independent,
	}, {
		title:   "Batching clients at their peak",
		cell:    cell.NewBatchingSystem(batchingClientCount, e.PeakLoad),
		peer:    peer.newBatchingSystem(batchingClientCount, e.PeakLoad),
		results: &result.Batching,
	}} {
		if phase.isSkipped {
			continue
		}
		fmt.Println(phase.title)
		if err := e.MeasureAlternately(ctx, phase.cell, phase.peer); err != nil {
			return nil, err
		}
		*phase.results = seriesPair{phase.cell.Results, phase.peer.Results}
	}
	result.computeRatios()
	return result, peer.auditReplicas(ctx, e.ObjectCount)
}

func (c *comparison) computeRatios() {
	c.ThroughputRatio, c.CPUPerOperationRatio = c.Batching.Cellindex.ComputeRatios(c.Batching.PostgreSQL)
	c.IndependentThroughputRatio, c.IndependentCPUPerOperationRatio =
		c.Independent.Cellindex.ComputeRatios(c.Independent.PostgreSQL)
	c.GetP99Ratio = harness.DivideMedians(c.FixedRate.PostgreSQL.GetP99, c.FixedRate.Cellindex.GetP99)
	c.ListP99Ratio = harness.DivideMedians(c.FixedRate.PostgreSQL.ListP99, c.FixedRate.Cellindex.ListP99)
}
