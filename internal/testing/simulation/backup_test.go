package simulation

import (
	"cmp"
	"context"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/storage"
)

// restoreWindow is shorter than a run, so that snapshots, expiry and deliveries occur during faults.
const restoreWindow = 16 * time.Second

// A bucket is restored to a time on its leader's clock, so no clock jumps here.
func TestBucketRestoresAreExactUnderRandomFaults(t *testing.T) {
	runBucketRestores(t, (*backupRun).moveRandomBucket)
}

func runBucketRestores(t *testing.T, startMoves moveStarter) {
	runSeeds(t, regionShapes, func(t *testing.T, region *Region) {
		run := startBackupRun(region, true)
		run.omitFaultKinds("clock jump")
		stopMonitor := run.monitorContinuity()
		run.injectFaultsAndStopTenants(startMoves)
		stopMonitor()
		ctx, cancel := context.WithTimeout(t.Context(), RecoveryTimeout)
		defer cancel()
		for _, tenant := range run.tenants {
			for _, bucket := range tenant.buckets {
				require.NoError(t, tenant.restoreBucket(ctx, bucket))
			}
			require.Positive(t, tenant.restoreCount)
		}
		run.waitForBackup()
		run.requireLatestStates()
		PowerOff(region.Machines...)
		run.requireVerifiedBackup()
	})
}

// Buckets are moving when their cells are lost, and further faults interrupt the restores.
func TestCellRestoresAreExactUnderRandomFaults(t *testing.T) {
	runCellRestores(t, (*backupRun).moveRandomBucket)
}

func runCellRestores(t *testing.T, startMoves moveStarter) {
	runSeeds(t, regionShapes, func(_ *testing.T, region *Region) {
		run := startBackupRun(region, false)
		run.injectFaultsAndStopTenants(startMoves)
		stopMoves := startMoves(run)
		run.waitForBackup()
		stopMoves()
		for _, machine := range region.DataMachines() {
			machine.WipeDisk()
		}
		run.recoverControl() // Data nodes may have held its majority.

		stopRestores := run.restoreLostCells()
		run.omitFaultKinds("wipe", "corruption", "rollback", "loss of the control nodes")
		run.injectFaults(stepCount / 4)
		region.WaitUntilHealthy()
		stopRestores()
		run.waitForOperations()
		run.requireLatestStates()
		run.waitForBackup()
	})
}

func TestRegionRestoreIsExactAfterRandomFaults(t *testing.T) {
	runRegionRestore(t, (*backupRun).moveRandomBucket)
}

func runRegionRestore(t *testing.T, startMoves moveStarter) {
	runSeeds(t, regionShapes, func(t *testing.T, region *Region) {
		run := startBackupRun(region, false)
		run.injectFaultsAndStopTenants(startMoves)
		stopMoves := startMoves(run)
		run.waitForBackup()
		stopMoves()
		PowerOff(region.Machines...)
		run.requireVerifiedBackup()
		for _, machine := range region.Machines {
			machine.WipeDisk()
		}
		region.StartAll()

		request := &cellindexv1.InitializeRegionRequest{
			Addresses: region.listAddresses(), BackupUrl: run.store.getURL(), AcceptUnverifiedLocations: true,
		}
		region.pool = region.newPool(region.newEndpoint("operator")) // Its connections have gone silent.
		bootstrapService := cellindexv1.NewBootstrapServiceClient(region.Connect(region.Machines[0]))
		restored, err := bootstrapService.InitializeRegion(t.Context(), request)
		require.NoError(t, err)
		require.Empty(t, restored.UnacceptedLosses)
		run.requireLatestStates()
	})
}

func TestMoveThatWaitsForTheBackupReportsTheErrorOfTheStore(t *testing.T) {
	Run(t, Config{CellCount: 2}, func(t *testing.T, region *Region) {
		run := enableBackup(region)
		run.store.setUnmounted(true)
		moves := cellindexv1.NewMoveServiceClient(region.ConnectToControl())
		_, err := moves.MoveBucket(t.Context(), &cellindexv1.MoveBucketRequest{Account: bulkName, Bucket: bulkName})
		require.NoError(t, err)
		time.Sleep(backupDelay)
		listed, err := moves.ListMoves(t.Context(), &cellindexv1.ListMovesRequest{})
		require.NoError(t, err)
		require.Regexp(t, `^the backup of cell-\d+ has no copy of the span yet: .*mount`, listed.Moves[0].WaitReason)

		run.store.setUnmounted(false)
		run.waitForOperations()
	})
}

