package simulation

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell/backup"
)

const provisionalProblem = "is provisional"

func newEnableRequest(store *backupStore, abandonsStore bool) *cellindexv1.UpdateRetentionRequest {
	return &cellindexv1.UpdateRetentionRequest{
		BackupUrl: new(store.getURL()), Confirmed: true, AbandonStore: abandonsStore,
	}
}

func newAbandonRequest() *cellindexv1.UpdateRetentionRequest {
	return &cellindexv1.UpdateRetentionRequest{BackupUrl: new(""), Confirmed: true, AbandonStore: true}
}

// freeLocationBehindPartition recovers the cell without two voters, disables the backup and delivers the location
// "freed". The discarded voters then apply updates.
func (p restoreProbe) freeLocationBehindPartition(
	recordsRecovery bool, updates ...*cellindexv1.UpdateRetentionRequest,
) (heal func()) {
	p.putETag("freed")
	p.waitForBackup()
	voters := p.WaitForVoters(p.source)
	endPartition := p.Partition(ListHosts(voters[:2]...),
		append(ListHosts(p.ControlMachines()...), voters[2].Name, bulkName))
	time.Sleep(5 * time.Second)
	acceptUploads := func() {}
	if !recordsRecovery {
		acceptUploads = voters[2].RefuseUploads()
	}
	p.acceptsFreedLocations = true
	p.recoverCell(p.source)
	// The store then has the start. At least 2 s pass before the successor finds that the discarded leader still runs.
	time.Sleep(time.Second)
	request := newDisableRequest()
	request.GarbageGracePeriod = durationpb.New(0)
	require.NoError(p.t, p.updateRetention(request))
	p.reconnect()
	p.putETag("current")
	p.WaitUntil("the garbage is delivered", func(*cellindexv1.RegionStatus) bool { return p.countGarbage() == 1 })
	acceptUploads()
	for _, update := range updates {
		_, err := cellindexv1.NewBackupServiceClient(p.Connect(voters[0])).UpdateRetention(p.t.Context(), update)
		require.NoError(p.t, err)
		time.Sleep(15 * time.Second)
	}
	return endPartition
}

// restoreIntoEmptyRegion destroys the region. It returns the location of key in a region that is restored from store.
func (p restoreProbe) restoreIntoEmptyRegion(store *backupStore) (location string, _ error) {
	p.wipeRegion()
	drill := p.startEmptyRegion()
	_, err := cellindexv1.NewBootstrapServiceClient(drill.Connect(drill.Machines[0])).InitializeRegion(p.t.Context(),
		drill.newRestoreRegionRequest(store))
	if err != nil {
		return "", err
	}
	drill.WaitUntilHealthy()
	response, err := drill.NewClient(bulkName).GetObject(p.t.Context(),
		&cellindexv1.GetObjectRequest{Account: bulkName, Bucket: bulkName, Key: key})
	return string(response.GetObject().GetLocation()), err
}

func (p restoreProbe) fetchRoutingMapProblem(machine *Machine) string {
	status, err := cellindexv1.NewBackupServiceClient(p.Connect(machine)).GetBackupStatus(p.t.Context(),
		&cellindexv1.GetBackupStatusRequest{})
	require.NoError(p.t, err)
	return status.RoutingMapProblem
}

func TestBackupOfADiscardedSideNeedsTheFlagForFreedLocations(t *testing.T) {
	for name, test := range map[string]struct {
		recordsRecovery, keepsURL, enablesTwice bool
		disableRequest                          *cellindexv1.UpdateRetentionRequest
	}{
		"the store records the recovery":      {recordsRecovery: true},
		"the store is abandoned by a disable": {recordsRecovery: true, disableRequest: newAbandonRequest()},
		"the new backup is replaced":          {recordsRecovery: true, enablesTwice: true},
		"the store records only the disable":  {},
		"both sides disable the backup":       {disableRequest: newDisableRequest()},
		"the retired backup is enabled again": {keepsURL: true},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
				p, store := startRestoreProbe(region, time.Second), newBackupStore(t)
				var updates []*cellindexv1.UpdateRetentionRequest
				if test.keepsURL {
					store = p.store
				}
				if test.disableRequest != nil {
					updates = append(updates, test.disableRequest)
				}
				if test.enablesTwice {
					updates = append(updates, newEnableRequest(newBackupStore(t), true))
				}
				updates = append(updates, newEnableRequest(store, test.recordsRecovery && len(updates) == 0))
				p.freeLocationBehindPartition(test.recordsRecovery, updates...)

				location, err := p.restoreIntoEmptyRegion(store)
				require.ErrorContains(t, err, provisionalProblem, "the restored location is %q", location)
				require.ErrorContains(t, err, "--accept-freed-locations")
			})
		})
	}
}

