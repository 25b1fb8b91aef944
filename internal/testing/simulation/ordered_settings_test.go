package simulation

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/backup"
)

const (
	noControlCell = "the control cell is not serving"
	noQuorum      = "nodes have not stored routing map"
)

// twelveNodes has enough data nodes for a majority without the control cell and two voters.
var twelveNodes = Config{CellCount: 1, NodeCount: 12}

func newEnableRequest(store *backupStore) *cellindexv1.UpdateRetentionRequest {
	return &cellindexv1.UpdateRetentionRequest{
		BackupUrl: new(store.getURL()), RestoreWindow: durationpb.New(time.Second), Confirmed: true,
		GarbageGracePeriod: durationpb.New(0),
	}
}

func newDisableRequest() *cellindexv1.UpdateRetentionRequest {
	return &cellindexv1.UpdateRetentionRequest{BackupUrl: new(""), Confirmed: true}
}

func newPauseRequest(isPaused bool) *cellindexv1.UpdateRetentionRequest {
	return &cellindexv1.UpdateRetentionRequest{GarbagePaused: &isPaused}
}

func (r *Region) updateRetentionOn(machine *Machine, request *cellindexv1.UpdateRetentionRequest) error {
	_, err := cellindexv1.NewBackupServiceClient(r.Connect(machine)).UpdateRetention(r.t.Context(), request)
	return err
}

func (r *Region) fetchBackupStatusOn(machine *Machine) *cellindexv1.BackupStatus {
	status, err := cellindexv1.NewBackupServiceClient(r.Connect(machine)).GetBackupStatus(r.t.Context(),
		&cellindexv1.GetBackupStatusRequest{})
	require.NoError(r.t, err)
	return status
}

// fetchCellSettings returns the settings that the leader of the source has committed, and its node.
func (p restoreProbe) fetchCellSettings(voters []*Machine) (*cellindexv1.RetentionSettings, *Machine) {
	for _, voter := range voters {
		report, err := peerpb.NewNodeServiceClient(p.Connect(voter)).GetNodeReport(p.t.Context(),
			&peerpb.GetNodeReportRequest{})
		require.NoError(p.t, err)
		for _, replica := range report.Replicas {
			if replica.CellId == uint32(p.source) && replica.Cell.GetIsLeader() {
				return replica.Cell.Retention, voter
			}
		}
	}
	require.FailNow(p.t, "no voter leads the cell")
	return nil, nil
}

func (p restoreProbe) openBackup(store *backupStore) *backup.Region {
	stored, err := backup.OpenRegion(store.getURL(), p.fetchBackupStatusOn(p.Machines[0]).RegionId)
	require.NoError(p.t, err)
	p.t.Cleanup(stored.Close)
	return stored
}

func (p restoreProbe) checkNotRetired(store *backupStore) error {
	_, err := p.openBackup(store).FindFirstRestorableRevision(p.t.Context())
	return err
}

// restoreIntoEmptyRegion destroys the region. It returns the location of key in a region that is restored from store.
func (p restoreProbe) restoreIntoEmptyRegion(store *backupStore) (location string) {
	p.wipeRegion()
	drill := p.startEmptyRegion()
	_, err := cellindexv1.NewBootstrapServiceClient(drill.Connect(drill.Machines[0])).InitializeRegion(p.t.Context(),
		drill.newRestoreRegionRequest(store))
	require.NoError(p.t, err)
	drill.WaitUntilHealthy()
	response, err := drill.NewClient(bulkName).GetObject(p.t.Context(),
		&cellindexv1.GetObjectRequest{Account: bulkName, Bucket: bulkName, Key: key})
	require.NoError(p.t, err)
	return string(response.Object.Location)
}

// requireOnlyAPauseWorks expects that machine refuses every other change with reason, and leaves the stores unchanged.
func (p restoreProbe) requireOnlyAPauseWorks(machine *Machine, reason string) {
	p.t.Helper()
	other := newBackupStore(p.t)
	abandonment := newEnableRequest(other)
	abandonment.AbandonStore = true
	for _, request := range []*cellindexv1.UpdateRetentionRequest{
		newEnableRequest(other), abandonment, newEnableRequest(p.store), newDisableRequest(), newPauseRequest(false),
		{GarbageGracePeriod: durationpb.New(0), Confirmed: true},
	} {
		require.ErrorContains(p.t, p.updateRetentionOn(machine, request), reason, "%v", request)
	}
	require.NoDirExists(p.t, other.directory)
	retirements, err := filepath.Glob(filepath.Join(p.store.directory, "*", "retirements", "*"))
	require.NoError(p.t, err)
	require.Empty(p.t, retirements)
	require.NoError(p.t, p.updateRetentionOn(machine, newPauseRequest(true)))
	require.True(p.t, p.fetchBackupStatusOn(machine).Settings.GarbagePaused)
}

