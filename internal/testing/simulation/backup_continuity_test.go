package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

func TestBucketStaysRestorableDuringAMoveToACellWithoutASnapshot(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := newRestoreProbe(newBackupRun(region))
		acceptUploads := p.applyToVoters(p.destination, (*Machine).RefuseUploads)
		p.setWindow(time.Hour)
		time.Sleep(backupDelay)
		moves := cellindexv1.NewMoveServiceClient(region.ConnectToControl())
		_, err := moves.MoveBucket(t.Context(), &cellindexv1.MoveBucketRequest{Account: bulkName, Bucket: bulkName})
		require.NoError(t, err)
		time.Sleep(backupDelay)
		instant := p.putETag("during the move")
		listed, err := moves.ListMoves(t.Context(), &cellindexv1.ListMovesRequest{})
		require.NoError(t, err)

		acceptUploads()
		p.waitForOperations()
		p.putETag("latest")
		require.Equal(t, p.destination, p.writer.client.Locate(bulkName, bulkName))
		require.NoError(t, p.restoreBucket(instant))
		p.requireETag("during the move")
		require.Contains(t, listed.Moves[0].WaitReason, "has no known restorable state")
	})
}

// A check lists a segment whose mark, and so the end of the reported interval, is still being uploaded.
func TestStatusCoversTheRestoreWindowDuringSlowUploads(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(_ *testing.T, region *Region) {
		run := enableBackup(region)
		defer run.monitorContinuity()()
		for _, machine := range region.WaitForVoters(routing.CellID(1)) {
			defer machine.SlowDownUploads(2 * time.Second)()
		}
		time.Sleep(6 * restoreWindow)
		run.waitForBackup()
	})
}

func TestLongStoreOutageLeavesNoGapWhileTheLogIsSmall(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		reconnect := p.applyToVoters(p.source, (*Machine).DisconnectFromStore)
		instant := p.putETag("during the outage")
		p.putETag("latest")
		time.Sleep(11 * time.Minute)
		p.writer.startBurst()() // The flush truncates the log.
		time.Sleep(backupDelay)
		reconnect()
		p.waitForBackup()
		require.NoError(t, p.restoreBucket(instant))
		p.requireETag("during the outage")
	})
}
