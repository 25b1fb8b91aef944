package simulation

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// endBackupWithinRestore leaves a backup that has only the first steps of a restore to the returned time.
func (p restoreProbe) endBackupWithinRestore() (instant time.Time) {
	instant = p.putETag("earlier")
	p.writer.startBurst()()
	p.waitForBackup()
	p.interruptRestore(instant)
	p.pool = p.newPool(p.newEndpoint("operator")) // Its connections have gone silent.
	p.WaitUntilHealthy()
	p.waitForBackup()
	return instant
}

// waitForRestoreReport waits until the status has, or lacks, the command that finishes the restore to instant.
func (p restoreProbe) waitForRestoreReport(instant time.Time, isExpected bool) {
	command := fmt.Sprintf("cellindex bucket restore %s/%[1]s --time %s --confirm",
		bulkName, instant.UTC().Format(time.RFC3339Nano))
	isReport := func(problem *cellindexv1.Problem) bool {
		return problem.Code == "restore_unfinished" && strings.Contains(problem.Message, command)
	}
	p.WaitUntil(fmt.Sprint("the restore is reported: ", isExpected), func(status *cellindexv1.RegionStatus) bool {
		return slices.ContainsFunc(status.Problems, isReport) == isExpected
	})
}

func (p restoreProbe) requireRestoreFinishes(instant time.Time) {
	p.waitForRestoreReport(instant, true)
	defer p.waitForRestoreReport(instant, false)
	p.reconnect()
	require.Greater(p.t, p.countObjects(), int64(1))
	require.NoError(p.t, p.restoreBucket(instant))
	require.EqualValues(p.t, 1, p.countObjects())
	p.requireETag("earlier")
}

func TestRestoredRegionNamesAndFinishesAnUnfinishedBucketRestore(t *testing.T) {
	for _, enablesBackup := range []bool{false, true} {
		t.Run(fmt.Sprint("enablesBackup=", enablesBackup), func(t *testing.T) {
			Run(t, Config{}, func(t *testing.T, region *Region) {
				p := startRestoreProbe(region, restoreWindow)
				instant := p.endBackupWithinRestore()
				p.wipeRegion()
				response := p.restoreRegion()
				p.WaitUntilHealthy()
				if enablesBackup {
					p.setWindow(restoreWindow)
				}
				time.Sleep(3 * restoreWindow)
				require.Error(t, p.restoreBucket(instant.Add(time.Millisecond)))
				p.requireRestoreFinishes(instant)
				require.Len(t, response.UnfinishedRestores, 1)
				require.Equal(t, bulkName, response.UnfinishedRestores[0].Bucket)
				require.True(t, instant.Equal(response.UnfinishedRestores[0].Time.AsTime()))
				require.Error(t, p.restoreBucket(instant))
			})
		})
	}
}

func TestRepeatedRegionRestoreNamesAnUnfinishedBucketRestore(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		p.endBackupWithinRestore()
		p.wipeRegion()
		first := p.restoreRegion()
		p.WaitUntilHealthy()
		repeated := p.restoreRegion()
		require.Len(t, repeated.UnfinishedRestores, 1)
		require.True(t, first.UnfinishedRestores[0].EqualVT(repeated.UnfinishedRestores[0]))
		require.Equal(t, first.RestoredUntil.AsTime(), repeated.RestoredUntil.AsTime())
	})
}

func TestCopyOfACopyNamesAndFinishesAnInheritedBucketRestore(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		instant := p.endBackupWithinRestore()
		p.wipeRegion()
		p.restoreRegion()
		p.WaitUntilHealthy()
		p.store = newBackupStore(t)
		p.setWindow(restoreWindow)
		p.waitForBackup()
		p.wipeRegion()
		require.Len(t, p.restoreRegion().UnfinishedRestores, 1)
		p.WaitUntilHealthy()
		p.requireRestoreFinishes(instant)
	})
}

