package simulation

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell/backup"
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

// majorityOfDataNodes makes the side that destroySideWithBackup destroys more than half of the region.
var majorityOfDataNodes = Config{CellCount: 1, NodeCount: 6}

// destroySideWithBackup enables lostStore on all data nodes but one voter. They are then destroyed without a
// contact to the other nodes, which recover the cell. They first apply updates.
func (p restoreProbe) destroySideWithBackup(
	updates ...*cellindexv1.UpdateRetentionRequest,
) (lostStore *backupStore, survivor *Machine) {
	p.putETag("freed")
	time.Sleep(time.Second)
	voters, lostStore := p.WaitForVoters(p.source), newBackupStore(p.t)
	lostSide := slices.DeleteFunc(slices.Clone(p.DataMachines()), func(m *Machine) bool { return m == voters[2] })
	isLost := func(machine *Machine) bool { return slices.Contains(lostSide, machine) }
	otherSide := slices.DeleteFunc(slices.Clone(p.Machines), isLost)
	heal := p.Partition(ListHosts(lostSide...), ListHosts(otherSide...))
	time.Sleep(5 * time.Second)
	for _, update := range updates {
		_, err := cellindexv1.NewBackupServiceClient(p.Connect(lostSide[0])).UpdateRetention(p.t.Context(), update)
		require.NoError(p.t, err)
	}
	p.store.setUnmounted(p.unmountsStoreOnLostSide)
	p.enableBackupThrough(lostSide[0], lostStore)
	p.store.setUnmounted(false)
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
func (p restoreProbe) restoreBackupOfLostSide(
	survivingStore *backupStore, updates ...*cellindexv1.UpdateRetentionRequest,
) error {
	lostStore, survivor := p.destroySideWithBackup(updates...)
	p.enableBackupThrough(survivor, survivingStore)
	p.freeLocationAndDestroyRegion()
	return p.initializeFromBackup(p.newRestoreRegionRequest(lostStore))
}

// freeLocationAndDestroyRegion delivers the location "freed" first.
func (p restoreProbe) freeLocationAndDestroyRegion() {
	p.reconnect()
	p.putETag("current")
	time.Sleep(15 * time.Second)
	require.Equal(p.t, 1, p.countGarbage())
	p.wipeRegion()
	p.pool = p.newPool(p.newEndpoint("operator")) // Its connections have gone silent.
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

func newDisableRequest() *cellindexv1.UpdateRetentionRequest {
	return &cellindexv1.UpdateRetentionRequest{BackupUrl: new(""), Confirmed: true}
}

func TestUpdateRetiresTheBackupThatTheOtherSideHasEnabledAfterADisable(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Second)
		require.ErrorContains(t, p.restoreBackupOfLostSide(p.store, newDisableRequest()), "has retired its backup")
	})
}

func TestDeletedStoreOfADisabledBackupDoesNotBlockTheNextBackup(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Second)
		require.NoError(t, p.updateRetention(newDisableRequest()))
		time.Sleep(5 * time.Second)
		require.NoError(t, os.RemoveAll(p.store.directory))
		p.enableBackupThrough(p.Machines[0], newBackupStore(t))
		require.NoDirExists(t, p.store.directory)
	})
}

func (p restoreProbe) openBackup(store *backupStore) *backup.Region {
	status, err := p.connectToBackups().GetBackupStatus(p.t.Context(), &cellindexv1.GetBackupStatusRequest{})
	require.NoError(p.t, err)
	stored, err := backup.OpenRegion(store.getURL(), status.RegionId)
	require.NoError(p.t, err)
	p.t.Cleanup(stored.Close)
	return stored
}

// recordSuccessor writes a retirement that names successor, as a command with an enableTime does at the current time.
// Like the previous release, it omits the retiring region.
func (p restoreProbe) recordSuccessor(successor *backupStore, enableTime time.Time) {
	record := &cellindexv1.RetentionSettings{
		Revision: uint64(time.Now().UnixMicro()), BackupUrl: successor.getURL(),
		BackupEnableTime: timestamppb.New(enableTime),
	}
	require.NoError(p.t, p.openBackup(p.store).RecordRetirement(p.t.Context(), record, ""))
}

func TestPromotionByThePreviousReleaseDoesNotBlockAnUpdate(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Second)
		p.recordSuccessor(newBackupStore(t), time.Now().Add(-time.Second))
		require.NoError(t, p.updateRetention(&cellindexv1.UpdateRetentionRequest{BackupUrl: new(p.store.getURL())}))
	})
}

func TestUnreadableStoreOfAnAmbiguousSuccessorBlocksAnUpdate(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
		p, successor := startRestoreProbe(region, time.Second), newBackupStore(t)
		require.NoError(t, os.Symlink(successor.directory, successor.directory)) // Each access fails with ELOOP.
		p.recordSuccessor(successor, time.Now().Add(-time.Second))

		request := &cellindexv1.UpdateRetentionRequest{BackupUrl: new(p.store.getURL())}
		require.ErrorContains(t, p.updateRetention(request), "can belong to this region or to a promoted copy")
		request.AbandonStore = true
		require.NoError(t, p.updateRetention(request))
	})
}

