package move

import (
	"errors"
	"fmt"
)

const (
	// minBacklogBatchCount is the size from which a round counts as a backlog: 16 MiB.
	minBacklogBatchCount = 64
	maxGrowthCount       = 5
)

var errNotConverging = errors.New("the span is written faster than the destination stores it")

// convergence detects a move that falls further and further behind. A round
// carries the writes that arrived during the round before it, so rounds shrink
// exactly if the destination is faster than the writers.
type convergence struct {
	// peakBatchCount is the largest round of the current backlog, and growthCount
	// the number of times that it has risen.
	peakBatchCount, growthCount int
}

func (c *convergence) recordRound(batchCount int) error {
	switch {
	case batchCount < minBacklogBatchCount:
		*c = convergence{}
	case batchCount > c.peakBatchCount:
		*c = convergence{batchCount, c.growthCount + 1}
	}
	if c.growthCount > maxGrowthCount {
		return fmt.Errorf("%w: the backlog has grown to %d MiB", errNotConverging, batchCount*maxBatchSize>>20)
	}
	return nil
}