func TestOutageOfADisabledBackupMakesItsSuccessorProvisional(t *testing.T) {
	Run(t, majorityOfDataNodes, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Second)
		p.unmountsStoreOnLostSide = true
		require.ErrorContains(t, p.restoreBackupOfLostSide(p.store, newDisableRequest()), provisionalProblem)
	})
}

func TestProvisionalBackupOfADiscardedSideIsRestorableOnceTheRecoveredCellWritesIt(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
		p, store := startRestoreProbe(region, time.Second), newBackupStore(t)
		p.freeLocationBehindPartition(true, newEnableRequest(store, true))()
		p.WaitUntilHealthy()
		time.Sleep(30 * time.Second)
		require.ErrorIs(t, p.openBackup(store).CheckNotProvisional(t.Context()), backup.ErrProvisional)

		require.NoError(t, p.updateRetention(newEnableRequest(store, false)))
		time.Sleep(15 * time.Second)
		location, err := p.restoreIntoEmptyRegion(store)
		require.NoError(t, err)
		require.Equal(t, "current", location)
	})
}

func TestBackupIsProvisionalOnlyWhileASilentNodeCannotLearnOfIt(t *testing.T) {
	keepStore := func(restoreProbe) {}
	deleteStore := func(p restoreProbe) { require.NoError(p.t, os.Rename(p.store.directory, p.store.directory+"-old")) }
	disableBackup := func(p restoreProbe) { require.NoError(p.t, p.updateRetention(newDisableRequest())) }
	disableAndDelete := func(p restoreProbe) {
		disableBackup(p)
		deleteStore(p)
	}
	abandonStore := func(p restoreProbe) { require.NoError(p.t, p.updateRetention(newAbandonRequest())) }
	replaceLostStore := func(p restoreProbe) {
		deleteStore(p)
		require.NoError(p.t, p.updateRetention(newEnableRequest(newBackupStore(p.t), true)))
	}
	disableOnOtherSide := func(p restoreProbe) {
		record := &cellindexv1.RetentionSettings{Revision: uint64(time.Now().UnixMicro())}
		require.NoError(p.t, p.openBackup(p.store).RecordRetirement(p.t.Context(), record, ""))
	}
	for name, test := range map[string]struct {
		prepareStore                            func(restoreProbe)
		stopsNode, abandonsStore, isProvisional bool
	}{
		"lost store":                           {prepareStore: deleteStore, abandonsStore: true},
		"deleted store":                        {prepareStore: disableAndDelete},
		"silent node":                          {prepareStore: keepStore, stopsNode: true},
		"silent node, disabled store":          {prepareStore: disableBackup, stopsNode: true},
		"silent node, lost store":              {deleteStore, true, true, true},
		"silent node, deleted store":           {disableAndDelete, true, false, true},
		"silent node, abandoned store":         {abandonStore, true, false, true},
		"silent node, provisional predecessor": {replaceLostStore, true, false, true},
		"silent node, unknown retirement":      {disableOnOtherSide, true, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
				p, store := startRestoreProbe(region, time.Second), newBackupStore(t)
				p.putETag("current")
				if test.stopsNode {
					PowerOff(p.WaitForVoters(p.source)[2])
				}
				time.Sleep(5 * time.Second)
				test.prepareStore(p)
				time.Sleep(10 * time.Second)
				require.NoError(t, p.updateRetention(newEnableRequest(store, test.abandonsStore)))
				time.Sleep(20 * time.Second)
				if test.isProvisional {
					p.WaitUntil("the status reports the backup", func(status *cellindexv1.RegionStatus) bool {
						return strings.Contains(fmt.Sprint(status.Problems), provisionalProblem)
					})
					p.StartAll()
					time.Sleep(20 * time.Second)
				}
				require.Empty(t, p.fetchRoutingMapProblem(p.ControlMachines()[0]))
				location, err := p.restoreIntoEmptyRegion(store)
				require.NoError(t, err)
				require.Equal(t, "current", location)
			})
		})
	}
}

