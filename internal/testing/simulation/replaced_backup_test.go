package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

// enableBackupThrough returns once the cell has written store. It needs no control cell.
func (p restoreProbe) enableBackupThrough(machine *Machine, store *backupStore) {
	_, err := cellindexv1.NewBackupServiceClient(p.Connect(machine)).UpdateRetention(p.t.Context(),
		&cellindexv1.UpdateRetentionRequest{
			BackupUrl: new(store.getURL()), RestoreWindow: durationpb.New(time.Second), Confirmed: true,
			GarbageGracePeriod: durationpb.New(0),
		})
	require.NoError(p.t, err)
	time.Sleep(15 * time.Second)
}

// destroySideWithBackup enables lostStore on two voters, which are then destroyed without a contact to the
// other nodes. Those recover the cell.
func (p restoreProbe) destroySideWithBackup() (lostStore *backupStore, survivor *Machine) {
	p.putETag("freed")
	time.Sleep(time.Second)
	voters, lostStore := p.WaitForVoters(p.source), newBackupStore(p.t)
	lostSide := voters[:2]
	isLost := func(machine *Machine) bool { return slices.Contains(lostSide, machine) }
	otherSide := slices.DeleteFunc(slices.Clone(p.Machines), isLost)
	heal := p.Partition(ListHosts(lostSide...), ListHosts(otherSide...))
	time.Sleep(5 * time.Second)
	p.enableBackupThrough(lostSide[0], lostStore)
	for _, machine := range lostSide {
		machine.WipeDisk()
	}
	heal()
	p.StartAll()
	p.acceptsFreedLocations = true
	p.recoverCell(p.source)
	p.WaitUntilHealthy()
	return lostStore, voters[2]
}

// restoreBackupOfLostSide calls destroySideWithBackup. The other side then enables survivingStore, and delivers a
// location that the lost side's backup references. It returns the result of restoring the region from that backup.
func (p restoreProbe) restoreBackupOfLostSide(survivingStore *backupStore) error {
	lostStore, survivor := p.destroySideWithBackup()
	p.enableBackupThrough(survivor, survivingStore)
	p.reconnect()
	p.putETag("current")
	time.Sleep(15 * time.Second)
	require.Equal(p.t, 1, p.countGarbage())

	p.wipeRegion()
	p.pool = p.newPool(p.newEndpoint("operator")) // Its connections have gone silent.
	_, err := cellindexv1.NewBootstrapServiceClient(p.Connect(p.Machines[0])).InitializeRegion(p.t.Context(),
		&cellindexv1.InitializeRegionRequest{Addresses: p.listAddresses(), BackupUrl: lostStore.getURL()})
	return err
}

func TestUpdateRetiresTheBackupThatTheOtherSideOfAPartitionHasEnabled(t *testing.T) {
	for _, keepsURL := range []bool{false, true} {
		t.Run(fmt.Sprint("keepsURL=", keepsURL), func(t *testing.T) {
			Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
				p, survivingStore := startRestoreProbe(region, time.Second), newBackupStore(t)
				if keepsURL {
					survivingStore = p.store
				}
				require.ErrorContains(t, p.restoreBackupOfLostSide(survivingStore), "has retired its backup")
			})
		})
	}
}

func TestCellWithholdsGarbageWhileACommandThatItHasMissedHasReplacedItsBackup(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Second)
		require.NoError(t, p.updateRetention(
			&cellindexv1.UpdateRetentionRequest{GarbageGracePeriod: durationpb.New(0), Confirmed: true}))
		_, survivor := p.destroySideWithBackup()
		p.reconnect()
		p.putETag("current")
		time.Sleep(15 * time.Second)
		require.Zero(t, p.countGarbage())

		p.enableBackupThrough(survivor, p.store)
		require.Equal(t, 1, p.countGarbage())
	})
}

func TestDiscardedReplicasDoNotReplaceABackupThatTheirSuccessorWrites(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Second)
		voters, control := p.WaitForVoters(p.source), p.ControlMachines()
		p.Partition(ListHosts(voters[:2]...), append(ListHosts(control...), voters[2].Name))
		time.Sleep(5 * time.Second)
		// The first store, which the discarded replicas write, gets no record of the recovery.
		acceptUploads := voters[2].RefuseUploads()
		p.acceptsFreedLocations = true
		p.recoverCell(p.source)
		p.enableBackupThrough(control[0], newBackupStore(t))
		acceptUploads()
		time.Sleep(15 * time.Second)

		for _, store := range []*backupStore{p.store, newBackupStore(t)} {
			_, err := cellindexv1.NewBackupServiceClient(p.Connect(voters[0])).UpdateRetention(t.Context(),
				&cellindexv1.UpdateRetentionRequest{BackupUrl: new(store.getURL()), Confirmed: true})
			require.ErrorContains(t, err, "a recovery has replaced incarnation 1 of cell-001")
		}
	})
}

func TestKnownIssueFirstBackupOfALostSideIsNotRetired(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
		p := newRestoreProbe(newBackupRun(region))
		require.NoError(t, p.restoreBackupOfLostSide(newBackupStore(t)))
		p.WaitUntilHealthy()
		knownissue.ExpectFailure(t, "unknown-backup", p.fetchLocation() == "freed")
	})
}
