//go:build long

package maintenance

import (
	"flag"

	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

const callTimeout = client.DefaultCallTimeout

var (
	objectCount    int
	callsPerSecond float64
)

// layout has 8 replicas per node, and replicas of 48 cells per rack.
var layout = devcluster.Layout{NodeCount: 48, RackCount: 8, CellCount: 128}

func init() {
	flag.IntVar(&objectCount, "object-count", 1_000_000, "objects of the standard workload")
	flag.Float64Var(&callsPerSecond, "rate", 2000, "calls per second of the standard workload")
	flag.IntVar(&layout.NodeCount, "node-count", layout.NodeCount, "data nodes, in 8 racks")
	flag.IntVar(&layout.CellCount, "cell-count", layout.CellCount, "data cells")
}
