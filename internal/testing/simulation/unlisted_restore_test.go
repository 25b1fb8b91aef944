package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// stopCellWithinRestore leaves the cell of the bucket down, with an unfinished restore to instant.
func (p *restoreProbe) stopCellWithinRestore() (instant time.Time) {
	instant = p.putETag("earlier")
	p.writer.startBurst()()
	p.interruptRestore(instant)
	p.pool = p.newPool(p.newEndpoint("operator")) // Its connections have gone silent.
	p.WaitForCell(p.source)
	time.Sleep(10 * time.Second)
	PowerOff(p.WaitForVoters(p.source)...)
	time.Sleep(5 * time.Second)
	return instant
}

// replaceUnmountedStore enables a new backup without a read of the holds, and then starts every machine.
func (p *restoreProbe) replaceUnmountedStore() {
	unmounted := p.store
	unmounted.setUnmounted(true)
	p.store = newBackupStore(p.t)
	_, err := p.connectToBackups().UpdateRetention(p.t.Context(),
		&cellindexv1.UpdateRetentionRequest{BackupUrl: new(p.store.getURL()), Confirmed: true, AbandonStore: true})
	require.NoError(p.t, err)
	unmounted.setUnmounted(false)
	p.StartAll()
	p.pool = p.newPool(p.newEndpoint("operator")) // Its connections have gone silent.
	p.WaitUntilHealthy()
}

func TestPlanNamesAFailedListingOfUnfinishedRestores(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		p.stopCellWithinRestore()
		fetchPlan := func() string {
			_, err := p.connectToBackups().UpdateRetention(t.Context(),
				&cellindexv1.UpdateRetentionRequest{BackupUrl: new("")})
			require.ErrorContains(t, err, "--confirm")
			return fmt.Sprint(status.Convert(err).Details())
		}
		require.Contains(t, fetchPlan(), "The unfinished restore of")
		require.NotContains(t, fetchPlan(), "cannot be listed")

		p.store.setUnmounted(true)
		require.Contains(t, fetchPlan(), "The unfinished restores cannot be listed")
		p.store.setUnmounted(false)
	})
}

func TestCellReportsARestoreThatAChangeOfTheURLHasNotListed(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		instant := p.stopCellWithinRestore()
		p.replaceUnmountedStore()
		time.Sleep(30 * time.Second)
		p.waitForRestoreReport(instant, true)

		p.startMove()
		time.Sleep(time.Minute)
		p.waitForRestoreReport(instant, true)

		p.reconnect()
		require.NoError(t, p.restoreBucket(p.putETag("later")))
		p.waitForRestoreReport(instant, false)
	})
}

func TestRestoredRegionReportsARestoreThatAChangeOfTheURLHasNotListed(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		instant := p.stopCellWithinRestore()
		p.replaceUnmountedStore()
		time.Sleep(30 * time.Second)
		p.waitForBackup()
		p.wipeRegion()
		p.restoreRegion()
		p.waitForRestoreReport(instant, true)
	})
}

func TestCellReportsARestoreThatPrecedesTheEnableTimeOfAnotherPartition(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := newRestoreProbe(newBackupRun(region))
		voters := p.WaitForVoters(p.source)
		isVoter := func(machine *Machine) bool { return slices.Contains(voters, machine) }
		others := slices.DeleteFunc(slices.Clone(p.Machines), isVoter)
		enableBackup := func(machine *Machine) {
			_, err := cellindexv1.NewBackupServiceClient(p.Connect(machine)).UpdateRetention(t.Context(),
				newEnableRequest(p.store, false))
			require.NoError(t, err)
		}
		heal := p.Partition(ListHosts(voters...), ListHosts(others...))
		time.Sleep(5 * time.Second)
		enableBackup(voters[0])
		time.Sleep(15 * time.Second)
		instant := p.putETag("earlier")
		p.writer.startBurst()()
		time.Sleep(5 * time.Second)

		initialCount, backups := p.countObjects(), cellindexv1.NewBackupServiceClient(p.Connect(voters[0]))
		allocated, err := backups.AllocateRestoreID(t.Context(),
			&cellindexv1.AllocateRestoreIDRequest{Account: bulkName, Bucket: bulkName})
		require.NoError(t, err)
		request := &cellindexv1.RestoreBucketRequest{
			Account: bulkName, Bucket: bulkName, Time: timestamppb.New(instant), RestoreId: allocated.RestoreId,
		}
		var speedUps []func()
		for _, voter := range voters {
			speedUps = append(speedUps, voter.SlowDownSyncs(100*time.Millisecond))
		}
		go func() { _, _ = backups.RestoreBucket(t.Context(), request) }()
		for p.countObjects() == initialCount {
			require.Less(t, time.Since(instant), restoreWindow)
		}
		PowerOff(voters...)
		for _, speedUp := range speedUps {
			speedUp()
		}
		enableBackup(others[0])
		heal()
		p.StartAll()
		p.pool = p.newPool(p.newEndpoint("operator")) // Its connections have gone silent.
		time.Sleep(2 * time.Minute)
		p.waitForRestoreReport(instant, true)
	})
}
