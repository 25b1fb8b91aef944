package backup_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

// docs/reference/guarantees.md assumes that only one copy of a region can write to its backup store, because
// this copy cannot be told from a restart of the original.
func TestCopyOfWholeDisksContinuesTheBackupOfAStoppedOriginal(t *testing.T) {
	t.Parallel()
	f, bucket := startOneCell(t)
	f.RequireCLI("backup", "enable", newDirectoryStore(t).url)
	f.restartAfter(func(directory string) error { return errors.Join(createClone(directory), switchDisks(directory)) })
	f.putObject(bucket, "clone", "clone")
	f.waitForBackup()
	f.destroyDisks("node-1", "node-2", "node-3")
	f.restoreCell(lostCell)
	require.Contains(t, f.listKeys(bucket), "clone")
}
