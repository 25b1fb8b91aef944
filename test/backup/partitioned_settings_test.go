package backup_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/knownissue"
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

func TestKnownIssueBackupThatAnotherPartitionReplacesIsNotRetired(t *testing.T) {
	t.Parallel()
	replaced, current, f := newDirectoryStore(t), newDirectoryStore(t), startSeparateCells(t)
	firstVoters, secondVoters := f.WaitForCell(lostCell).Voters, f.WaitForCell(otherCell).Voters
	regionID := f.fetchBackupStatus().RegionId
	f.enableOnNodes(firstVoters, replaced.url)
	f.enableOnNodes(secondVoters, current.url)
	f.startNodes(firstVoters)
	f.waitUntil(func() bool { return f.RunCLI("garbage", "resume").ExitCode == 0 })
	require.Equal(t, current.url, f.fetchBackupStatus().Settings.BackupUrl)

	stored, err := backup.OpenRegion(replaced.url, regionID)
	require.NoError(t, err)
	defer stored.Close()
	_, err = stored.FindFirstRestorableRevision(t.Context())
	knownissue.ExpectFailure(t, "backup-replaced-in-partition", err == nil)
}