func TestPauseAndBackupNeedNoControlCellAndOutliveItsRecovery(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Second)
		p.removeGracePeriod()
		wipeDisks(p.ControlMachines()...)
		p.requireOnlyAPauseWorks(p.Machines[0], noControlCell)
		p.putETag("replaced")
		writeTime := p.putETag("current")
		time.Sleep(backupDelay)
		require.False(t, p.fetchBackupStatusOn(p.Machines[0]).Cells[0].RestorableUntil.AsTime().Before(writeTime))

		p.StartAll()
		_, err := p.recoverControlOn(p.Machines[0])
		require.NoError(t, err)
		require.NoError(t, p.updateRetentionOn(p.Machines[0], newEnableRequest(p.store)))
		time.Sleep(15 * time.Second)
		require.Zero(t, p.countGarbage())
		require.NoError(t, p.updateRetentionOn(p.Machines[0], newPauseRequest(false)))
		time.Sleep(15 * time.Second)
		require.Equal(t, 1, p.countGarbage())
	})
}

func TestSideWithoutTheControlCellStartsNoBackup(t *testing.T) {
	for _, hasBackup := range []bool{false, true} {
		t.Run(fmt.Sprint("hasBackup=", hasBackup), func(t *testing.T) {
			Run(t, Config{CellCount: 1, NodeCount: 6}, func(t *testing.T, region *Region) {
				p := newRestoreProbe(newBackupRun(region))
				if hasBackup {
					require.NoError(t, p.updateRetention(newEnableRequest(p.store)))
				}
				voters := p.WaitForVoters(p.source)
				p.partitionSmallSide(voters[2])
				time.Sleep(5 * time.Second)
				p.requireOnlyAPauseWorks(voters[0], noControlCell)
			})
		})
	}
}

func TestControlCellWithoutMostNodesStartsNoBackup(t *testing.T) {
	Run(t, twelveNodes, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Second)
		voters := p.WaitForVoters(p.source)
		p.partitionSmallSide(voters[:2]...)
		time.Sleep(5 * time.Second)
		p.requireOnlyAPauseWorks(voters[0], noQuorum)
	})
}

func TestChangeReachesNoCellBeforeMostNodesHaveStoredIt(t *testing.T) {
	Run(t, twelveNodes, func(t *testing.T, region *Region) {
		p := newRestoreProbe(newBackupRun(region))
		voters := p.WaitForVoters(p.source)
		smallSide := slices.Concat(voters, p.ControlMachines())
		isSmall := func(machine *Machine) bool { return slices.Contains(smallSide, machine) }
		largeSide := slices.DeleteFunc(slices.Clone(p.Machines), isSmall)
		for _, machine := range p.ControlMachines() {
			machine.SlowDownSyncs(20 * time.Millisecond)
		}
		result := make(chan error, 1)
		go func() { result <- p.updateRetentionOn(voters[0], newEnableRequest(p.store)) }()
		// The command creates the directory between its check of the quorum and its commit.
		for _, err := os.Stat(p.store.directory); err != nil; _, err = os.Stat(p.store.directory) {
			require.Empty(t, result)
			time.Sleep(time.Millisecond)
		}
		heal := p.Partition(ListHosts(smallSide...), ListHosts(largeSide...))
		require.ErrorContains(t, <-result, "the change is committed")
		require.NoError(t, p.updateRetentionOn(voters[0], newPauseRequest(true)))
		time.Sleep(15 * time.Second)
		settings, _ := p.fetchCellSettings(voters)
		require.Empty(t, settings.GetBackupUrl())

		heal()
		time.Sleep(15 * time.Second)
		settings, _ = p.fetchCellSettings(voters)
		require.Equal(t, p.store.getURL(), settings.BackupUrl)
		require.True(t, settings.GarbagePaused)
	})
}

