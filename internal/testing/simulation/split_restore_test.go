package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// splitProbe writes one key on each side of the boundary "m", and restores their bucket.
type splitProbe struct {
	restoreProbe
	operator splitBucket
}

func newSplitProbe(probe restoreProbe) splitProbe {
	probe.injector.writer = probe.writer // It has replaced the client on the same host.
	return splitProbe{probe, splitBucket{probe.injector}}
}

// putBothKeys returns a time at which both keys have etag, which is also the end of their locations.
func (p splitProbe) putBothKeys(etag string) time.Time {
	for _, key := range []string{"a", "z"} {
		request := &cellindexv1.PutObjectRequest{
			Account: bulkName, Bucket: bulkName, Key: key, Etag: etag, Location: []byte(key + etag),
		}
		_, err := p.writer.client.PutObject(p.t.Context(), request)
		require.NoError(p.t, err)
	}
	defer time.Sleep(time.Millisecond)
	return time.Now()
}

func (p splitProbe) requireBothKeys(expected string) {
	p.t.Helper()
	for _, key := range []string{"a", "z"} {
		request := &cellindexv1.GetObjectRequest{Account: bulkName, Bucket: bulkName, Key: key}
		response, err := p.writer.client.GetObject(p.t.Context(), request)
		require.NoError(p.t, err)
		require.Equal(p.t, expected, response.Object.Etag, "key %q", key)
	}
}

func TestBucketIsRestoredAcrossASplitAndAMerge(t *testing.T) {
	t.Parallel()
	Run(t, Config{CellCount: 2}, func(t *testing.T, region *Region) {
		p := newSplitProbe(startRestoreProbe(region, time.Hour))
		beforeSplit := p.putBothKeys("whole")
		p.operator.runOperation(cellindexv1.Operation_SPLIT_BUCKET, "m")
		beforeMerge := p.putBothKeys("split")
		require.NoError(t, p.restoreBucket(beforeSplit))
		p.requireBothKeys("whole")

		p.operator.runOperation(cellindexv1.Operation_MERGE_BUCKET, "m")
		require.Len(t, p.operator.listPartitions(), 1)
		require.NoError(t, p.restoreBucket(beforeMerge))
		p.requireBothKeys("split")
	})
}

// restoreFirstPartition leaves the restore as a directing node does that fails after its first step.
func (p splitProbe) restoreFirstPartition(instant time.Time) {
	p.applyToFirstPartition(p.newRestoreRequest(instant))
}

func (p splitProbe) applyToFirstPartition(request *cellindexv1.RestoreBucketRequest) {
	first := p.operator.listPartitions()[0]
	leader := peerpb.NewCellBackupServiceClient(p.Connect(p.WaitForVoters(first.Cell)[0]))
	_, err := leader.RestoreBucket(p.t.Context(), &peerpb.RestoreBucketInCellRequest{
		RegionId: routing.MustParseMap(p.writer.client.Map()).RegionID(), CellId: uint32(first.Cell),
		RoutingKey: first.Span.First[:], Time: request.Time, RestoreId: request.RestoreId, CheckTime: request.RestoreId,
	})
	require.NoError(p.t, err)
}

func reportsUnfinishedRestore(status *cellindexv1.RegionStatus) bool {
	return slices.ContainsFunc(status.Problems, func(problem *cellindexv1.Problem) bool {
		return problem.Code == "restore_unfinished"
	})
}

func TestPartitionThatLosesItsShareOfARestoreIsReported(t *testing.T) {
	t.Parallel()
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := newSplitProbe(startRestoreProbe(region, time.Hour))
		p.acceptsFreedLocations = true
		p.operator.runOperation(cellindexv1.Operation_SPLIT_BUCKET, "m")
		p.setRepairDelay(time.Hour)
		target := p.putBothKeys("old")
		p.putBothKeys("new")
		p.restoreFirstPartition(target)
		upperCell := p.operator.listPartitions()[1].Cell
		voters := region.WaitForVoters(upperCell)
		time.Sleep(time.Second)
		voters[2].Kill()
		require.NoError(t, p.restoreBucket(target))
		region.WaitUntil("the restore has ended", func(status *cellindexv1.RegionStatus) bool {
			return !reportsUnfinishedRestore(status)
		})

		voters[0].WipeDisk()
		voters[1].WipeDisk()
		region.StartAll()
		p.recoverCell(upperCell)
		region.WaitUntil("the mix is reported", reportsUnfinishedRestore)
	})
}

