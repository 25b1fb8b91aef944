package backup_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/vokara/cellindex/internal/testing/knownissue"
)

func TestKnownIssueCopyOfWholeDisksContinuesTheBackupOfAStoppedOriginal(t *testing.T) {
	t.Parallel()
	f, bucket := startOneCell(t)
	f.RequireCLI("backup", "enable", newDirectoryStore(t).url)
	f.restartAfter(func(directory string) error { return errors.Join(createClone(directory), switchDisks(directory)) })
	f.putObject(bucket, "clone", "clone")
	f.waitForBackup()
	f.destroyDisks("node-1", "node-2", "node-3")
	f.restoreCell(lostCell)
	knownissue.ExpectFailure(t, "identical-disk-copy", slices.Contains(f.listKeys(bucket), "clone"))
}
