package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// startSplitProbe returns a bucket with two partitions in separate cells, and the time of its state "old".
func startSplitProbe(region *Region, window time.Duration) (p splitProbe, target time.Time) {
	p = newSplitProbe(startRestoreProbe(region, window))
	p.setRepairDelay(time.Hour)
	p.operator.runOperation(cellindexv1.Operation_SPLIT_BUCKET, "m")
	target = p.putBothKeys("old")
	p.putBothKeys("new")
	p.waitForBackup()
	return p, target
}

func (p splitProbe) refuseUploadsOfLaterPartition() (accept func()) {
	return p.applyToVoters(p.operator.listPartitions()[1].Cell, (*Machine).RefuseUploads)
}

func TestFailedCheckOfALaterPartitionChangesAndHoldsNothing(t *testing.T) {
	t.Parallel()
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p, target := startSplitProbe(region, time.Hour)
		accept := p.refuseUploadsOfLaterPartition()
		uncovered := p.putBothKeys("uncovered")
		p.putBothKeys("newest")
		result := make(chan error)
		go func() { result <- p.restoreBucket(uncovered) }()
		region.WaitUntil("the restore is reserved", reportsUnfinishedRestore)
		_, err := p.writer.client.DeleteBucket(t.Context(),
			&cellindexv1.DeleteBucketRequest{Account: bulkName, Bucket: bulkName})
		require.ErrorContains(t, err, "unfinished restore")
		require.ErrorContains(t, <-result, "not restorable")
		p.requireBothKeys("newest")
		require.Empty(t, p.listBlobs("restores", "*"))
		p.waitForRestoreReport(uncovered, false)

		accept()
		require.NoError(t, p.restoreBucket(target))
		require.Empty(t, p.listBlobs("restores", "*"))
	})
}

func TestLaterPartitionKeepsTheWritesSinceTheFirstStepAcrossAnElection(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name        string
		clockOffset time.Duration
		// electsFirst lets the next leader accept the writes.
		electsFirst bool
	}{
		{"correct clock", 0, false},
		{"slow clock", -5 * time.Second, false},
		{"fast clock", 5 * time.Second, true},
		{"clock ahead beyond the skew", 20 * time.Second, false},
		{"clock ahead beyond the skew for one entry", 20 * time.Second, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			Run(t, separateCells, func(t *testing.T, region *Region) {
				p := newSplitProbe(startRestoreProbe(region, time.Hour))
				p.operator.runOperation(cellindexv1.Operation_SPLIT_BUCKET, "m")
				require.NoError(t, putKey(t.Context(), p.writer.client, "y"))
				target := p.putBothKeys("old")
				p.putBothKeys("new")
				leader := region.FindMachine(region.WaitForCell(p.operator.listPartitions()[1].Cell).Leader)
				time.Sleep(10 * time.Second)
				leader.StepClock(test.clockOffset)
				request := p.newRestoreRequest(target)
				p.applyToFirstPartition(request)
				if test.electsFirst {
					leader.Kill()
				}
				_, err := p.writer.client.DeleteObject(t.Context(),
					&cellindexv1.DeleteObjectRequest{Account: bulkName, Bucket: bulkName, Key: "y"})
				require.NoError(t, err)
				require.NoError(t, putKey(t.Context(), p.writer.client, "z-added"))
				if !test.electsFirst {
					leader.Kill()
				}
				time.Sleep(test.clockOffset + backupDelay)

				_, err = p.connectToBackups().RestoreBucket(t.Context(), request)
				require.NoError(t, err)
				p.requireBothKeys("old")
				versions := p.readModel().Versions
				require.Contains(t, versions, "z-added")
				require.NotContains(t, versions, "y")
			})
		})
	}
}

func TestRestoredRegionFinishesARestoreThatOnePartitionsBackupLacks(t *testing.T) {
	t.Parallel()
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p, target := startSplitProbe(region, time.Hour)
		accept := p.refuseUploadsOfLaterPartition()
		require.NoError(t, p.restoreBucket(target))
		time.Sleep(backupDelay)
		PowerOff(region.Machines...)
		accept()
		p.wipeRegion()
		require.Len(t, p.restoreRegion().UnfinishedRestores, 1)
		p.waitForRestoreReport(target, true)
		p.reconnect()
		p = newSplitProbe(p.restoreProbe)
		p.operator.runOperation(cellindexv1.Operation_MERGE_BUCKET, "m")
		require.Len(t, p.operator.listPartitions(), 2)

		require.NoError(t, p.restoreBucket(target))
		p.requireBothKeys("old")
		p.waitForRestoreReport(target, false)
	})
}

