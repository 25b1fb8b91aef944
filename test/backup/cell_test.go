package backup_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

const lostCell, otherCell routing.CellID = 1, 2

// writeHistory is the outcome of writing new keys to a bucket.
type writeHistory struct {
	acknowledgementTimes map[string]time.Time
	failures             []error
}

func (f fixture) startWriter(bucket string) (stop func() writeHistory) {
	history := writeHistory{acknowledgementTimes: map[string]time.Time{}}
	ctx, cancel := context.WithCancel(f.t.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for i := 0; concurrent.Sleep(ctx, 2*time.Millisecond); i++ {
			key := fmt.Sprint("written-", i)
			if _, err := f.client.PutObject(ctx, newPut(bucket, key, key)); err == nil {
				history.acknowledgementTimes[key] = time.Now()
			} else if ctx.Err() == nil {
				history.failures = append(history.failures, err)
			}
		}
	})
	return func() writeHistory {
		cancel()
		writer.Wait()
		return history
	}
}

// requireWrites checks every write that was not acknowledged between lossStart and lossEnd.
func (f fixture) requireWrites(bucket string, history writeHistory, lossStart, lossEnd time.Time) {
	keys, earlierCount := f.listKeys(bucket), 0
	for key, acknowledgementTime := range history.acknowledgementTimes {
		if !acknowledgementTime.After(lossStart) {
			earlierCount++
		} else if acknowledgementTime.Before(lossEnd) {
			continue
		}
		_, found := slices.BinarySearch(keys, key)
		require.True(f.t, found, "%s/%s was acknowledged at %v", bucket, key, acknowledgementTime)
	}
	require.NotZero(f.t, earlierCount)
}

func (f fixture) restoreCell(id routing.CellID) *cellindexv1.CellRecoveryPlan {
	var plan cellindexv1.CellRecoveryPlan
	output := f.RequireCLI("cell", "restore", id.String(), "--confirm", "--output", "json")
	require.NoError(f.t, protojson.Unmarshal([]byte(output), &plan))
	return &plan
}

func TestDestroyedCellIsRestoredUnderLoadAndFaultsDuringAMove(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		newStore            func(testing.TB) backupStore
		source, destination routing.CellID
	}{
		"source of the move, directory": {newDirectoryStore, lostCell, otherCell},
		"destination of the move, S3":   {newS3Store, otherCell, lostCell},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store, f := scenario.newStore(t), startSeparateCells(t)
			lost, other := f.createBucketIn(lostCell, "lost"), f.createBucketIn(otherCell, "other")
			moving, movedIn := f.createBucketIn(scenario.source, "moving"), f.createBucketIn(otherCell, "moved")
			f.fillBucket(moving, 20_000, 1000)
			f.fillBucket(movedIn, 20_000, 100)
			stopLost, stopOther, stopMoving := f.startWriter(lost), f.startWriter(other), f.startWriter(moving)
			f.RequireCLI("backup", "enable", store.url)
			f.requireFailure(3, "cell-001 is serving", "cell", "restore", "cell-001", "--confirm")
			firstRestorable := f.fetchBackupStatus().Cells[0].RestorableFrom.AsTime()

			// The next leader must ship what this one could not.
			store.stop()
			f.destroyDisks(f.WaitForCell(lostCell).Leader)
			f.WaitUntil(devcluster.IsFullyReplicated)
			store.restart()
			f.RequireCLI("bucket", "move", account+"/"+movedIn, "--to", lostCell.String())
			f.startMove(moving, scenario.destination, "--rate-limit", "256KiB")
			f.waitForBackup()
			require.Equal(t, firstRestorable, f.fetchBackupStatus().Cells[0].RestorableFrom.AsTime())
			require.Len(t, f.listRunningMoves(), 1)

			f.destroyDisks(f.WaitForCell(lostCell).Voters...)
			reportedTime := f.fetchBackupStatus().Cells[0].RestorableUntil.AsTime()
			printed := f.requireFailure(3, "requires --confirm", "cell", "restore", "cell-001").Stdout
			require.Contains(t, printed, "Any write after "+reportedTime.Format(time.RFC3339Nano))
			require.Contains(t, printed, lost)
			restoreTime := time.Now()
			require.Equal(t, reportedTime, f.restoreCell(lostCell).BackupTime.AsTime())
			f.WaitUntil(devcluster.IsFullyReplicated)
			f.putObject(moving, "after", "after")
			f.waitForBackup()

			f.requireWrites(lost, stopLost(), reportedTime, restoreTime)
			otherHistory, movingHistory := stopOther(), stopMoving()
			require.Empty(t, otherHistory.failures)
			f.requireWrites(other, otherHistory, restoreTime, restoreTime)
			if scenario.source == otherCell {
				require.Empty(t, movingHistory.failures)
				reportedTime = restoreTime
			}
			f.requireWrites(moving, movingHistory, reportedTime, restoreTime)
			require.Greater(t, len(f.listKeys(moving)), 20_000)
			require.Len(t, f.listKeys(movedIn), 20_000)
			f.requireOneOwnerOfEachSpan()
			f.RequireCLI("cell", "scrub", "cell-001")
			f.RequireCLI("backup", "verify")
		})
	}
}

