package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// recoveryRunWindow outlasts a recovery and a move, and is a small part of a run.
	recoveryRunWindow    = time.Minute
	recoveryRunStepCount = 40
)

// A recovery loses writes and a lagging store refuses restores, so this run has one actor, which knows
// each state that the bucket has shown. A restore returns that state or changes nothing.
func TestBucketRestoresAreExactAcrossRecoveriesAndLaggingMoves(t *testing.T) {
	runRecoveries(t, false)
}

func runRecoveries(t *testing.T, changesPartitions bool) {
	runSeeds(t, []Config{separateCells, {CellCount: 2, NodeCount: 9}}, func(t *testing.T, region *Region) {
		run := &recoveryRun{restoreProbe: startRestoreProbe(region, recoveryRunWindow)}
		run.changesPartitions = changesPartitions
		run.acceptsFreedLocations = true // No garbage is fetched while a survivor falls behind.
		run.bucket = &bucketHistory{name: bulkName, deliveryTimes: map[string]time.Time{}}
		run.putRandomKey()
		for range recoveryRunStepCount {
			run.runStep()
		}
		run.endLag()
		run.waitForOperations()
		run.waitForBackup()
		run.putRandomKey()
		target := run.bucket.getLatestState()
		run.putRandomKey()
		require.True(t, run.restoreState(target))
		run.waitForBackup()
		t.Logf("checked %d restores, %d refusals, %d recoveries and %d deliveries",
			run.restoreCount, run.refusalCount, run.recoveryCount, len(run.bucket.deliveryTimes))
	})
}

// recoveryRun is the only client of the bulk bucket, and the only operator.
type recoveryRun struct {
	restoreProbe
	bucket            *bucketHistory
	changesPartitions bool
	// acceptUploads is nil unless the backup of a cell lags.
	acceptUploads func()
	// lastFaultTime is when a lag or a recovery last ended.
	lastFaultTime time.Time

	writeCount, restoreCount, refusalCount, recoveryCount int
}

func (r *recoveryRun) runStep() {
	switch choice := r.Random.IntN(20); {
	case choice < 5:
		r.putRandomKey()
	case choice < 11:
		r.restoreRandomState()
	case choice < 14 || (choice == 17 && r.changesPartitions):
		r.startMoveIfIdle()
	case choice < 18 && r.acceptUploads != nil:
		r.endLag()
	case choice < 18:
		r.logger.Info("FAULT starts: lagging store")
		r.acceptUploads = r.applyToVoters(r.chooseCell(), (*Machine).RefuseUploads)
	default:
		r.recoverRandomCell()
	}
	r.sleepUpTo(10 * time.Second)
	r.collectGarbage()
}

func (r *recoveryRun) chooseCell() routing.CellID { return routing.CellID(1 + r.Random.IntN(2)) }

func (r *recoveryRun) endLag() {
	if r.acceptUploads != nil {
		r.logger.Info("FAULT ends: lagging store")
		r.acceptUploads()
		r.acceptUploads, r.lastFaultTime = nil, time.Now()
	}
}

// callUntilAnswered waits for a disputed span, which needs the store.
func (r *recoveryRun) callUntilAnswered(call func(context.Context) error) {
	ctx, cancel := context.WithTimeout(r.t.Context(), RecoveryTimeout)
	defer cancel()
	require.NoError(r.t, retryCall(ctx, func() error {
		err := call(ctx)
		if err != nil {
			r.endLag()
		}
		return err
	}))
}

// recordState also fails if the bucket references a delivered location.
func (r *recoveryRun) recordState() bucketState {
	state := bucketState{}
	for index := range mutatedKeyCount {
		r.callUntilAnswered(func(ctx context.Context) error {
			request := &cellindexv1.GetObjectRequest{Account: bulkName, Bucket: bulkName, Key: formatKey(index)}
			response, err := r.writer.client.GetObject(ctx, request)
			if err == nil {
				state.versions = append(state.versions, &cellindexv1.ObjectVersion{
					Key: request.Key, Etag: response.Object.Etag, Location: response.Object.Location,
				})
				require.NotContains(r.t, r.bucket.deliveryTimes, string(response.Object.Location))
			} else if cellindexv1.AsError(err).Reason == cellindexv1.Error_NO_SUCH_KEY {
				return nil
			}
			return err
		})
	}
	r.callUntilAnswered(func(ctx context.Context) error {
		usage, err := r.writer.client.GetBucketUsage(ctx,
			&cellindexv1.GetBucketUsageRequest{Account: bulkName, Bucket: bulkName})
		if err == nil {
			require.EqualValues(r.t, len(state.versions), usage.ObjectCount)
		}
		return err
	})
	state.time = time.Now()
	time.Sleep(time.Millisecond)
	r.bucket.states = append(r.bucket.states, state)
	return state
}

