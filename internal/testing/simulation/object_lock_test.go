package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/verify/locks"
)

const day, year = 24 * time.Hour, 365 * 24 * time.Hour

func startLockLoad(region *Region) *locks.Load {
	load, err := locks.Start(region.t.Context(), region.NewClient(ClientHosts[0]), region.config.Seed)
	require.NoError(region.t, err)
	region.t.Cleanup(load.Stop)
	return load
}

func requireIntactLocks(region *Region, load *locks.Load) {
	ctx, cancel := context.WithTimeout(region.t.Context(), RecoveryTimeout)
	defer cancel()
	violations, lockCount, err := load.Finish(ctx)
	require.NoError(region.t, err)
	region.requireNoViolation(violations)
	require.Positive(region.t, lockCount)
}

func chooseLockKey(random *rand.Rand) string { return fmt.Sprint("key-", 1+random.IntN(3)) }

func TestLocksHoldUnderRandomFaultsWithOneClockAYearOff(t *testing.T) {
	runSeeds(t, regionShapes, func(t *testing.T, region *Region) {
		load := startLockLoad(region)
		i := newInjector(region, []string{locks.Account + "/" + locks.Bucket})
		i.omitFaultKinds("clock jump", "write burst")
		stopMoves := i.moveBucket(nil)
		stopSplits := i.repartitionBuckets(map[string]keyChooser{i.buckets[0]: chooseLockKey})
		for _, offset := range []time.Duration{year, -year} {
			status, err := region.fetchStatus() // A fault may have removed any cell.
			require.NoError(t, err)
			firstCell, err := routing.ParseCellID(status.Cells[0].Id)
			require.NoError(t, err)
			restoreClock := region.WaitForVoters(firstCell)[0].StepClock(offset)
			i.injectFaults(stepCount / 4)
			restoreClock()
			region.WaitUntilHealthy()
		}
		stopMoves()
		stopSplits()
		i.waitForOperations()
		requireIntactLocks(region, load)
	})
}

// lockedBucket has a default retention of one day in compliance mode.
type lockedBucket struct {
	t *testing.T
	*client.Client
}

func newLockedBucket(region *Region) lockedBucket {
	b, ctx := lockedBucket{region.t, region.NewClient(ClientHosts[1])}, region.t.Context()
	_, err := b.CreateBucket(ctx,
		&cellindexv1.CreateBucketRequest{Account: account, Bucket: bucket, ObjectLockEnabled: true})
	require.NoError(b.t, err)
	_, err = b.PutObjectLockConfiguration(ctx, &cellindexv1.PutObjectLockConfigurationRequest{
		Account: account, Bucket: bucket, Enabled: true,
		DefaultRetention: &cellindexv1.DefaultRetention{Mode: cellindexv1.ObjectRetention_COMPLIANCE, Days: 1},
	})
	require.NoError(b.t, err)
	return b
}

// putVersion uses the default retention if duration is 0.
func (b lockedBucket) putVersion(duration time.Duration) *cellindexv1.Object {
	request := &cellindexv1.PutObjectRequest{Account: account, Bucket: bucket, Key: key}
	if duration != 0 {
		request.Retention = &cellindexv1.ObjectRetention{
			Mode: cellindexv1.ObjectRetention_COMPLIANCE, RetainUntilMs: time.Now().Add(duration).UnixMilli(),
		}
	}
	_, err := b.PutObject(b.t.Context(), request)
	require.NoError(b.t, err)
	response, err := b.GetObject(b.t.Context(),
		&cellindexv1.GetObjectRequest{Account: account, Bucket: bucket, Key: key})
	require.NoError(b.t, err)
	return response.Object
}

func (b lockedBucket) deleteVersion(target *cellindexv1.Object) error {
	_, err := b.DeleteObject(b.t.Context(),
		&cellindexv1.DeleteObjectRequest{Account: account, Bucket: bucket, Key: key, VersionId: target.VersionId})
	return err
}

func measureRemainingRetention(object *cellindexv1.Object) time.Duration {
	return time.Until(time.UnixMilli(object.Retention.RetainUntilMs))
}