// requireOneOwnerOfEachSpan waits for the end of all disputes.
func (f fixture) requireOneOwnerOfEachSpan() {
	var result devtest.Result
	f.waitUntil(func() bool {
		result = f.RunCLI("cell", "repair-spans", "--dry-run", "--output", "json")
		return result.ExitCode == 0
	})
	var repairs cellindexv1.SpanRepairPlan
	require.NoError(f.t, protojson.Unmarshal([]byte(result.Stdout), &repairs))
	require.Empty(f.t, repairs.Spans)
}

func TestSourceKeepsAMovedBucketUntilTheDestinationHasBackedItUp(t *testing.T) {
	t.Parallel()
	store, f := newDirectoryStore(t), startSeparateCells(t)
	bucket := f.createBucketIn(otherCell, "moved")
	f.putObject(bucket, "old", "old")
	f.RequireCLI("backup", "enable", store.url)
	store.stop()
	f.startMove(bucket, lostCell)
	f.waitUntil(func() bool {
		return strings.Contains(f.RequireCLI("bucket", "locate", account+"/"+bucket), "cell-001")
	})
	require.Equal(t, []string{"old"}, f.listKeys(bucket))
	f.putObject(bucket, "lost", "lost")
	// The source reports the wait only after several of the destination's timeouts.
	f.waitUntil(func() bool {
		moves := f.listRunningMoves()
		require.Len(t, moves, 1, "the move has finished without a backup")
		return strings.Contains(moves[0].WaitReason, "has no copy of the span yet")
	})

	f.destroyDisks(f.WaitForCell(lostCell).Voters...)
	store.restart()
	require.Contains(t, f.requireFailure(3, "requires --confirm", "cell", "restore", lostCell.String()).Stdout, bucket)
	require.EqualValues(t, 1, f.restoreCell(lostCell).AffectedBuckets.BucketCount)
	f.requireOneOwnerOfEachSpan()
	require.Equal(t, []string{"old"}, f.listKeys(bucket))
}

func TestGapIsReportedAndClosedByASnapshot(t *testing.T) {
	t.Parallel()
	store := newDirectoryStore(t)
	f := newFixture(t, devtest.Start(t, devcluster.Config{Layout: devcluster.Layout{CellCount: 1}}))
	bucket := f.createBucketIn(lostCell, "large")
	f.RequireCLI("backup", "enable", store.url)
	store.stop()
	f.waitUntil(func() bool { return f.fetchBackupStatus().Cells[0].Problem != "" })
	timeInGap := formatNow()
	// This is more than the log retains for a backup.
	const objectCount = 130_000
	f.fillBucket(bucket, objectCount, 1000)
	restartTime := time.Now()
	store.restart()

	f.waitForBackup()
	status := f.fetchBackupStatus().Cells[0]
	require.Empty(t, status.Problem)
	knownissue.ExpectFailure(t, "backup-gap", status.RestorableFrom.AsTime().After(restartTime))
	f.requireFailure(3, "lacks the log after",
		"bucket", "restore", account+"/"+bucket, "--time", timeInGap, "--confirm")
	f.destroyDisks("node-1", "node-2", "node-3")
	f.restoreCell(lostCell)
	require.Len(t, f.listKeys(bucket), objectCount)
}
