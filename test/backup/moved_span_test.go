package backup_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The source stops within the restore window, so its marks show none of the garbage that the destination releases.
func TestOldSurvivorThatMissedAMoveNeedsTheFlag(t *testing.T) {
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
	f.waitUntil(func() bool {
		return strings.Contains(f.RunCLI("cell", "recover", lostCell.String(), "--dry-run").Stdout, "can have moved")
	})
	require.Contains(t, f.RunCLI(command...).Stderr, "--accept-freed-locations")
	f.RequireCLI(append(command, "--accept-freed-locations")...)
	f.WaitForCell(lostCell)
}
