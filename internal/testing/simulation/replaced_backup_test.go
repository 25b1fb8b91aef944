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

// restoreBackupOfLostSide enables one backup on two voters, which are then destroyed without a contact to the
// other nodes. Those recover the cell, enable survivingStore, and deliver a location that the first references.
// It returns the result of restoring the region from the first.
func (p restoreProbe) restoreBackupOfLostSide(survivingStore *backupStore) error {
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
	p.enableBackupThrough(voters[2], survivingStore)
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

func TestKnownIssueFirstBackupOfALostSideIsNotRetired(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
		p := newRestoreProbe(newBackupRun(region))
		require.NoError(t, p.restoreBackupOfLostSide(newBackupStore(t)))
		p.WaitUntilHealthy()
		knownissue.ExpectFailure(t, "unknown-backup", p.fetchLocation() == "freed")
	})
}
