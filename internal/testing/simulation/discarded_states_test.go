package simulation

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// recoverBehindPartition leaves the leader and one follower of the source running, with access to the store.
func (p restoreProbe) recoverBehindPartition() (heal func()) {
	heal = p.isolateMachines(p.WaitForVoters(p.source)[:2]...)
	p.recoverCell(p.source)
	return heal
}

// reconnect replaces the client, whose next attempt on a connection to a lost leader would have an unknown outcome.
func (p *restoreProbe) reconnect() { p.writer.client = p.NewClient(bulkName) }

func TestHoldOfARecoveredSpanFollowsItsMove(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		const window = 2 * time.Minute
		p := startRestoreProbe(region, window)
		initial := p.putETag("restored")
		replacementTime := p.putETag("replacement")
		time.Sleep(window / 2)
		voters := region.WaitForVoters(p.source)
		p.setRepairDelay(time.Hour)
		voters[2].Kill()
		require.NoError(t, p.restoreBucket(initial))
		lostState := time.Now()
		p.waitForBackup()
		voters[0].WipeDisk()
		voters[1].WipeDisk()
		region.StartAll()
		p.recoverCell(p.source)
		p.shortenRepairDelay()
		region.WaitUntilHealthy()
		p.waitForBackup()
		p.startMove()
		p.waitForOperations()
		p.requireETag("replacement")
		p.reconnect()

		time.Sleep(time.Until(lostState.Add(window - 5*time.Second)))
		require.Greater(t, time.Since(replacementTime), window*5/4)
		require.Zero(t, p.countGarbage())
		require.NoError(t, p.restoreBucket(lostState))
		time.Sleep(window + backupDelay)
		require.Equal(t, 1, p.countGarbage())
		p.requireETag("restored")
	})
}

func TestRestoreAcrossAnUndatedRecoveryReadsOnlySurvivingEntries(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		beforeRecovery := p.putETag("before the recovery")
		p.putETag("at the recovery")
		p.waitForBackup()
		heal := p.recoverBehindPartition()
		p.reconnect()
		afterRecovery := p.putETag("after the recovery")
		p.putETag("latest")
		time.Sleep(20 * time.Second)
		heal()
		region.WaitUntilHealthy()
		p.waitForBackup()
		p.startMove()
		p.waitForOperations()
		require.ErrorContains(t, p.restoreBucket(afterRecovery), "was recovered at 2000-")

		// A recovery by an earlier release writes no such file.
		starts := p.listBlobs("incarnations", p.source.String(), "*")
		require.Len(t, starts, 1)
		require.NoError(t, os.Remove(starts[0]))
		require.ErrorContains(t, p.restoreBucket(afterRecovery), "at a time that the backup does not record")
		p.requireETag("latest")
		require.NoError(t, p.restoreBucket(beforeRecovery))
		p.requireETag("before the recovery")
	})
}

func TestRecoveredCellHandsNoSpanOffBeforeTheStoreHasItsStart(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		p.putETag("before the recovery")
		p.waitForBackup()
		p.setRepairDelay(time.Hour)
		voters := region.WaitForVoters(p.source)
		acceptUploads := voters[2].RefuseUploads()
		p.recoverBehindPartition()
		p.reconnect()
		afterRecovery := p.putETag("after the recovery")
		p.startMove()
		time.Sleep(20 * time.Second)
		p.putETag("latest")
		require.ErrorContains(t, p.restoreBucket(afterRecovery), "was recovered at 2000-")
		require.Equal(t, p.source, p.writer.client.Locate(bulkName, bulkName))

		acceptUploads()
		PowerOff(voters[:2]...)
		p.waitForOperations()
		require.ErrorContains(t, p.restoreBucket(afterRecovery), "was recovered at 2000-")
		p.requireETag("latest")
	})
}

func TestRestoredRegionDoesNotInheritTheRecoveriesOfItsSource(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		p.putETag("in the source")
		for _, machine := range region.WaitForVoters(p.source)[1:] {
			machine.WipeDisk()
		}
		region.StartAll()
		p.recoverCell(p.source)
		p.waitForBackup()
		p.wipeRegion()
		p.restoreRegion()

		p.store = newBackupStore(t)
		p.setWindow(time.Hour)
		p.waitForBackup()
		p.reconnect()
		instant := p.putETag("in the copy")
		p.putETag("latest")
		require.NoError(t, p.restoreBucket(instant))
		p.requireETag("in the copy")
		p.requireVerifiedBackup()
	})
}

func TestBucketIsRestoredWhileTheRecoveredSourceOfItsMoveDisputesIt(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		beforeMove := p.putETag("before the move")
		p.waitForBackup()
		acceptUploads := p.recoverSourceOfStalledMove()
		time.Sleep(30 * time.Second)
		p.reconnect()
		duringDispute := p.putETag("during the dispute")
		p.putETag("latest")
		// The first request reaches the owner, whose store refuses the hold.
		require.ErrorContains(t, p.restoreBucket(beforeMove), "until the backup store accepts a write")

		acceptUploads()
		p.waitForOperations()
		p.waitForBackup()
		require.NoError(t, p.restoreBucket(duringDispute))
		p.requireETag("during the dispute")
	})
}