func TestRecoveredControlCellSpreadsAndSupersedesAChangeOfAFastClock(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := newRestoreProbe(newBackupRun(region))
		voters, other := p.WaitForVoters(p.source), p.WaitForVoters(p.destination)[0]
		PowerOff(voters...)
		var restores []func()
		for _, machine := range p.ControlMachines() {
			restores = append(restores, machine.StepClock(time.Hour))
		}
		setGracePeriod := func(period time.Duration) {
			request := &cellindexv1.UpdateRetentionRequest{GarbageGracePeriod: durationpb.New(period)}
			require.NoError(t, p.updateRetentionOn(other, request))
		}
		requireGracePeriod := func(expected time.Duration) {
			time.Sleep(15 * time.Second)
			settings, _ := p.fetchCellSettings(voters)
			require.Equal(t, expected, settings.GetGarbageGracePeriod().AsDuration())
		}
		setGracePeriod(5 * time.Hour)
		wipeDisks(p.ControlMachines()...)
		for _, restore := range restores {
			restore()
		}
		p.StartAll()
		p.pool = p.newPool(p.newEndpoint("operator")) // Its connections have gone silent.
		time.Sleep(5 * time.Second)
		_, err := p.recoverControlOn(other)
		require.NoError(t, err)
		requireGracePeriod(5 * time.Hour)
		setGracePeriod(6 * time.Hour)
		requireGracePeriod(6 * time.Hour)
	})
}

// resumeBehindPartition cuts the voters of the source off, and resumes garbage on the other side. It returns one of
// those voters, whose clock is slow.
func (p restoreProbe) resumeBehindPartition(pausesAgain bool) (isolated *Machine, heal func()) {
	voters := p.WaitForVoters(p.source)
	isVoter := func(machine *Machine) bool { return slices.Contains(voters, machine) }
	require.NoError(p.t, p.updateRetention(newPauseRequest(true)))
	heal = p.Partition(ListHosts(voters...), ListHosts(slices.DeleteFunc(slices.Clone(p.Machines), isVoter)...))
	time.Sleep(5 * time.Second)
	if pausesAgain {
		require.NoError(p.t, p.updateRetention(newPauseRequest(true)))
	}
	require.NoError(p.t, p.updateRetention(newPauseRequest(false)))
	require.NoError(p.t, p.updateRetention(newEnableRequest(p.store)))
	voters[0].StepClock(-time.Hour)
	return voters[0], heal
}

func (p restoreProbe) requirePausedCellsWithBackup() {
	time.Sleep(15 * time.Second)
	for _, p.source = range []routing.CellID{p.source, p.destination} {
		settings, _ := p.fetchCellSettings(p.WaitForVoters(p.source))
		require.True(p.t, settings.GarbagePaused)
		require.Equal(p.t, p.store.getURL(), settings.BackupUrl)
	}
}

func TestPauseOfSomeCellsOutlastsAMissedPauseAndItsResume(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := newRestoreProbe(newBackupRun(region))
		isolated, heal := p.resumeBehindPartition(true)
		require.NoError(t, p.updateRetentionOn(isolated, newPauseRequest(true)))
		heal()
		p.requirePausedCellsWithBackup()

		require.NoError(t, p.updateRetention(newPauseRequest(false)))
		time.Sleep(15 * time.Second)
		for _, p.source = range []routing.CellID{1, 2} {
			settings, _ := p.fetchCellSettings(p.WaitForVoters(p.source))
			require.False(t, settings.GarbagePaused)
		}
	})
}

func TestResumeKeepsAPauseThatItHasNotSeen(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := newRestoreProbe(newBackupRun(region))
		isolated, heal := p.resumeBehindPartition(false)
		require.NoError(t, p.updateRetentionOn(isolated, newPauseRequest(true)))
		heal()
		p.requirePausedCellsWithBackup()
	})
}

