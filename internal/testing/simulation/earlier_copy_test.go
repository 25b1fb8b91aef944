package simulation

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

func TestRegionRestoreTakesTheSpanOfAnUnmappedCellFromItsFormerOwner(t *testing.T) {
	t.Parallel()
	Run(t, singleCellWithSpareNodes, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		request := p.loseUnmappedDestination(false, "snapshots")
		require.ErrorContains(t, p.initializeWithNamedLosses(request), freedFlag)
		request.AcceptFreedLocations = true
		require.NoError(t, p.initializeFromBackup(request))
		region.WaitUntilHealthy()
		p.reconnect()
		p.requireETag("replaced")
	})
}

func TestRegionRestoreTakesAMovedBucketFromItsFormerOwner(t *testing.T) {
	for _, lostDirectory := range []string{"snapshots", "segments"} {
		t.Run(lostDirectory, func(t *testing.T) {
			t.Parallel()
			Run(t, separateCells, func(t *testing.T, region *Region) {
				p := startRestoreProbe(region, time.Hour)
				p.putETag("before the move")
				const largeObjectCount = 200 // Their rows fill several batches.
				p.putLargeObjects(largeObjectCount)
				p.startMove()
				p.waitForOperations()
				p.putETag("after the move")
				p.waitForBackup()
				p.wipeRegion()
				require.NoError(t, os.RemoveAll(p.listBlobs(p.destination.String(), lostDirectory)[0]))
				p.pool = p.newPool(p.newEndpoint("operator"))

				request := p.newRestoreRegionRequest(p.store)
				require.NoError(t, p.initializeWithNamedLosses(request))
				require.Len(t, request.AcceptedLosses, 1)
				region.WaitUntilHealthy()
				p.reconnect()
				p.requireETag("before the move")
				p.reconnect()
				usage, err := p.writer.client.GetBucketUsage(t.Context(),
					&cellindexv1.GetBucketUsageRequest{Account: bulkName, Bucket: bulkName})
				require.NoError(t, err)
				require.EqualValues(t, largeObjectCount+1, usage.ObjectCount)
				p.putETag("after the restore")
				p.source, p.destination = p.destination, p.source
				p.startMove()
				p.waitForOperations()
				p.requireETag("after the restore")
			})
		})
	}
}

func TestRepeatedRegionRestoreTakesAPartitionFromItsFormerOwner(t *testing.T) {
	t.Parallel()
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := newSplitProbe(startRestoreProbe(region, time.Hour))
		p.putBothKeys("old")
		p.operator.runOperation(cellindexv1.Operation_SPLIT_BUCKET, "m")
		p.putBothKeys("new")
		p.waitForBackup()
		moved := slices.IndexFunc(p.operator.listPartitions(), func(r routing.Route) bool { return r.Cell != p.source })
		p.wipeRegion()
		require.NoError(t, os.RemoveAll(p.listBlobs(p.destination.String(), "snapshots")[0]))
		p.pool = p.newPool(p.newEndpoint("operator"))

		request := p.newRestoreRegionRequest(p.store)
		err := p.initializeFromBackup(request)
		require.ErrorContains(t, err, "can return to its state before that move")
		for range 2 {
			require.NoError(t, p.initializeWithNamedLosses(request))
			region.WaitUntilHealthy()
		}
		p.reconnect()
		versions := p.readModel().Versions
		require.Equal(t, "old", versions[[]string{"a", "z"}[moved]][0].ETag)
		require.Equal(t, "new", versions[[]string{"z", "a"}[moved]][0].ETag)
		p.putBothKeys("later")
		p.requireBothKeys("later")
	})
}

func TestRegionRestorePrefersTheCopyOfAFormerOwnerToAnOlderOne(t *testing.T) {
	t.Parallel()
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		p.putETag("oldest")
		p.waitForBackup()
		intactCount := len(p.listBlobs(p.source.String(), "segments", "*", "*"))
		p.putETag("lost")
		p.waitForBackup()
		lostSegment := p.listBlobs(p.source.String(), "segments", "*", "*")[intactCount]
		p.startMove()
		p.waitForOperations()
		p.putETag("in the former owner")
		p.source, p.destination = p.destination, p.source
		p.startMove()
		p.waitForOperations()
		p.waitForBackup()
		for _, machine := range region.WaitForVoters(p.source) { // Its copy is then that of an earlier incarnation.
			machine.WipeDisk()
		}
		region.StartAll()
		p.pool = p.newPool(p.newEndpoint("operator"))
		require.NoError(t, p.restoreWithAcceptedLoss())
		region.WaitUntilHealthy()
		p.waitForBackup()
		p.wipeRegion()
		require.NoError(t, os.Remove(lostSegment))

		p.restoreRegion()
		region.WaitUntilHealthy()
		p.requireETag("in the former owner")
	})
}

func TestRegionRestoreNamesTheRestoreThatAnEarlierCopyLacks(t *testing.T) {
	for _, extraKey := range []string{"b", "y"} { // The smaller partition moves.
		t.Run(extraKey, func(t *testing.T) {
			t.Parallel()
			Run(t, separateCells, func(t *testing.T, region *Region) {
				p := newSplitProbe(startRestoreProbe(region, time.Hour))
				require.NoError(t, putKey(t.Context(), p.writer.client, extraKey))
				target := p.putBothKeys("old")
				p.putBothKeys("new")
				p.startMove()
				p.waitForOperations()
				require.NoError(t, p.restoreBucket(target))
				p.operator.runOperation(cellindexv1.Operation_SPLIT_BUCKET, "m")
				p.waitForBackup()
				p.wipeRegion()
				require.NoError(t, os.RemoveAll(p.listBlobs(p.destination.String(), "snapshots")[0]))

				require.Len(t, p.restoreRegion().UnfinishedRestores, 1)
				p.waitForRestoreReport(target, true)
				require.NoError(t, p.restoreBucket(target))
				p.reconnect()
				p.requireBothKeys("old")
			})
		})
	}
}

func TestRegionRestoreIgnoresTheRestoresOfAnOutdatedPartition(t *testing.T) {
	t.Parallel()
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p, target := startSplitProbe(region, time.Hour)
		intactCount := len(p.listBlobs(p.source.String(), "segments", "*", "*"))
		request := &cellindexv1.MoveBucketRequest{Account: bulkName, Bucket: bulkName, Key: new("a")}
		if p.operator.listPartitions()[0].Cell != p.source {
			request.Key = new("z")
		}
		_, err := cellindexv1.NewMoveServiceClient(p.ConnectToControl()).MoveBucket(t.Context(), request)
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		require.NoError(t, p.restoreBucket(target))
		p.waitForBackup()
		p.wipeRegion()
		require.NoError(t, os.Remove(p.listBlobs(p.source.String(), "segments", "*", "*")[intactCount]))

		require.Empty(t, p.restoreRegion().UnfinishedRestores)
		region.WaitUntilHealthy()
		p.reconnect()
		p.requireBothKeys("old")
	})
}

func (p restoreProbe) putLargeObjects(count int) {
	for i := range count {
		name := fmt.Sprintf("%01000d", i)
		_, err := p.writer.client.PutObject(p.t.Context(), &cellindexv1.PutObjectRequest{
			Account: bulkName, Bucket: bulkName, Key: name, Etag: "etag", Location: []byte(name),
		})
		require.NoError(p.t, err)
	}
}