func TestOneWrongClockNeitherEndsNorShortensARetention(t *testing.T) {
	const readingExpiry = 2 * time.Second
	Run(t, Config{}, func(t *testing.T, region *Region) {
		b, voters := newLockedBucket(region), region.WaitForVoters(faultedCell)
		retained := b.putVersion(0)
		for _, offset := range []time.Duration{year, -year} {
			for _, wrong := range voters[:2] {
				restoreClock := wrong.StepClock(offset)
				expiring := b.putVersion(time.Second)
				time.Sleep(readingExpiry)
				require.ErrorIs(t, b.deleteVersion(retained), cellindexv1.Error_OBJECT_LOCKED)
				require.NoError(t, b.deleteVersion(expiring))
				require.InDelta(t, day, measureRemainingRetention(b.putVersion(0)), float64(time.Second))

				voters[2].Kill() // Only the clocks of other nodes can now decide between the other two.
				time.Sleep(readingExpiry)
				require.ErrorIs(t, b.deleteVersion(retained), cellindexv1.Error_OBJECT_LOCKED)
				require.InDelta(t, day, measureRemainingRetention(b.putVersion(0)), float64(time.Second))
				voters[2].Start()
				region.WaitUntilHealthy()
				restoreClock()
				time.Sleep(5 * readingExpiry) // The leader dials the restarted node after a backoff.
			}
		}
		voters[1].StepClock(2 * day)
		voters[2].StepClock(2 * day)
		time.Sleep(readingExpiry)
		require.NoError(t, b.deleteVersion(retained))
	})
}

func TestLeaderWhoseClockIsBehindDatesWritesCorrectly(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		b := newLockedBucket(region)
		for _, wrong := range region.WaitForVoters(faultedCell) {
			restoreClock := wrong.StepClock(-year)
			for _, delay := range []time.Duration{0, 3 * time.Second} {
				time.Sleep(delay)
				require.WithinDuration(t, time.Now(), time.UnixMilli(b.putVersion(0).LastModifiedMs), time.Second)
			}
			restoreClock()
			time.Sleep(3 * time.Second)
		}
	})
}

func TestRetentionEndsOnTimeAfterAnEarlierReadingOfTheClocks(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		b := newLockedBucket(region)
		deleteInBatch := func(target *cellindexv1.Object) error {
			response, err := b.DeleteObjects(t.Context(), &cellindexv1.DeleteObjectsRequest{
				Account: account, Bucket: bucket,
				Objects: []*cellindexv1.ObjectIdentifier{{Key: key, VersionId: target.VersionId}},
			})
			require.NoError(t, err)
			if failure := response.Results[0].Error; failure != nil {
				return failure
			}
			return nil
		}
		for _, deleteVersion := range []func(*cellindexv1.Object) error{b.deleteVersion, deleteInBatch} {
			expiring := b.putVersion(3 * time.Second)
			time.Sleep(measureRemainingRetention(expiring) - 200*time.Millisecond)
			require.ErrorIs(t, deleteVersion(expiring), cellindexv1.Error_OBJECT_LOCKED)
			time.Sleep(measureRemainingRetention(expiring) + 2*time.Millisecond)
			require.NoError(t, deleteVersion(expiring))
		}
	})
}

func restoreBucketTo(
	region *Region, request *cellindexv1.RestoreBucketRequest,
) (*cellindexv1.BucketRestorePlan, error) {
	ctx, backups := region.t.Context(), cellindexv1.NewBackupServiceClient(region.Connect(region.ControlMachines()[0]))
	allocated, err := backups.AllocateRestoreID(ctx,
		&cellindexv1.AllocateRestoreIDRequest{Account: request.Account, Bucket: request.Bucket})
	if err != nil {
		return nil, err
	}
	request.RestoreId = allocated.RestoreId
	return backups.RestoreBucket(ctx, request)
}

func TestBucketRestoreCountsTheLockedVersionsThatItKeeps(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		enableBackup(region)
		b := newLockedBucket(region)
		time.Sleep(time.Second)
		request := &cellindexv1.RestoreBucketRequest{Account: account, Bucket: bucket, Time: timestamppb.Now()}
		time.Sleep(time.Second)
		retained := b.putVersion(0)
		b.putVersion(time.Second)
		time.Sleep(2 * time.Second)
		for _, request.DryRun = range []bool{true, false} {
			plan, err := restoreBucketTo(region, request)
			require.NoError(t, err)
			require.Equal(t, []int64{1, 1}, []int64{plan.RemovedVersionCount, plan.LockedVersionCount})
		}
		require.ErrorIs(t, b.deleteVersion(retained), cellindexv1.Error_OBJECT_LOCKED)
	})
}

