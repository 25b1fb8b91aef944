package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// interruptRestore cuts the power during a restore of the filled bucket to instant.
func (p restoreProbe) interruptRestore(instant time.Time) {
	initialCount, request, backups := p.countObjects(), p.newRestoreRequest(instant), p.connectToBackups()
	speedUp := p.applyToVoters(p.source, func(m *Machine) func() { return m.SlowDownSyncs(100 * time.Millisecond) })
	go func() { _, _ = backups.RestoreBucket(p.t.Context(), request) }()
	for p.countObjects() == initialCount {
		require.Less(p.t, time.Since(instant), restoreWindow)
	}
	speedUp()
	PowerOff(p.Machines...)
	p.StartAll()
}

func TestRestoreThatBeginsOnAFullStoreCanAlwaysFinish(t *testing.T) {
	for name, test := range map[string]struct {
		fullDuration time.Duration
		movesBucket  bool
	}{
		"the store returns at once":  {},
		"the store stays full":       {fullDuration: 8 * restoreWindow},
		"the bucket moves meanwhile": {fullDuration: 8 * restoreWindow, movesBucket: true},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, separateCells, func(t *testing.T, region *Region) {
				p := startRestoreProbe(region, restoreWindow)
				instant := p.putETag("earlier")
				p.writer.startBurst()()
				p.waitForBackup()
				acceptUploads := p.applyToVoters(p.source, (*Machine).RefuseUploads)
				p.interruptRestore(instant)
				if test.movesBucket {
					region.pool = region.newPool(region.newEndpoint("operator")) // Its connections have gone silent.
					region.WaitForCell(p.source)
					region.WaitForCell(p.destination)
					p.startMove()
				}
				time.Sleep(test.fullDuration)
				acceptUploads()
				time.Sleep(8 * restoreWindow)
				p.waitForOperations()
				require.Greater(t, p.countObjects(), int64(1))

				require.NoError(t, p.restoreBucket(instant))
				require.EqualValues(t, 1, p.countObjects())
				p.requireETag("earlier")
				require.Empty(t, p.listBlobs("restores", "*"))
			})
		})
	}
}

func TestFullStoreDelaysOnlyARestoreFromTheBackupOfAnotherCell(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		beforeMove := p.putETag("before the move")
		p.startMove()
		p.waitForOperations()
		afterMove := p.putETag("after the move")
		p.putETag("latest")
		p.waitForBackup()
		acceptUploads := p.applyToVoters(p.destination, (*Machine).RefuseUploads)

		require.ErrorContains(t, p.restoreBucket(beforeMove), "until the backup store accepts a write")
		p.requireETag("latest")
		require.NoError(t, p.restoreBucket(afterMove))
		p.requireETag("after the move")
		acceptUploads()
		require.NoError(t, p.restoreBucket(beforeMove))
		p.requireETag("before the move")
		time.Sleep(backupDelay)
		require.Empty(t, p.listBlobs("restores", "*"))
	})
}