func TestAbandonedStoreDoesNotHideAnotherSuccessor(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
		p, successor := startRestoreProbe(region, time.Second), newBackupStore(t)
		routingMap, err := p.openBackup(p.store).ReadNewestMap(t.Context())
		require.NoError(t, err)
		require.NoError(t, p.openBackup(successor).Initialize(t.Context(), routingMap, time.Now()))
		p.recordSuccessor(newBackupStore(t), time.Now())
		p.recordSuccessor(successor, time.Now().Add(-time.Second)) // Its command had a slow clock.

		request := newDisableRequest()
		require.ErrorContains(t, p.updateRetention(request), "cannot be marked as retired")
		request.AbandonStore = true
		require.NoError(t, p.updateRetention(request))
		_, err = p.openBackup(successor).FindFirstRestorableRevision(t.Context())
		require.ErrorContains(t, err, "has retired its backup")
	})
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

func TestFirstBackupOfALostMinorityIsProvisional(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
		p := newRestoreProbe(newBackupRun(region))
		require.ErrorContains(t, p.restoreBackupOfLostSide(newBackupStore(t)), provisionalProblem)
	})
}

func TestFirstBackupOfALostMajorityIsUnverified(t *testing.T) {
	Run(t, majorityOfDataNodes, func(t *testing.T, region *Region) {
		p := newRestoreProbe(newBackupRun(region))
		lostStore, survivor := p.destroySideWithBackup()
		p.enableBackupThrough(survivor, newBackupStore(t))
		p.freeLocationAndDestroyRegion()
		p.requireUnverifiedBackup(lostStore)
	})
}

func TestBackupOfALostMajorityIsUnverifiedAfterAnAbandonedStore(t *testing.T) {
	Run(t, majorityOfDataNodes, func(t *testing.T, region *Region) {
		p, survivingStore := startRestoreProbe(region, time.Second), newBackupStore(t)
		lostStore, survivor := p.destroySideWithBackup()
		require.NoError(t, os.Rename(p.store.directory, p.store.directory+"-old"))
		require.NoError(t, p.updateRetention(newEnableRequest(survivingStore, true)))
		p.enableBackupThrough(survivor, survivingStore)
		p.freeLocationAndDestroyRegion()
		p.requireUnverifiedBackup(lostStore)
	})
}

// removeSilentNodes confirms the removal of machines, and waits until it has confirmed the backup in store.
func (p restoreProbe) removeSilentNodes(machines []*Machine, store *backupStore) {
	stored := p.openBackup(store)
	require.ErrorIs(p.t, stored.CheckNotProvisional(p.t.Context()), backup.ErrProvisional)
	request := &cellindexv1.StartOperationRequest{
		Id: "removal", Kind: cellindexv1.Operation_REMOVE, ConfirmedCount: uint32(len(machines)),
		Selector: &cellindexv1.NodeSelector{Nodes: ListHosts(machines...)},
	}
	_, err := cellindexv1.NewAdminServiceClient(p.ConnectToControl()).StartOperation(p.t.Context(), request)
	require.NoError(p.t, err)
	p.WaitUntil("the backup is confirmed", func(*cellindexv1.RegionStatus) bool {
		return stored.CheckNotProvisional(p.t.Context()) == nil
	})
}

func TestBackupOfADiscardedSideIsUnverifiedAfterARemovalOfRunningNodes(t *testing.T) {
	Run(t, Config{CellCount: 1, NodeCount: 12}, func(t *testing.T, region *Region) {
		p, lostStore := newRestoreProbe(newBackupRun(region)), newBackupStore(t)
		p.putETag("freed")
		voters := p.WaitForVoters(p.source)
		spareIndex := slices.IndexFunc(p.Machines, func(machine *Machine) bool {
			return !slices.Contains(voters, machine)
		})
		lostSide := []*Machine{voters[0], voters[1], p.Machines[spareIndex]}
		largeSide, heal := p.partitionSmallSide(lostSide...)
		time.Sleep(5 * time.Second)
		p.enableBackupThrough(voters[0], lostStore)
		p.removeSilentNodes(largeSide, lostStore)

		for _, machine := range append(lostSide, p.ControlMachines()...) {
			machine.WipeDisk()
		}
		heal()
		_, err := p.recoverControlOn(voters[2])
		require.NoError(t, err)
		p.acceptsFreedLocations = true
		p.recoverCell(p.source)
		p.enableBackupThrough(voters[2], p.store)
		p.freeLocationAndDestroyRegion()
		p.requireUnverifiedBackup(lostStore)
	})
}
