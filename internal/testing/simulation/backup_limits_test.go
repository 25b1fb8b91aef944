package simulation

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

func (p restoreProbe) fetchLocation() string {
	request := &cellindexv1.GetObjectRequest{Account: bulkName, Bucket: bulkName, Key: key}
	response, err := p.NewClient(bulkName).GetObject(p.t.Context(), request)
	require.NoError(p.t, err)
	return string(response.Object.Location)
}

// requireUnverifiedBackup requires that a restore of the region from store is refused without a flag.
func (p restoreProbe) requireUnverifiedBackup(store *backupStore) {
	request := &cellindexv1.InitializeRegionRequest{Addresses: p.listAddresses(), BackupUrl: store.getURL()}
	require.ErrorContains(p.t, p.initializeFromBackup(request), unverifiedFlag)
}

// The rollback also hides a shorter window, so not even the age of the backup shows the risk.
func TestRegionRestoreFromARolledBackStoreIsRefusedAsUnverified(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		p, earlierStore := startRestoreProbe(region, time.Hour), t.TempDir()
		p.putETag("freed")
		p.waitForBackup()
		synctest.Wait()
		require.NoError(t, os.CopyFS(earlierStore, os.DirFS(p.store.directory)))
		p.setWindow(restoreWindow)
		p.putETag("current")
		region.WaitUntil("the garbage is delivered", func(*cellindexv1.RegionStatus) bool {
			return p.countGarbage() == 1
		})
		p.wipeRegion()
		require.NoError(t, errors.Join(os.RemoveAll(p.store.directory), os.Rename(earlierStore, p.store.directory)))

		region.pool = region.newPool(region.newEndpoint("operator")) // Its connections have gone silent.
		p.requireUnverifiedBackup(p.store)
	})
}

func TestCellRestoreFromARolledBackStoreNamesTheLossAndTheFreedLocations(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p, earlierStore := startRestoreProbe(region, restoreWindow), t.TempDir()
		p.putETag("freed")
		p.waitForBackup()
		synctest.Wait()
		require.NoError(t, os.CopyFS(earlierStore, os.DirFS(p.store.directory)))
		p.putETag("current")
		region.WaitUntil("the garbage is delivered", func(*cellindexv1.RegionStatus) bool {
			return p.countGarbage() == 1
		})
		for _, machine := range slices.Concat(p.WaitForVoters(p.source), region.ControlMachines()) {
			if machine.Kill(); slices.Contains(region.DataMachines(), machine) {
				machine.WipeDisk()
			}
		}
		synctest.Wait()
		require.NoError(t, errors.Join(os.RemoveAll(p.store.directory), os.Rename(earlierStore, p.store.directory)))
		region.StartAll()
		region.pool = region.newPool(region.newEndpoint("operator")) // Its connections have gone silent.

		request := &cellindexv1.RestoreCellRequest{Cell: p.source.String()}
		waitForResult := func(expected string) (message string) {
			region.WaitUntil("the restore answers "+expected, func(*cellindexv1.RegionStatus) bool {
				_, err := p.connectToBackups().RestoreCell(t.Context(), request)
				message = fmt.Sprint(err)
				return err == nil || strings.Contains(message, expected)
			})
			require.Contains(t, message, expected)
			return message
		}
		_, lossName, _ := strings.Cut(waitForResult("--accept-loss "), "--accept-loss ")
		request.AcceptedLosses = []string{lossName}
		waitForResult("--accept-freed-locations")
		request.AcceptFreedLocations = true
		waitForResult("<nil>")
	})
}

func (p restoreProbe) removeGracePeriod() {
	require.NoError(p.t, p.updateRetention(
		&cellindexv1.UpdateRetentionRequest{GarbageGracePeriod: durationpb.New(0), Confirmed: true}))
}

// freeLocationAndRollBack delivers the location "freed", and calls destroyCell. It then returns the store to the state
// in which the key had that location. beforeOverwrite runs when that state is backed up.
func (p restoreProbe) freeLocationAndRollBack(beforeOverwrite, destroyCell func()) {
	earlierStore := p.t.TempDir()
	p.removeGracePeriod()
	p.putETag("freed")
	p.waitForBackup()
	beforeOverwrite()
	time.Sleep(5 * time.Second)
	synctest.Wait()
	require.NoError(p.t, os.CopyFS(earlierStore, os.DirFS(p.store.directory)))
	p.reconnect()
	p.putETag("current")
	time.Sleep(2 * restoreWindow)
	require.Equal(p.t, 1, p.countGarbage())
	destroyCell()
	synctest.Wait()
	require.NoError(p.t, errors.Join(os.RemoveAll(p.store.directory), os.Rename(earlierStore, p.store.directory)))
	p.StartAll()
	p.pool = p.newPool(p.newEndpoint("operator")) // Its connections have gone silent.
}

// rollBackWithLaggingSurvivor is freeLocationAndRollBack with a surviving voter that has missed the overwrite.
func (p restoreProbe) rollBackWithLaggingSurvivor() {
	voters := p.WaitForVoters(p.source)
	p.pauseAutomation()
	p.freeLocationAndRollBack(func() { PowerOff(voters[2]) }, func() { wipeDisks(voters[:2]...) })
}

func TestRegionRestoreKeepsABucketWhoseDestinationCouldNotUploadForLong(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		p.putETag("moved")
		acceptUploads := p.applyToVoters(p.destination, (*Machine).RefuseUploads)
		p.startMove()
		time.Sleep(11 * time.Minute) // This exceeds every timeout of a move.
		// A restore could also find an earlier copy, but only until the source's snapshots expire.
		listed, err := cellindexv1.NewMoveServiceClient(region.ConnectToControl()).ListMoves(t.Context(),
			&cellindexv1.ListMovesRequest{})
		require.NoError(t, err)
		require.Equal(t, cellindexv1.Move_CUTTING_OVER, listed.Moves[0].State, "the source keeps its copy")
		p.wipeRegion()
		acceptUploads()
		p.restoreRegion()
		p.WaitUntilHealthy()
		p.requireETag("moved")
	})
}

func TestKnownIssueMoveDoesNotFinishWhileTheStoreIsFull(t *testing.T) {
	Run(t, Config{CellCount: 2}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		acceptUploads := p.applyToVoters(p.destination, (*Machine).RefuseUploads)
		p.startMove()
		time.Sleep(2 * time.Minute)
		p.putETag("served")
		listed, err := cellindexv1.NewMoveServiceClient(region.ConnectToControl()).ListMoves(t.Context(),
			&cellindexv1.ListMovesRequest{})
		require.NoError(t, err)
		knownissue.ExpectFailure(t, "move-waits-for-store",
			len(listed.Moves) == 1 && strings.Contains(listed.Moves[0].WaitReason, errStoreFull.Error()))

		acceptUploads()
		p.waitForOperations()
	})
}
