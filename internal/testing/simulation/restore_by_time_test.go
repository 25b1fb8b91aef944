package simulation

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/filedamage"
)

func TestRestoreIsRefusedUntilTheBackupOfADestinationHasItsTime(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		p.putETag("before the handoff")
		p.writer.startBurst()()
		// The rate limit lets the destination upload a state in which the move is incoming.
		moves := cellindexv1.NewMoveServiceClient(region.ConnectToControl())
		_, err := moves.MoveBucket(t.Context(),
			&cellindexv1.MoveBucketRequest{Account: bulkName, Bucket: bulkName, BytesPerSecond: 1 << 20})
		require.NoError(t, err)
		time.Sleep(3 * time.Second)
		acceptUploads := p.applyToVoters(p.destination, (*Machine).RefuseUploads)
		time.Sleep(20 * time.Second)
		instant := p.putETag("after the handoff")
		require.Equal(t, p.destination, p.writer.client.Locate(bulkName, bulkName))
		p.putETag("latest")

		require.ErrorContains(t, p.restoreBucket(instant), "the backup of "+p.destination.String()+" lacks the log")
		p.requireETag("latest")
		acceptUploads()
		p.waitForBackup()
		require.NoError(t, p.restoreBucket(instant))
		p.requireETag("after the handoff")
	})
}

func TestRestoreDoesNotReadTheLogOfDiscardedReplicas(t *testing.T) {
	Run(t, Config{NodeCount: 5}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		beforeRecovery := p.putETag("before the recovery")
		p.waitForBackup()
		heal := p.recoverBehindPartition()
		afterRecovery := p.putETag("after the recovery")
		time.Sleep(20 * time.Second)
		require.ErrorContains(t, p.verifyBackup(), "replicas that a recovery has discarded")
		heal()
		region.WaitUntilHealthy()
		p.waitForBackup()

		require.ErrorContains(t, p.restoreBucket(afterRecovery), "was recovered at")
		p.requireETag("after the recovery")
		require.NoError(t, p.restoreBucket(beforeRecovery))
		p.requireETag("before the recovery")
		p.requireVerifiedBackup()
	})
}

func TestRestoreIsExactAroundAShortClockJump(t *testing.T) {
	for name, jump := range map[string]struct{ offset, duration time.Duration }{
		"ahead within a segment":   {time.Hour, 0},
		"ahead without a snapshot": {8 * time.Second, 2 * time.Second},
		"back with a snapshot":     {-12 * time.Second, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, Config{}, func(t *testing.T, region *Region) {
				p := startRestoreProbe(region, time.Hour)
				time.Sleep(restoreWindow)
				beforeJump := p.putETag("before")
				time.Sleep(5 * time.Second)
				p.putETag("at the jump")
				time.Sleep(time.Second)
				correctClock := region.WaitForVoters(p.source)[0].StepClock(jump.offset)
				p.putETag("during")
				time.Sleep(jump.duration)
				correctClock()
				afterJump := p.putETag("after")
				p.putETag("latest")

				require.NoError(t, p.restoreBucket(afterJump))
				p.requireETag("after")
				require.NoError(t, p.restoreBucket(beforeJump))
				p.requireETag("before")
			})
		})
	}
}

func (p restoreProbe) countObjects() int64 {
	request := &cellindexv1.GetBucketUsageRequest{Account: bulkName, Bucket: bulkName}
	usage, err := p.writer.client.GetBucketUsage(p.t.Context(), request)
	require.NoError(p.t, err)
	return usage.ObjectCount
}

// listBlobs returns the files below the region's directory that match the joined patterns.
func (p restoreProbe) listBlobs(patterns ...string) []string {
	paths, err := filepath.Glob(filepath.Join(p.store.directory, "*", filepath.Join(patterns...)))
	require.NoError(p.t, err)
	return paths
}

func TestInterruptedRestoreFinishesLongAfterItsTimeHasLeftTheWindow(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		instant := p.putETag("earlier")
		p.putETag("later")
		p.writer.startBurst()()
		p.interruptRestore(instant)
		time.Sleep(8 * restoreWindow)
		require.Greater(t, p.countObjects(), int64(1))
		status, err := p.connectToBackups().GetBackupStatus(t.Context(), &cellindexv1.GetBackupStatusRequest{})
		require.NoError(t, err)

		require.NoError(t, p.restoreBucket(instant))
		require.EqualValues(t, 1, p.countObjects())
		p.requireETag("earlier")
		require.Contains(t, status.RoutingMapProblem, "cellindex bucket restore bulk/bulk --time")
		require.Empty(t, p.listBlobs("restores", "*"))
	})
}

func TestBucketRestoreAvoidsASnapshotWithAFlippedBit(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Minute)
		earlierFiles := p.listBlobs("cell-001", "files", "*")
		region.WaitUntil("the cell has a second snapshot", func(*cellindexv1.RegionStatus) bool {
			return len(p.listBlobs("cell-001", "snapshots", "*")) == 2
		})
		instant := p.putETag("earlier")
		p.putETag("later")
		for _, path := range p.listBlobs("cell-001", "files", "*") {
			if info, err := os.Stat(path); err == nil && info.Size() > 0 && !slices.Contains(earlierFiles, path) {
				require.NoError(t, filedamage.FlipBit(path))
			}
		}
		require.NoError(t, p.restoreBucket(instant))
		p.requireETag("earlier")
	})
}
