package backup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

func TestEachRestoreOfOneBackupAcceptsOnlyItsOwnDeadlines(t *testing.T) {
	t.Parallel()
	f, bucket := startOneCell(t)
	store := newDirectoryStore(t)
	f.RequireCLI("backup", "enable", store.url)
	f.waitForBackup()
	putWithDeadline := func(f fixture, deadline client.Deadline) error {
		_, err := f.client.PutObject(t.Context(), &cellindexv1.PutObjectRequest{
			Account: account, Bucket: bucket, Key: "key", Etag: "etag",
			RequestId: client.NewRequestID(), CommitDeadline: deadline.Time, HistoryId: deadline.HistoryID,
		})
		return err
	}
	var earlierIDs []uint64
	requireNewHistory := func(f fixture) {
		deadline, err := f.client.NewDeadline(t.Context(), account, bucket, time.Minute)
		require.NoError(t, err)
		for _, earlierID := range earlierIDs {
			err := putWithDeadline(f, client.Deadline{Time: deadline.Time, HistoryID: earlierID})
			require.ErrorIs(t, err, cellindexv1.Error_OUTCOME_UNKNOWN)
		}
		require.NoError(t, putWithDeadline(f, deadline))
		earlierIDs = append(earlierIDs, deadline.HistoryID)
	}

	requireNewHistory(f)
	for range 2 {
		config := devcluster.Config{Layout: devcluster.Layout{CellCount: 1}, BackupURL: store.url}
		restored := newFixture(t, devtest.Start(t, config))
		requireNewHistory(restored)
		devcluster.KillAll(restored.Nodes...)
	}
	f.destroyDisks("node-1", "node-2", "node-3")
	f.restoreCell(lostCell)
	requireNewHistory(f)
}