func TestPauseThatEveryCellConfirmsPrevailsOverTheResumeOfAFasterClock(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := newRestoreProbe(newBackupRun(region))
		isolated, heal := p.resumeBehindPartition(true)
		resumed := p.fetchBackupStatusOn(p.ControlMachines()[0]).Settings
		result := make(chan *cellindexv1.UpdateRetentionResponse, 1)
		go func() {
			response, _ := cellindexv1.NewBackupServiceClient(p.Connect(isolated)).UpdateRetention(t.Context(),
				newPauseRequest(true))
			result <- response
		}()
		// The partition ends after the command has collected its reports, and while it calls the cells.
		time.Sleep(3 * time.Second)
		heal()
		response := <-result
		require.Greater(t, cell.GetPauseRevision(response.GetSettings()), cell.GetPauseRevision(resumed))
		require.Empty(t, response.PendingCells)
		p.requirePausedCellsWithBackup()
	})
}

func TestConcurrentChangesAllTakeEffect(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
		stores := []*backupStore{newBackupStore(t), newBackupStore(t)}
		p := newRestoreProbe(newBackupRun(region))
		var updates errgroup.Group
		for i, request := range []*cellindexv1.UpdateRetentionRequest{
			newEnableRequest(stores[0]), newEnableRequest(stores[1]), newPauseRequest(true),
			{UploadInterval: durationpb.New(2 * time.Second), Confirmed: true},
		} {
			updates.Go(func() error { return p.updateRetentionOn(p.Machines[i], request) })
		}
		require.NoError(t, updates.Wait())
		settings, _ := p.fetchCellSettings(p.WaitForVoters(p.source))
		require.True(t, settings.GarbagePaused)
		require.Equal(t, 2*time.Second, settings.UploadInterval.AsDuration())
		for _, store := range stores {
			require.Equal(t, store.getURL() == settings.BackupUrl, p.checkNotRetired(store) == nil)
		}
	})
}

func TestBackupIsRestorableWhileANodeIsDown(t *testing.T) {
	for _, replacesLostStore := range []bool{false, true} {
		t.Run(fmt.Sprint("replacesLostStore=", replacesLostStore), func(t *testing.T) {
			Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
				p, store := newRestoreProbe(newBackupRun(region)), newBackupStore(t)
				p.putETag("current")
				request := newEnableRequest(store)
				if request.AbandonStore = replacesLostStore; replacesLostStore {
					require.NoError(t, p.updateRetention(newEnableRequest(p.store)))
					p.store.setUnmounted(true)
				}
				PowerOff(p.WaitForVoters(p.source)[2])
				time.Sleep(5 * time.Second)
				require.NoError(t, p.updateRetention(request))
				time.Sleep(time.Minute)
				status, err := p.fetchStatus()
				require.NoError(t, err)
				require.False(t, isBackupFailing(status))
				require.Equal(t, "current", p.restoreIntoEmptyRegion(store))
			})
		})
	}
}

func TestDeletedStoreOfADisabledBackupDoesNotBlockTheNextBackup(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Second)
		require.NoError(t, p.updateRetention(newDisableRequest()))
		time.Sleep(5 * time.Second)
		require.NoError(t, os.RemoveAll(p.store.directory))
		require.NoError(t, p.updateRetention(newEnableRequest(newBackupStore(t))))
		time.Sleep(15 * time.Second)
		require.NoDirExists(t, p.store.directory)
	})
}

func TestProvisionalBackupOfProtocolV4IsAnOrdinaryOne(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Second)
		p.putETag("current")
		root := filepath.Dir(p.listBlobs(p.source.String())[0])
		// A provisional record has the name and the encoding of its activation.
		for _, parent := range []string{root, filepath.Join(root, "mirror")} {
			activations := os.DirFS(filepath.Join(parent, "activations"))
			require.NoError(t, os.CopyFS(filepath.Join(parent, "provisional"), activations))
		}
		time.Sleep(time.Minute)
		status, err := p.fetchStatus()
		require.NoError(t, err)
		require.False(t, isBackupFailing(status))
		require.Empty(t, p.fetchBackupStatusOn(p.Machines[0]).RoutingMapProblem)
		p.requireVerifiedBackup()
		p.wipeRegion()
		p.pool = p.newPool(p.newEndpoint("operator")) // Its connections have gone silent.
		p.requireUnverifiedBackup(p.store)
		require.Equal(t, "current", p.restoreIntoEmptyRegion(p.store))
	})
}

