//go:build !long

package maintenance

import (
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

const (
	objectCount    = 5000
	callsPerSecond = 200
	callTimeout    = client.MaxCommitTimeout
)

// layout is the smallest region that can lose a rack and keep the overlap limit.
var layout = devcluster.Layout{NodeCount: 8, RackCount: 4, CellCount: 5}
