package simulation

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// restoreAfterRollback backs up the location "freed", calls freeLocation, destroys the cell and rolls the store back.
// It returns the result of a restore that accepts only the loss of writes.
func (p restoreProbe) restoreAfterRollback(freeLocation func()) error {
	earlierStore, voters := p.t.TempDir(), p.WaitForVoters(p.source)
	p.removeGracePeriod()
	p.putETag("freed")
	p.waitForBackup()
	synctest.Wait()
	require.NoError(p.t, os.CopyFS(earlierStore, os.DirFS(p.store.directory)))
	freeLocation()
	for _, voter := range voters {
		voter.WipeDisk()
	}
	synctest.Wait()
	require.NoError(p.t, errors.Join(os.RemoveAll(p.store.directory), os.Rename(earlierStore, p.store.directory)))
	p.StartAll()
	p.pool = p.newPool(p.newEndpoint("operator")) // Its connections have gone silent.
	return p.restoreWithAcceptedLoss()
}

// restoreWithAcceptedLoss returns the result of a restore of the source that accepts only the loss of writes.
func (p restoreProbe) restoreWithAcceptedLoss() (err error) {
	request := &cellindexv1.RestoreCellRequest{Cell: p.source.String()}
	p.WaitUntil("the restore is accepted or names the locations", func(*cellindexv1.RegionStatus) bool {
		_, err = p.connectToBackups().RestoreCell(p.t.Context(), request)
		if _, lossName, hasLoss := strings.Cut(fmt.Sprint(err), "--accept-loss "); hasLoss {
			request.AcceptedLosses = []string{lossName}
		}
		return err == nil || strings.Contains(err.Error(), "-locations")
	})
	return err
}

func TestCellRestoreAfterARollbackConsidersAnIntermediateShorterWindow(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		err := p.restoreAfterRollback(func() {
			p.putETag("current")
			p.setWindow(4 * time.Second)
			time.Sleep(15 * time.Second)
			require.Equal(t, 1, p.countGarbage())
			p.setWindow(time.Hour)
		})
		require.ErrorContains(t, err, "--accept-freed-locations")
	})
}

func TestDiscardedReplicasDoNotEnableABackupAfterTheirSuccessorHasDisabledIt(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Second)
		voters := p.WaitForVoters(p.source)
		p.Partition(ListHosts(voters[:2]...), append(ListHosts(p.ControlMachines()...), voters[2].Name))
		time.Sleep(5 * time.Second)
		p.acceptsFreedLocations = true
		p.recoverCell(p.source)
		time.Sleep(5 * time.Second)
		require.NoError(t, p.updateRetention(newDisableRequest()))

		for _, store := range []*backupStore{p.store, newBackupStore(t)} {
			_, err := cellindexv1.NewBackupServiceClient(p.Connect(voters[0])).UpdateRetention(t.Context(),
				&cellindexv1.UpdateRetentionRequest{BackupUrl: new(store.getURL()), Confirmed: true})
			require.ErrorContains(t, err, noControlCell)
		}
	})
}

func TestEnableRepairsABackupAfterARecoveryInACopyOfTheRegion(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		p.waitForBackup()
		directory := filepath.Join(filepath.Dir(p.listBlobs("cell-001")[0]), "incarnations", "cell-001")
		startOfCopy := filepath.Join(directory, fmt.Sprintf("%020d-%d", 2, time.Now().UnixNano()))
		require.NoError(t, errors.Join(os.MkdirAll(directory, 0o750), os.WriteFile(startOfCopy, nil, 0o600)))

		request := &cellindexv1.UpdateRetentionRequest{BackupUrl: new(p.store.getURL()), Confirmed: true}
		_, err := p.connectToBackups().UpdateRetention(t.Context(), request)
		require.NoError(t, err)
		require.NoFileExists(t, startOfCopy)
	})
}