func TestRestoreThatARecoveryHasReopenedFinishesAfterTheWindow(t *testing.T) {
	t.Parallel()
	const window = 40 * time.Second
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p, target := startSplitProbe(region, window)
		later := p.restoreProbe
		later.source = p.operator.listPartitions()[1].Cell
		survivor, others := later.stopFollower()
		require.NoError(t, p.restoreBucket(target))
		p.destroyAndRestart(others)
		p.recoverCellFrom(later.source, survivor.Name)
		p.waitForRestoreReport(target, true)
		time.Sleep(window)
		require.NotEmpty(t, p.listBlobs("restores", "*"))
		require.NoError(t, p.restoreBucket(target))
		p.requireBothKeys("old")
	})
}

func TestMergeWithARecoveredPartitionKeepsTheLaterTimesRestorable(t *testing.T) {
	t.Parallel()
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p, _ := startSplitProbe(region, restoreWindow)
		later := p.restoreProbe
		later.source = p.operator.listPartitions()[1].Cell
		survivor, others := later.stopFollower()
		p.destroyAndRestart(others)
		p.recoverCellFrom(later.source, survivor.Name)
		time.Sleep(restoreWindow + backupDelay)
		target := p.putBothKeys("recovered")
		p.putBothKeys("merged")
		p.operator.runOperation(cellindexv1.Operation_MERGE_BUCKET, "m")
		require.NoError(t, p.restoreBucket(target))
		p.requireBothKeys("recovered")
	})
}

func TestRestoreWhileAPartitionIsDownFailsSoonAndHidesNoSettings(t *testing.T) {
	t.Parallel()
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p, target := startSplitProbe(region, time.Hour)
		PowerOff(region.WaitForVoters(p.operator.listPartitions()[1].Cell)...)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, err := p.connectToBackups().RestoreBucket(ctx, p.newRestoreRequest(target))
		require.ErrorContains(t, err, `the partition with key "m" did not answer`)
		_, err = p.writer.client.GetBucket(t.Context(),
			&cellindexv1.GetBucketRequest{Account: bulkName, Bucket: bulkName})
		require.NoError(t, err)
		require.Empty(t, p.listBlobs("restores", "*"))
	})
}

func TestRestoreDoesNotFinishAfterItsFirstPartitionHasLostSteps(t *testing.T) {
	t.Parallel()
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p, target := startSplitProbe(region, time.Hour)
		p.acceptsFreedLocations = true
		partitions, request := p.operator.listPartitions(), p.newRestoreRequest(target)
		p.source = partitions[0].Cell
		survivor, others := p.stopFollower()
		p.applyToFirstPartition(request)
		callPartition := func(index int, result *cellindexv1.BucketRestorePlan) error {
			cell := partitions[index].Cell
			leader := peerpb.NewCellBackupServiceClient(p.Connect(p.FindMachine(p.WaitForCell(cell).Leader)))
			order := &peerpb.RestoreBucketInCellRequest{
				RegionId: routing.MustParseMap(p.writer.client.Map()).RegionID(), CellId: uint32(cell),
				RoutingKey: partitions[0].Span.First[:], PartitionKey: partitions[index].Span.StartKey,
				Time: request.Time, RestoreId: request.RestoreId, FinalResult: result,
			}
			order.CheckTime = p.newRestoreRequest(target).RestoreId
			_, err := leader.RestoreBucket(t.Context(), order)
			return err
		}
		p.destroyAndRestart(others)
		p.recoverCellFrom(p.source, survivor.Name)
		p.waitForRestoreReport(target, true)
		p.reconnect()

		require.NoError(t, callPartition(1, nil))
		require.ErrorContains(t, callPartition(0, &cellindexv1.BucketRestorePlan{Applied: true}), "repeat the command")
		p = newSplitProbe(p.restoreProbe)
		require.NoError(t, p.restoreBucket(target))
		p.requireBothKeys("old")
	})
}