func TestRestoredCellReportsAndFinishesAnUnfinishedBucketRestore(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		instant := p.endBackupWithinRestore()
		for _, voter := range p.WaitForVoters(p.source) {
			voter.WipeDisk()
		}
		// The lost cell can have finished the restore after the end of its backup.
		for _, path := range p.listBlobs("restores", "*") {
			require.NoError(t, os.Remove(path))
		}
		region.StartAll()
		stop := p.restoreLostCells()
		p.WaitForCell(p.source)
		stop()
		time.Sleep(3 * restoreWindow)
		p.WaitUntil("the unfinished restore is reported", func(status *cellindexv1.RegionStatus) bool {
			return strings.Contains(fmt.Sprint(status.Problems), "unfinished restore keeps the backup")
		})
		p.requireRestoreFinishes(instant)
	})
}

func TestInheritedRestoreIsRefusedOnceItsSourceIsRetired(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		instant := p.endBackupWithinRestore()
		p.wipeRegion()
		p.restoreRegion()
		p.WaitUntilHealthy()
		_, err := p.connectToBackups().UpdateRetention(t.Context(),
			&cellindexv1.UpdateRetentionRequest{GarbagePaused: new(false), SourceRegionRetired: true})
		require.NoError(t, err)
		require.ErrorContains(t, p.restoreBucket(instant), "freed")

		p.waitForRestoreReport(instant, true)
		p.setWindow(restoreWindow)
		p.waitForBackup()
		p.reconnect()
		require.NoError(t, p.restoreBucket(p.putETag("accepted")))
		p.waitForRestoreReport(instant, false)
	})
}

func TestInheritedRestoreIsRefusedIfItsSourceHasReleasedLaterGarbage(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		instant := p.endBackupWithinRestore()
		time.Sleep(3 * restoreWindow)
		p.wipeRegion()
		require.Len(t, p.restoreRegion().UnfinishedRestores, 1)
		p.WaitUntilHealthy()
		require.ErrorContains(t, p.restoreBucket(instant), "has released the garbage")
	})
}

func TestChangeOfTheBackupURLNamesAStoppedRestoreAndKeepsItsReport(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		instant := p.endBackupWithinRestore()
		p.store = newBackupStore(t)
		refusal := p.updateRetention(&cellindexv1.UpdateRetentionRequest{BackupUrl: new(p.store.getURL())})
		p.setWindow(restoreWindow)
		time.Sleep(65 * time.Second) // Each cell has repeated its report.
		p.waitForRestoreReport(instant, true)
		require.Contains(t, fmt.Sprint(grpcstatus.Convert(refusal).Details()), "restore of bulk/bulk")

		p.reconnect()
		require.ErrorContains(t, p.restoreBucket(instant), "not restorable")
		require.NoError(t, p.restoreBucket(p.putETag("accepted")))
		p.waitForRestoreReport(instant, false)
	})
}

func TestDeletionOfTheBucketEndsTheReportOfAnInheritedRestore(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		instant := p.endBackupWithinRestore()
		p.wipeRegion()
		p.restoreRegion()
		p.waitForRestoreReport(instant, true)
		client := p.NewClient(bulkName)
		for {
			page, err := client.ListObjects(t.Context(),
				&cellindexv1.ListObjectsRequest{Account: bulkName, Bucket: bulkName})
			require.NoError(t, err)
			if len(page.Objects) == 0 {
				break
			}
			request := &cellindexv1.DeleteObjectsRequest{Account: bulkName, Bucket: bulkName}
			for _, object := range page.Objects {
				request.Objects = append(request.Objects, &cellindexv1.ObjectIdentifier{Key: object.Key})
			}
			_, err = client.DeleteObjects(t.Context(), request)
			require.NoError(t, err)
		}
		deletion := &cellindexv1.DeleteBucketRequest{Account: bulkName, Bucket: bulkName}
		_, err := client.DeleteBucket(t.Context(), deletion.CloneVT())
		require.ErrorContains(t, err, "unfinished restore")
		_, err = p.connectToBackups().UpdateRetention(t.Context(),
			&cellindexv1.UpdateRetentionRequest{GarbagePaused: new(false), SourceRegionRetired: true})
		require.NoError(t, err)
		p.waitForRestoreReport(instant, true)
		_, err = client.DeleteBucket(t.Context(), deletion)
		require.NoError(t, err)
		_, err = client.CreateBucket(t.Context(), &cellindexv1.CreateBucketRequest{Account: bulkName, Bucket: bulkName})
		require.NoError(t, err)
		p.waitForRestoreReport(instant, false)
	})
}