// prepareLockRestore returns a restore that undoes 2 s of the lock load. Its time is that of a clock with clockOffset.
func prepareLockRestore(clockOffset time.Duration) *cellindexv1.RestoreBucketRequest {
	time.Sleep(time.Second)
	target := timestamppb.New(time.Now().Add(clockOffset))
	time.Sleep(2 * time.Second)
	return &cellindexv1.RestoreBucketRequest{Account: locks.Account, Bucket: locks.Bucket, Time: target}
}

func requireRestoreKeepsLocks(region *Region, request *cellindexv1.RestoreBucketRequest) {
	plan, err := restoreBucketTo(region, request)
	require.NoError(region.t, err)
	require.Positive(region.t, plan.LockedVersionCount)
}

// raceRestoreWithFailover returns an error if the failover has interrupted the restore.
func raceRestoreWithFailover(region *Region, run *backupRun, request *cellindexv1.RestoreBucketRequest) (err error) {
	var restore sync.WaitGroup
	restore.Go(func() { _, err = restoreBucketTo(region, request) })
	run.sleepUpTo(500 * time.Millisecond)
	leader := region.WaitForVoters(faultedCell)[0]
	leader.Kill()
	restore.Wait()
	leader.Start()
	region.WaitUntilHealthy()
	return err
}

// A leader whose clock is a year behind refuses every restore, because its time precedes the restore window.
func TestLocksSurviveRestoresByALeaderWhoseClockIsAYearAhead(t *testing.T) {
	Run(t, Config{Seed: *firstSeed}, func(t *testing.T, region *Region) {
		run := enableBackup(region)
		load := startLockLoad(region)
		load.ExpectRestores()
		restoreClock := region.WaitForVoters(faultedCell)[0].StepClock(year)
		requireRestoreKeepsLocks(region, prepareLockRestore(year))
		// The clock of the next leader does not show that time, so it can refuse to continue.
		t.Log("result of the restore:", raceRestoreWithFailover(region, run, prepareLockRestore(year)))
		restoreClock()
		requireIntactLocks(region, load)
	})
}

func TestLocksSurviveRacingRestoresFailoversAndTheLossOfEveryReplica(t *testing.T) {
	Run(t, Config{CellCount: 2}, func(t *testing.T, region *Region) {
		run := enableBackup(region)
		load := startLockLoad(region)
		load.ExpectRestores()
		for round := range 4 {
			if round == 2 {
				_, err := cellindexv1.NewAdminServiceClient(region.ConnectToControl()).StartOperation(t.Context(),
					&cellindexv1.StartOperationRequest{
						Id: "split", Kind: cellindexv1.Operation_SPLIT_BUCKET,
						Account: locks.Account, Bucket: locks.Bucket, Boundary: "key-2",
					})
				require.NoError(t, err)
				run.waitForOperations()
			}
			request := prepareLockRestore(0)
			t.Log("result of the restore:", raceRestoreWithFailover(region, run, request))
			requireRestoreKeepsLocks(region, request)
		}
		load.Stop()
		run.waitForBackup()
		for _, machine := range region.DataMachines() {
			machine.WipeDisk()
		}
		run.recoverControl()
		region.StartAll()
		stopRestores := run.restoreLostCells()
		region.WaitUntilHealthy()
		stopRestores()
		requireIntactLocks(region, load)
	})
}

func TestObjectLockIsRefusedUntilTheCellIsUpgraded(t *testing.T) {
	Run(t, Config{StartsAtProtocolV4: true}, func(t *testing.T, region *Region) {
		connected := region.NewClient(ClientHosts[0])
		createBucket := func() error {
			_, err := connected.CreateBucket(t.Context(),
				&cellindexv1.CreateBucketRequest{Account: account, Bucket: bucket, ObjectLockEnabled: true})
			return err
		}
		require.ErrorIs(t, createBucket(), cellindexv1.Error_NOT_IMPLEMENTED)
		region.FinishUpgrade()
		region.WaitUntil("the cell accepts Object Lock", func(*cellindexv1.RegionStatus) bool {
			return createBucket() == nil
		})
	})
}
