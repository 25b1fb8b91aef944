package recovery_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/bench/benchtest"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

// BenchmarkIdleRegion reports the CPU cost of all background traffic, in percent of a core.
func BenchmarkIdleRegion(b *testing.B) {
	const idleDuration = 15 * time.Second
	for _, nodeCount := range []int{48, 400, 1000} {
		b.Run(fmt.Sprint("nodes=", nodeCount), func(b *testing.B) {
			startTime := time.Now()
			layout := devcluster.Layout{NodeCount: nodeCount, RackCount: 12, CellCount: 128}
			region := benchtest.Start(b, devcluster.Config{Layout: layout})
			b.ReportMetric(time.Since(startTime).Seconds(), "start-s")
			time.Sleep(idleDuration / 3)
			before := region.WaitUntil(devcluster.IsFullyReplicated)
			time.Sleep(idleDuration)
			statusTime := time.Now()
			after := region.WaitUntil(devcluster.IsServing)
			b.ReportMetric(time.Since(statusTime).Seconds(), "status-s")

			var dataPercents, controlPercents []float64
			for i, node := range after.Nodes {
				percent := 100 * (node.CpuSeconds - before.Nodes[i].CpuSeconds) / idleDuration.Seconds()
				if slices.Contains(after.Control.Voters, node.Name) {
					controlPercents = append(controlPercents, percent)
				} else if node.ReplicaCount > 0 {
					dataPercents = append(dataPercents, percent)
				}
			}
			slices.Sort(dataPercents)
			b.ReportMetric(dataPercents[len(dataPercents)/2], "median-data-node-cpu-%")
			b.ReportMetric(slices.Min(controlPercents), "min-control-node-cpu-%")
			b.ReportMetric(slices.Max(controlPercents), "max-control-node-cpu-%")
		})
	}
}

// BenchmarkWipedNode times the rebuild of 8 replicas with 4 million objects.
func BenchmarkWipedNode(b *testing.B) {
	region := benchtest.Start(b, devcluster.Config{Layout: devcluster.Layout{CellCount: 8}})
	region.Preload(benchtest.Dataset{ObjectCount: 4_000_000})
	node := region.Nodes[1]
	node.Kill()
	require.NoError(b, os.RemoveAll(node.DataDirectory))

	startTime := time.Now()
	require.NoError(b, node.Start())
	region.WaitUntil(devcluster.IsFullyReplicated)
	b.ReportMetric(time.Since(startTime).Seconds(), "rebuild-s")
}
