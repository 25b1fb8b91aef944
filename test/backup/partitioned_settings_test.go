package backup_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

func (f fixture) startNodes(names []string) {
	for _, name := range names {
		require.NoError(f.t, f.FindNode(name).Start())
	}
}

// enableOnNodes runs only voters, and enables the backup in their cell.
func (f fixture) enableOnNodes(voters []string, url string) {
	devcluster.KillAll(f.Nodes...)
	f.startNodes(voters)
	f.waitUntil(func() bool {
		return strings.Contains(f.RunCLI("backup", "enable", url, "--wait-timeout", "0s").Stderr, "did not answer")
	})
}

// replaceInPartition enables a backup in one cell, and then another in the other cell. Only the data nodes run then.
func replaceInPartition(t *testing.T) (f fixture, bucket string, replaced backupStore) {
	replaced, current, f := newDirectoryStore(t), newDirectoryStore(t), startSeparateCells(t)
	firstVoters, secondVoters := f.WaitForCell(lostCell).Voters, f.WaitForCell(otherCell).Voters
	bucket = f.createBucketIn(lostCell, "photos")
	f.putObject(bucket, "key", "freed")
	f.enableOnNodes(firstVoters, replaced.url)
	f.enableOnNodes(secondVoters, current.url)
	f.startNodes(firstVoters)
	f.waitUntil(func() bool {
		return f.RunCLI("backup", "enable", current.url, "--restore-window", "1s", "--confirm").ExitCode == 0
	})
	f.putObject(bucket, "key", "current")
	return f, bucket, replaced
}

func (f fixture) startControlNodes() {
	f.startNodes([]string{"control-1", "control-2", "control-3"})
}

func TestBackupThatAnotherPartitionReplacesIsRetiredBeforeItsGarbageIsReleased(t *testing.T) {
	t.Parallel()
	f, bucket, replaced := replaceInPartition(t)
	f.startControlNodes()
	f.waitForDelivery(bucket, "freed")

	stored, err := backup.OpenRegion(replaced.url, f.fetchBackupStatus().RegionId)
	require.NoError(t, err)
	defer stored.Close()
	_, err = stored.FindFirstRestorableRevision(t.Context())
	require.ErrorContains(t, err, "has retired its backup")
	// A minority has enabled the current backup, so it is provisional until the control cell has heard every node.
	f.waitUntil(func() bool { return !strings.Contains(f.RunCLI("backup", "verify").Stderr, "is provisional") })
	f.RequireCLI("backup", "verify")
}

func TestGarbageOfAReplacedBackupIsWithheldUntilItsLostStoreIsAbandoned(t *testing.T) {
	t.Parallel()
	f, bucket, replaced := replaceInPartition(t)
	replaced.stop()
	f.startControlNodes()
	f.waitUntil(func() bool { return strings.Contains(f.fetchBackupStatus().RoutingMapProblem, "--abandon-store") })
	f.waitForBackup()
	require.Empty(t, f.fetchGarbage())
	f.RequireCLI("garbage", "resume", "--abandon-store")
	f.waitForDelivery(bucket, "freed")
}
