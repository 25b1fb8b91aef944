//go:build long

package maintenance

import "github.com/vokara/cellindex/internal/devcluster"

// layout has 8 replicas per node, and replicas of 48 cells per rack.
var layout = devcluster.Layout{NodeCount: 48, RackCount: 8, CellCount: 128}
