package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The destination serves the span, so nothing that it releases concerns the recovered source.
func TestOldSurvivorThatMissedAMoveRelinquishesItsSpan(t *testing.T) {
	t.Parallel()
	f := startSeparateCells(t)
	f.RequireCLI("backup", "enable", newDirectoryStore(t).url, "--restore-window", "8s")
	bucket := f.createBucketIn(lostCell, "moved")
	f.putObject(bucket, "key", "freed")
	f.waitForBackup()
	survivor, lostVoters := f.killFollower()
	f.RequireCLI("object", "delete", account+"/"+bucket+"/key")
	f.RequireCLI("bucket", "move", account+"/"+bucket)
	command := f.loseMajority(survivor, lostVoters)
	require.Contains(t, f.RequireCLI(command...), "relinquished")
	f.WaitForCell(lostCell)
	require.Empty(t, f.listKeys(bucket))
}