func TestInterruptedRestoreKeepsTheGarbageAndBoundariesOfEveryPartition(t *testing.T) {
	t.Parallel()
	Run(t, Config{CellCount: 2}, func(t *testing.T, region *Region) {
		p := newSplitProbe(startRestoreProbe(region, restoreWindow))
		p.operator.runOperation(cellindexv1.Operation_SPLIT_BUCKET, "m")
		target := p.putBothKeys("old")
		p.putBothKeys("new")
		p.restoreFirstPartition(target)

		p.operator.runOperation(cellindexv1.Operation_SPLIT_BUCKET, "x")
		p.operator.runOperation(cellindexv1.Operation_MERGE_BUCKET, "m")
		require.Len(t, p.operator.listPartitions(), 2)
		time.Sleep(3 * restoreWindow)
		require.Empty(t, fetchGarbage(t.Context(), p.writer.client, bulkName, bulkName))
		region.WaitUntil("the restore is reported", reportsUnfinishedRestore)

		require.NoError(t, p.restoreBucket(target))
		p.requireBothKeys("old")
		region.WaitUntil("both partitions release their garbage", func(*cellindexv1.RegionStatus) bool {
			return len(fetchGarbage(t.Context(), p.writer.client, bulkName, bulkName)) == 2
		})
	})
}

func TestRecoveryThatForgetsASplitKeepsBothPartitions(t *testing.T) {
	t.Parallel()
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := newSplitProbe(newRestoreProbe(newBackupRun(region)))
		p.acceptsFreedLocations = true
		p.setRepairDelay(time.Hour)
		p.putBothKeys("old")
		require.NoError(t, putKey(t.Context(), p.writer.client, "y"))
		voters := region.WaitForVoters(p.source)
		time.Sleep(time.Second)
		voters[2].Kill()
		// The lower partition moves, so the survivor has no record that starts at the boundary.
		p.operator.runOperation(cellindexv1.Operation_SPLIT_BUCKET, "m")
		require.Equal(t, p.destination, p.operator.listPartitions()[0].Cell)
		_, err := p.writer.client.PutBucketVersioning(t.Context(),
			&cellindexv1.PutBucketVersioningRequest{Account: bulkName, Bucket: bulkName, Enabled: true})
		require.NoError(t, err)

		voters[0].WipeDisk()
		voters[1].WipeDisk()
		region.StartAll()
		p.recoverCell(p.source)
		p.requireBothKeys("old")
		p.putBothKeys("new")
		usage, err := p.writer.client.GetBucketUsage(t.Context(),
			&cellindexv1.GetBucketUsageRequest{Account: bulkName, Bucket: bulkName})
		require.NoError(t, err)
		require.Equal(t, []int64{3, 2}, []int64{usage.ObjectCount, usage.NoncurrentVersionCount})
	})
}

func (p restoreProbe) recreateCell(id routing.CellID) {
	admin := cellindexv1.NewAdminServiceClient(p.ConnectToControl())
	p.WaitUntil("the recreation is accepted", func(*cellindexv1.RegionStatus) bool {
		request := &cellindexv1.RecreateCellRequest{Cell: id.String(), DryRun: true}
		plan, err := admin.RecreateCell(p.t.Context(), request)
		if err == nil {
			request.DryRun, request.DiscardedNodes = false, plan.DiscardedNodes
			_, err = admin.RecreateCell(p.t.Context(), request)
		}
		p.logger.Info("requested the recreation of a cell", "cell", id, "error", err)
		return err == nil
	})
	p.WaitForCell(id)
}

func TestRecreatedPartitionKeepsTheLocationsOfItsLostObjects(t *testing.T) {
	t.Parallel()
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := newSplitProbe(startRestoreProbe(region, lostWriteWindow))
		p.removeGracePeriod()
		p.operator.runOperation(cellindexv1.Operation_SPLIT_BUCKET, "m")
		described, err := p.writer.client.GetBucket(t.Context(),
			&cellindexv1.GetBucketRequest{Account: bulkName, Bucket: bulkName, Key: "z"})
		require.NoError(t, err)
		target := p.putBothKeys("old")
		p.waitForBackup()
		upperCell := p.operator.listPartitions()[1].Cell
		p.destroyAndRestart(region.WaitForVoters(upperCell))
		p.recreateCell(upperCell)
		p.waitForBackup()

		require.ErrorContains(t, p.restoreBucket(target), "--accept-unverified-locations")
		query := &cellindexv1.ResolveLocationRequest{
			Account: bulkName, Bucket: bulkName, BucketId: described.Bucket.BucketId,
			Key: "z", Location: []byte("zold"),
			WriteDeadline: described.SpanTime + int64(time.Minute), HistoryId: described.HistoryId,
		}
		time.Sleep(lostWriteWindow + backupDelay)
		resolved, err := p.writer.client.ResolveLocation(t.Context(), query)
		require.ErrorIs(t, err, cellindexv1.Error_NO_SUCH_BUCKET, "the state is %v", resolved.GetState())
	})
}