func (r *recoveryRun) putRandomKey() {
	r.writeCount++
	id := fmt.Sprint("write-", r.writeCount)
	request := &cellindexv1.PutObjectRequest{
		Account: bulkName, Bucket: bulkName, RequestId: id,
		Key: formatKey(r.Random.IntN(mutatedKeyCount)), Etag: id, Location: []byte(id),
	}
	r.callUntilAnswered(func(ctx context.Context) error {
		_, err := r.writer.client.PutObject(ctx, request)
		return err
	})
	r.recordState()
}

// collectGarbage fails if a state in the restore window references a delivered location.
func (r *recoveryRun) collectGarbage() {
	r.recordState()
	for _, record := range fetchGarbage(r.t.Context(), r.writer.client, bulkName, bulkName) {
		r.bucket.deliveryTimes[string(record.Location)] = time.Now()
		for _, state := range r.bucket.listStatesSince(time.Now().Add(-recoveryRunWindow)) {
			for _, version := range state.versions {
				require.NotEqual(r.t, string(record.Location), string(version.Location), "the state at %v", state.time)
			}
		}
		_, _ = r.writer.client.AcknowledgeGarbage(r.t.Context(),
			&cellindexv1.AcknowledgeGarbageRequest{RecordIds: [][]byte{record.RecordId}})
	}
}

func (r *recoveryRun) restoreRandomState() {
	target := chooseRandomElement(r.Random, r.bucket.listStatesSince(time.Now().Add(-recoveryRunWindow*3/4)))
	if !r.restoreState(target) {
		isJustified := r.acceptUploads != nil || target.time.Before(r.lastFaultTime.Add(3*backupDelay))
		require.True(r.t, isJustified, "the restore to %v is refused long after the last fault", target.time)
	}
}

// restoreState returns false after a refusal.
func (r *recoveryRun) restoreState(target bucketState) (isRestored bool) {
	expected := r.recordState()
	err := r.restoreBucket(target.time)
	r.logger.Info("requested a restore", "target_time", target.time, "error", err)
	if err == nil {
		expected, r.restoreCount = target, r.restoreCount+1
	} else {
		require.Regexp(r.t, "not restorable|can reference freed locations", err.Error())
		r.refusalCount++
	}
	require.NoError(r.t, compareVersions(expected.versions, r.recordState().versions), "restore to %v", target.time)
	return err == nil
}

// recoverRandomCell keeps one follower, which has missed some steps. The other voters lose their
// disks, or run on behind a partition and extend the backup.
func (r *recoveryRun) recoverRandomCell() {
	r.WaitUntilHealthy()
	id := r.chooseCell()
	voters := r.WaitForVoters(id)
	if other := r.WaitForVoters(3 - id); slices.Contains(other, voters[0]) && slices.Contains(other, voters[1]) {
		return // Both cells would lose their majority.
	}
	r.logger.Info("FAULT starts: recovery", "cell", id)
	r.setRepairDelay(time.Hour)
	voters[2].Kill()
	for r.Random.IntN(4) > 0 {
		chooseRandomElement(r.Random, []func(){r.putRandomKey, r.restoreRandomState, r.startMoveIfIdle})()
		r.sleepUpTo(2 * time.Second)
	}
	heal := r.StartAll
	if r.Random.IntN(2) == 0 {
		heal = r.isolateMachines(voters[:2]...)
	} else {
		voters[0].WipeDisk()
		voters[1].WipeDisk()
	}
	voters[2].Start()
	r.recoverCell(id)
	r.shortenRepairDelay()
	r.reconnect()
	r.recoveryCount++
	for range 1 + r.Random.IntN(3) {
		r.putRandomKey()
		r.sleepUpTo(5 * time.Second)
	}
	heal()
	r.WaitUntilHealthy()
	r.lastFaultTime = time.Now()
}

// startMoveIfIdle ignores the refusal while the previous move waits for the store.
func (r *recoveryRun) startMoveIfIdle() {
	if r.changesPartitions {
		key := formatKey(1 + r.Random.IntN(mutatedKeyCount-1))
		repartitionBucket(r.t.Context(), r.ConnectToControl(), bulkName, bulkName, key, r.Random)
		return
	}
	_, err := cellindexv1.NewMoveServiceClient(r.ConnectToControl()).MoveBucket(r.t.Context(),
		&cellindexv1.MoveBucketRequest{Account: bulkName, Bucket: bulkName})
	r.logger.Info("requested a move", "error", err)
}