func TestLeaderMergesTheSegmentsOfAnEarlierVolume(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
		run := enableBackup(region)
		listSegments := func(pattern string) []string {
			paths, err := filepath.Glob(pattern)
			require.NoError(t, err)
			return paths
		}
		time.Sleep(backupDelay)
		parts := listSegments(filepath.Join(run.store.directory, "*", "cell-001", "segments", "*", "*"))
		require.Greater(t, len(parts), 1)
		run.store.setUnmounted(true) // The leader resumes with a new volume.
		time.Sleep(maxStoreOutage)
		run.store.setUnmounted(false)
		region.WaitUntil("one segment replaces the parts", func(*cellindexv1.RegionStatus) bool {
			remaining := listSegments(filepath.Join(filepath.Dir(parts[0]), "*"))
			// Only the name of a merged segment has a tenth field.
			return len(remaining) == 1 && strings.Count(filepath.Base(remaining[0]), "-") == 9
		})
		PowerOff(region.Machines...)
		run.requireVerifiedBackup()
	})
}

// backupRun is a region whose tenants write and import while its backup is enabled.
type backupRun struct {
	*injector
	store   *backupStore
	tenants []*tenant
}

func newBackupRun(region *Region) *backupRun {
	return &backupRun{injector: newInjector(region, nil), store: newBackupStore(region.t)}
}

func enableBackup(region *Region) *backupRun {
	r := newBackupRun(region)
	_, err := cellindexv1.NewBackupServiceClient(region.ConnectToControl()).UpdateRetention(region.t.Context(),
		&cellindexv1.UpdateRetentionRequest{
			BackupUrl: new(r.store.getURL()), RestoreWindow: durationpb.New(restoreWindow),
		})
	require.NoError(region.t, err)
	r.waitForBackup()
	return r
}

func startBackupRun(region *Region, restoresBuckets bool) *backupRun {
	region.enableChangeFeedsByDefault()
	r := enableBackup(region)
	for _, host := range ClientHosts {
		started := startTenant(region, r.store, host, restoresBuckets)
		r.tenants = append(r.tenants, started)
		for index := range bucketsPerTenant {
			r.buckets = append(r.buckets, account+"/"+started.formatBucketName(index))
		}
	}
	r.kinds = slices.Concat(r.kinds, r.store.listFaultKinds(), r.store.listFaultKinds())
	return r
}

// moveStarter keeps changing the cells of the tenants' buckets.
type moveStarter func(*backupRun) (stop func())

func (r *backupRun) moveRandomBucket() (stop func()) { return r.moveBucket(nil) }

func (r *backupRun) injectFaultsAndStopTenants(startMoves moveStarter) {
	for range 2 {
		stopMoves := startMoves(r)
		r.injectFaults(stepCount * 3 / 4)
		stopMoves()
	}
	r.waitForOperations()
	r.WaitUntilHealthy()
	for _, tenant := range r.tenants {
		tenant.stopAndWait()
	}
	require.False(r.t, r.t.Failed())
}

// waitForBackup waits until every cell's backup includes all earlier writes, and reports no problem.
func (r *backupRun) waitForBackup() {
	r.t.Helper()
	startTime := time.Now()
	isIncomplete := func(cell *cellindexv1.CellBackupStatus) bool {
		endTime := cell.RestorableUntil.AsTime()
		return cell.Problem != "" || cell.Damage != "" || cell.Diverged ||
			!endTime.After(startTime) || endTime.After(time.Now())
	}
	var status *cellindexv1.BackupStatus
	defer func() { r.logger.Info("backup status", "cells", status.GetCells()) }()
	r.WaitUntil("the backup is current", func(region *cellindexv1.RegionStatus) bool {
		service := cellindexv1.NewBackupServiceClient(r.Connect(r.FindMachine(region.Observer)))
		status, _ = service.GetBackupStatus(r.t.Context(), &cellindexv1.GetBackupStatusRequest{})
		return len(status.GetCells()) > 0 && status.RoutingMapProblem == "" &&
			!slices.ContainsFunc(status.Cells, isIncomplete)
	})
}