// addUnretiredBackup gives the cell the result of a merge of two URLs by protocol version 4.
func (p restoreProbe) addUnretiredBackup(store *backupStore) {
	settings, leader := p.fetchCellSettings(p.WaitForVoters(p.source))
	settings.ReplacedBackups = []*cellindexv1.ReplacedBackup{
		{EnableTime: timestamppb.Now(), UnretiredUrl: store.getURL()},
	}
	cell.SetRevision(settings, settings.Revision+1)
	service := peerpb.NewCellBackupServiceClient(p.Connect(leader))
	_, err := service.SetRetention(p.t.Context(), &peerpb.SetRetentionRequest{
		RegionId: p.fetchBackupStatusOn(leader).RegionId, CellId: uint32(p.source), Settings: settings,
		BaseRevision: math.MaxUint64,
	})
	require.NoError(p.t, err)
}

func TestUnretiredBackupOfProtocolV4WithholdsGarbageUntilItIsRetiredOrAbandoned(t *testing.T) {
	for _, abandonsStore := range []bool{false, true} {
		t.Run(fmt.Sprint("abandonsStore=", abandonsStore), func(t *testing.T) {
			Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
				p, replaced := startRestoreProbe(region, time.Second), newBackupStore(t)
				p.removeGracePeriod()
				routingMap, err := p.openBackup(p.store).ReadNewestMap(t.Context())
				require.NoError(t, err)
				require.NoError(t, p.openBackup(replaced).Initialize(t.Context(), routingMap, time.Now()))
				replaced.setUnmounted(true)
				p.addUnretiredBackup(replaced)
				p.putETag("freed")
				p.putETag("current")
				p.WaitUntil("the status names the remedy", func(status *cellindexv1.RegionStatus) bool {
					return strings.Contains(fmt.Sprint(status.Problems), "--abandon-store")
				})
				time.Sleep(15 * time.Second)
				require.Zero(t, p.countGarbage())

				if abandonsStore {
					require.NoError(t, p.updateRetention(
						&cellindexv1.UpdateRetentionRequest{GarbagePaused: new(false), AbandonStore: true}))
				}
				replaced.setUnmounted(false)
				time.Sleep(15 * time.Second)
				require.Equal(t, 1, p.countGarbage())
				require.Equal(t, abandonsStore, p.checkNotRetired(replaced) == nil)
			})
		})
	}
}

func TestBackupOfADiscardedSideIsUnverifiedAfterARemovalOfRunningNodes(t *testing.T) {
	Run(t, twelveNodes, func(t *testing.T, region *Region) {
		p, lostStore := newRestoreProbe(newBackupRun(region)), newBackupStore(t)
		p.putETag("freed")
		voters := p.WaitForVoters(p.source)
		spareIndex := slices.IndexFunc(p.Machines, func(machine *Machine) bool {
			return !slices.Contains(voters, machine)
		})
		lostSide := []*Machine{voters[0], voters[1], p.Machines[spareIndex]}
		largeSide, heal := p.partitionSmallSide(lostSide...)
		time.Sleep(5 * time.Second)
		_, err := cellindexv1.NewAdminServiceClient(p.ConnectToControl()).StartOperation(t.Context(),
			&cellindexv1.StartOperationRequest{
				Id: "removal", Kind: cellindexv1.Operation_REMOVE, ConfirmedCount: uint32(len(largeSide)),
				Selector: &cellindexv1.NodeSelector{Nodes: ListHosts(largeSide...)},
			})
		require.NoError(t, err)
		p.WaitUntil("the removal permits the change", func(*cellindexv1.RegionStatus) bool {
			return p.updateRetentionOn(voters[0], newEnableRequest(lostStore)) == nil
		})
		time.Sleep(15 * time.Second)

		wipeDisks(append(lostSide, p.ControlMachines()...)...)
		heal()
		_, err = p.recoverControlOn(voters[2])
		require.NoError(t, err)
		p.acceptsFreedLocations = true
		p.recoverCell(p.source)
		require.NoError(t, p.updateRetentionOn(voters[2], newEnableRequest(p.store)))
		p.reconnect()
		p.putETag("current")
		time.Sleep(30 * time.Second)
		require.Equal(t, 1, p.countGarbage())
		p.wipeRegion()
		p.pool = p.newPool(p.newEndpoint("operator")) // Its connections have gone silent.
		p.requireUnverifiedBackup(lostStore)
	})
}
