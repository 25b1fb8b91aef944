package backup_test

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

func TestBucketThatMovedWhileTheBackupWasDisabledIsRestorable(t *testing.T) {
	t.Parallel()
	store, f := newDirectoryStore(t), newFixture(t, devtest.Start(t, devcluster.Config{}))
	bucket := f.createBucketIn(lostCell, "photos")
	f.putObject(bucket, "kept", "kept")
	f.RequireCLI("backup", "enable", store.url)
	f.RequireCLI("backup", "disable", "--confirm")
	f.RequireCLI("cell", "remove", lostCell.String(), "--confirm-count=1")
	mapPattern := filepath.Join(store.directory, "*", "routing-maps", "*")
	outdatedMaps, err := filepath.Glob(mapPattern)
	require.NoError(t, err)
	f.RequireCLI("backup", "enable", store.url)
	// The control cell fails before it has uploaded the current map.
	devcluster.KillAll(f.Nodes[3:]...)
	allMaps, err := filepath.Glob(mapPattern)
	require.NoError(t, err)
	for _, path := range allMaps[len(outdatedMaps):] {
		require.NoError(t, os.Remove(path))
	}
	instant := formatNow()
	f.putObject(bucket, "removed", "removed")
	require.NoError(t, devcluster.StartAll(f.Nodes[3:]...))
	f.WaitForCell(routing.ControlCell)

	f.RequireCLI("bucket", "restore", account+"/"+bucket, "--time", instant, "--confirm")
	require.Equal(t, []string{"kept"}, f.listKeys(bucket))
}

func TestBackupStartsAnewIfAMemberHasAnEntryWithoutItsTable(t *testing.T) {
	t.Parallel()
	store := newDirectoryStore(t)
	f, _ := startOneCell(t)
	f.RequireCLI("backup", "enable", store.url)
	f.RequireCLI("backup", "disable", "--confirm")
	path := filepath.Join(t.TempDir(), "versions.jsonl")
	var lines []byte
	for index := range 1000 {
		location := make([]byte, 1000)
		rand.Read(location)
		lines = fmt.Appendf(lines, `{"key": "%04d", "location": %q}`+"\n",
			index, base64.StdEncoding.EncodeToString(location))
	}
	require.NoError(t, os.WriteFile(path, lines, 0o600))
	f.RequireCLI("bucket", "import", "acme/imported", path, "--confirm-count=1000", "--accept-unverified-locations")
	pattern := filepath.Join(filepath.Dir(f.Nodes[0].DataDirectory), "node-*/*/cell-001*/store.tables/*.sst")
	countTables := func() int {
		tables, err := filepath.Glob(pattern)
		require.NoError(t, err)
		return len(tables)
	}
	f.RequireCLI("cell", "scrub", lostCell.String()) // It flushes the stores.
	f.waitUntil(func() bool { return countTables() == 0 })
	// A restarted log has its truncated entries again.
	follower, _ := f.killFollower()
	require.NoError(t, follower.Start())
	f.WaitUntil(devcluster.IsFullyReplicated)

	f.RequireCLI("backup", "enable", store.url, "--wait-timeout", "1m")
}
