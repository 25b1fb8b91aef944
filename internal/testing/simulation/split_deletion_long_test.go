//go:build long

package simulation

import (
	"testing"
	"time"
)

// Two results of one call have equal tags in one of 2^19 cases. A cell with 32 partitions has 500 such pairs per call.
func TestDeleteObjectsInManyPartitionsApplyEachEntryOnce(t *testing.T) {
	t.Parallel()
	Run(t, Config{NodeCount: 4, CellCount: 2}, func(t *testing.T, region *Region) {
		runRandomDeletions(t, region, 80, 3*time.Millisecond)
	})
}