func TestBackupStatusNamesAProvisionalBackupWithoutTheControlCell(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Second)
		PowerOff(p.ControlMachines()...)
		_, err := cellindexv1.NewBackupServiceClient(p.Connect(p.Machines[0])).UpdateRetention(t.Context(),
			newAbandonRequest())
		require.NoError(t, err)
		p.enableBackupThrough(p.Machines[0], newBackupStore(t))
		require.Contains(t, p.fetchRoutingMapProblem(p.Machines[0]), provisionalProblem)
	})
}

func TestFirstBackupIsRestorableWhileANodeIsDown(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
		p := newRestoreProbe(newBackupRun(region))
		p.putETag("current")
		PowerOff(p.WaitForVoters(p.source)[2])
		time.Sleep(5 * time.Second)
		require.NoError(t, p.updateRetention(newEnableRequest(p.store, false)))
		time.Sleep(time.Minute)
		location, err := p.restoreIntoEmptyRegion(p.store)
		require.NoError(t, err)
		require.Equal(t, "current", location)
	})
}

// wipeMachines replaces the disks of machines, calls heal, and starts every machine.
func (p *restoreProbe) wipeMachines(machines []*Machine, heal func()) {
	for _, machine := range machines {
		machine.WipeDisk()
	}
	heal()
	p.StartAll()
	p.pool = p.newPool(p.newEndpoint("operator")) // Its connections have gone silent.
}

// recordProvisional makes the current backup provisional until the next check of the control cell.
func (p restoreProbe) recordProvisional(silentNodes ...string) {
	settings := &cellindexv1.RetentionSettings{Revision: uint64(time.Now().UnixMicro())}
	require.NoError(p.t, p.openBackup(p.store).RecordProvisional(p.t.Context(), settings, silentNodes))
}

func TestCellRestoreFromTheProvisionalBackupOfADiscardedSideNeedsTheFlag(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := newRestoreProbe(newBackupRun(region))
		p.putETag("freed")
		voters := p.WaitForVoters(p.source)
		others := p.WaitForVoters(p.destination)
		heal := p.Partition(ListHosts(voters[0], voters[1], others[0], others[1]),
			ListHosts(slices.Concat(p.ControlMachines(), voters[2:], others[2:])...))
		time.Sleep(5 * time.Second)
		p.acceptsFreedLocations = true
		p.recoverCell(p.source)
		time.Sleep(5 * time.Second)
		_, err := cellindexv1.NewBackupServiceClient(p.Connect(voters[0])).UpdateRetention(t.Context(),
			newEnableRequest(p.store, false))
		require.NoError(t, err)
		time.Sleep(15 * time.Second)
		p.wipeMachines(append(slices.Clone(voters), others[2]), heal)
		time.Sleep(15 * time.Second)

		require.ErrorContains(t, p.restoreWithAcceptedLoss(), unverifiedFlag)
		_, err = p.connectToBackups().RestoreCell(t.Context(),
			&cellindexv1.RestoreCellRequest{Cell: p.source.String(), AcceptFreedLocations: true})
		require.NoError(t, err)
	})
}

func TestCellRestoreFromAProvisionalBackupNeedsNoFlagWithoutARecovery(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		p.putETag("current")
		p.waitForBackup()
		p.wipeMachines(p.WaitForVoters(p.source), func() {})
		p.recordProvisional()
		require.NoError(t, p.restoreWithAcceptedLoss())
		require.ErrorIs(t, p.openBackup(p.store).CheckNotProvisional(t.Context()), backup.ErrProvisional)
	})
}

func TestBackupStatusNamesAProvisionalBackupThatTheControlCellHasNotChecked(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Second)
		time.Sleep(5 * time.Second)
		p.recordProvisional()
		require.Contains(t, p.fetchRoutingMapProblem(p.Machines[0]), provisionalProblem)
	})
}
