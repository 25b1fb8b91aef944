package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestRecoveryThatForgetsASplitAndARestoreReportsThatRestore(t *testing.T) {
	t.Parallel()
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := newSplitProbe(startRestoreProbe(region, time.Hour))
		p.acceptsFreedLocations = true
		p.setRepairDelay(time.Hour)
		require.NoError(t, putKey(t.Context(), p.writer.client, "y"))
		target := p.putBothKeys("old")
		p.putBothKeys("new")
		survivor, others := p.stopFollower()
		p.operator.runOperation(cellindexv1.Operation_SPLIT_BUCKET, "m")
		require.Equal(t, p.destination, p.operator.listPartitions()[0].Cell)
		require.NoError(t, p.restoreBucket(target))
		p.requireBothKeys("old")

		p.destroyAndRestart(others)
		p.recoverCellFrom(p.source, survivor.Name)
		p.waitForRestoreReport(target, true)
		require.NoError(t, p.restoreBucket(target))
		p.requireBothKeys("old")
	})
}
