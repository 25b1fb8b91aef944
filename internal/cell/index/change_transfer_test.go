package index

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

func TestSplitCatchesUpWithAFeedThatGrowsFasterThanItsTransfer(t *testing.T) {
	f := newFeedFixture(t)
	putBatches := func() {
		for range 3 {
			for _, key := range []string{"a", "z"} {
				f.executeRequest(&pb.PutObjectRequest{Key: key, ContentType: strings.Repeat("t", 1000)})
			}
			f.getObject("a", "") // It ends the batch, and so the chunk.
		}
	}
	putBatches()
	split, err := f.beginSplit("m")
	require.NoError(t, err)
	require.NoError(t, f.countRecords(split))
	cell, scope := f.findPartition("m")
	limits := MigrationLimits{WriteCount: 512, WriteSize: 4000, ScanCount: 512} // A step moves two chunks.
	isLast := false
	for stepCount := 0; stepCount < 50 && !isLast; stepCount++ {
		putBatches()
		step, err := PlanGarbageTransfer(cell.store, scope.getPartition().Start(), split, limits)
		require.NoError(t, err)
		f.applyTransfer(step)
		isLast = step.IsLast
	}
	isTrimmed := f.planTrim("a", time.Hour, 0) != nil
	knownissue.ExpectFailure(t, "split-never-catches-feed", !isLast && !isTrimmed)
}