// monitorContinuity fails the test if a time inside the restore window ceases to be restorable, as after a gap.
func (r *backupRun) monitorContinuity() (stop func()) {
	var mutex sync.Mutex
	firstTimes := map[string]time.Time{}
	return r.repeatOnEveryNode(func(ctx context.Context, connection *grpc.ClientConn) {
		report, _ := peerpb.NewNodeServiceClient(connection).GetNodeReport(ctx, &peerpb.GetNodeReportRequest{})
		mutex.Lock()
		defer mutex.Unlock()
		for _, replica := range report.GetReplicas() {
			cell, status := routing.CellID(replica.CellId).String(), replica.Cell.GetBackup()
			if status.GetRestorableFrom() == nil || r.t.Failed() {
				continue
			}
			from, until := status.RestorableFrom.AsTime(), status.RestorableUntil.AsTime()
			firstTimes[cell] = cmp.Or(firstTimes[cell], from)
			if from.After(firstTimes[cell]) && until.Sub(from) < restoreWindow {
				r.t.Errorf("the backup of %s has a gap: it is restorable only from %v until %v", cell, from, until)
			}
		}
	})
}

func (r *backupRun) requireVerifiedBackup() {
	r.t.Helper()
	require.NoError(r.t, r.verifyBackup())
}

// verifyBackup makes the checks of "backup verify".
func (r *backupRun) verifyBackup() error {
	ctx, disk := r.t.Context(), vfs.NewMem()
	stored, err := backup.FindRegion(ctx, r.store.getURL(), "")
	require.NoError(r.t, err)
	defer stored.Close()
	engine := storage.NewEngine(storage.EngineConfig{FS: disk, CacheSize: cacheSizeBytes})
	defer engine.Close()
	verifier, err := backup.NewVerifier(ctx, backup.Reader{FS: disk, Engine: engine, Directory: "/verify"}, stored)
	require.NoError(r.t, err)
	cells, err := verifier.ListCells(ctx)
	require.NoError(r.t, err)
	for _, cell := range cells {
		if _, err := verifier.VerifyCell(ctx, cell); err != nil {
			return err
		}
	}
	return verifier.VerifyRegion(ctx)
}

// restoreLostCells keeps requesting the restore of each cell that does not serve.
func (r *backupRun) restoreLostCells() (stop func()) {
	return r.repeatOnEveryNode(func(ctx context.Context, connection *grpc.ClientConn) {
		status, _ := cellindexv1.NewStatusServiceClient(connection).GetStatus(ctx, &cellindexv1.GetStatusRequest{})
		for _, cell := range status.GetCells() {
			if !cell.Serving && status.Observer == status.Control.Leader {
				request := &cellindexv1.RestoreCellRequest{Cell: cell.Id, StoppedNodes: ListHosts(r.Machines...)}
				_, err := cellindexv1.NewBackupServiceClient(connection).RestoreCell(ctx, request)
				// No cell can show how a move has ended whose source and destination are both lost.
				if err != nil && strings.Contains(err.Error(), "from a copy that precedes") {
					request.AcceptUnverifiedLocations = true
					_, err = cellindexv1.NewBackupServiceClient(connection).RestoreCell(ctx, request)
				}
				r.logger.Info("requested the restore of a cell", "cell", cell.Id, "error", err)
			}
		}
	})
}

func (r *backupRun) requireLatestStates() {
	var stateCount, restoreCount, deliveryCount, importCount int
	for _, tenant := range r.tenants {
		tenant.requireLatestStates()
		restoreCount, importCount = restoreCount+tenant.restoreCount, importCount+len(tenant.buckets)
		for _, bucket := range tenant.buckets {
			stateCount, deliveryCount = stateCount+len(bucket.states), deliveryCount+len(bucket.deliveryTimes)
		}
	}
	r.t.Logf("checked %d states, %d imports, %d bucket restores and %d deliveries",
		stateCount, importCount, restoreCount, deliveryCount)
}
