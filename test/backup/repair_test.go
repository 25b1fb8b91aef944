package backup_test

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
	"github.com/vokara/cellindex/internal/testing/filedamage"
)

// enableCheckedBackup chooses a window that outlasts a test, and for which checks are 3 s apart.
func (f fixture) enableCheckedBackup(store backupStore) {
	f.RequireCLI("backup", "enable", store.url, "--restore-window", "3m")
}

func hasProblem(code string) func(*cellindexv1.RegionStatus) bool {
	return func(region *cellindexv1.RegionStatus) bool {
		return slices.ContainsFunc(region.Problems, func(found *cellindexv1.Problem) bool { return found.Code == code })
	}
}

func readFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func hasContent(path string, expected []byte) bool {
	actual, err := os.ReadFile(path)
	return err == nil && bytes.Equal(expected, actual)
}

func TestLeaderRepairsEachKindOfBlob(t *testing.T) {
	t.Parallel()
	for name, damage := range filedamage.ByName {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store, f := newDirectoryStore(t), newFixture(t, devtest.Start(t, devcluster.Config{}))
			// Only the leader that uploaded a file has it, so the balancer must not transfer the leadership.
			f.RequireCLI("automation", "pause")
			bucket, moved := f.createBucketIn(lostCell, "photos"), f.createBucketIn(otherCell, "moved")
			f.fillBucket(bucket, 1000, 200)
			f.fillBucket(moved, 1000, 200)
			f.enableCheckedBackup(store)
			firstRestorable := f.fetchBackupStatus().Cells[0].RestorableFrom.AsTime()
			file := slices.MaxFunc(listBlobs(t, store, "files"), func(a, b string) int {
				return cmp.Compare(len(readFile(t, a)), len(readFile(t, b)))
			})
			expected := readFile(t, file)
			require.NoError(t, damage(file))
			f.waitUntil(func() bool { return hasContent(file, expected) && len(listBlobs(t, store, "snapshots")) == 2 })

			// The other members keep their logs for a stopped one, whenever their stores flush.
			stopped := f.Nodes[slices.IndexFunc(f.Nodes, func(node *devcluster.Process) bool {
				return node.Name != f.WaitForCell(lostCell).Leader
			})]
			stopped.Stop()
			require.NoError(t, damage(f.putInNewSegment(store, bucket, "key")))
			f.waitUntil(func() bool { return f.RunCLI("backup", "verify").ExitCode == 0 })
			f.waitUntil(func() bool { return f.fetchBackupStatus().Cells[0].Damage == "" })
			require.Equal(t, firstRestorable, f.fetchBackupStatus().Cells[0].RestorableFrom.AsTime())

			require.NoError(t, stopped.Start())
			f.WaitUntil(devcluster.IsFullyReplicated)

			// A move can flush the store and so truncate the log, in which case a snapshot replaces the table.
			f.RequireCLI("bucket", "move", account+"/"+moved, "--to", lostCell.String())
			table := listBlobs(t, store, "tables")[0]
			expected = readFile(t, table)
			require.NoError(t, damage(table))
			f.waitUntil(func() bool { return hasContent(table, expected) || len(listBlobs(t, store, "snapshots")) > 2 })
		})
	}
}

func TestDamageBeyondRepairIsAProblemUntilTheFileIsBack(t *testing.T) {
	t.Parallel()
	store := newDirectoryStore(t)
	f, bucket := startOneCell(t)
	f.enableCheckedBackup(store)
	firstRestorable := f.fetchBackupStatus().Cells[0].RestorableFrom.AsTime()
	segment := f.putInNewSegment(store, bucket, "key")

	// The loss of the snapshot causes a second one, which makes the segment a part of an earlier interval.
	for _, path := range []string{listBlobs(t, store, "snapshots")[0], segment} {
		intact := newDirectoryStore(t)
		for _, kind := range []string{"snapshots", "files", "segments/*"} {
			for _, blob := range listBlobs(t, store, kind) {
				copyFile(t, blob, strings.Replace(blob, store.directory, intact.directory, 1))
			}
		}
		require.NoError(t, os.Remove(path))
		f.WaitUntil(hasProblem("backup_damaged"))
		f.waitForBackup()
		require.True(t, f.fetchBackupStatus().Cells[0].RestorableFrom.AsTime().After(firstRestorable))
		require.Contains(t, f.RequireCLI("backup", "status"), "is damaged")
		f.requireFailure(1, "failed verification", "backup", "verify")

		for _, kind := range []string{"files", "snapshots", "segments/*"} {
			for _, blob := range listBlobs(t, intact, kind) {
				copyFile(t, blob, strings.Replace(blob, intact.directory, store.directory, 1))
			}
		}
		f.waitUntil(func() bool { return f.fetchBackupStatus().Cells[0].Damage == "" })
		require.Equal(t, firstRestorable, f.fetchBackupStatus().Cells[0].RestorableFrom.AsTime())
	}
}

// copyFile does nothing if target exists.
func copyFile(t *testing.T, source, target string) {
	require.NoError(t, os.MkdirAll(filepath.Dir(target), 0o700))
	if err := os.Link(source, target); !os.IsExist(err) {
		require.NoError(t, err)
	}
}

func TestEmptiedStoreGetsANewBackup(t *testing.T) {
	t.Parallel()
	store := newDirectoryStore(t)
	f, bucket := startOneCell(t)
	f.enableCheckedBackup(store)
	f.putObject(bucket, "key", "key")
	regionDirectory := filepath.Join(store.directory, f.fetchBackupStatus().RegionId)
	store.stop()
	require.NoError(t, os.MkdirAll(regionDirectory, 0o700))
	f.RequireCLI("automation", "repair-delay", "2h") // The routing map then needs no check to be written.

	f.WaitUntil(hasProblem("backup_damaged"))
	f.waitForBackup()
	f.waitUntil(func() bool {
		return strings.Contains(f.RunCLI("backup", "verify").Stdout, "its first snapshot is from")
	})
	restored := newFixture(t, devtest.Start(t, devcluster.Config{BackupURL: store.url}))
	require.Equal(t, []string{"key"}, restored.listKeys(bucket))
}

func TestDamagedSnapshotThatTheLogSpansIsReplacedWithoutALoss(t *testing.T) {
	t.Parallel()
	store := newDirectoryStore(t)
	f, _ := startOneCell(t)
	f.enableCheckedBackup(store)
	first := listBlobs(t, store, "snapshots")[0]
	intact := readFile(t, first)
	require.NoError(t, filedamage.Truncate(first))
	f.waitUntil(func() bool { return len(listBlobs(t, store, "snapshots")) == 2 })
	require.NoError(t, os.WriteFile(first, intact, 0o600))

	second := listBlobs(t, store, "snapshots")[1]
	require.NoError(t, filedamage.Truncate(second))
	f.waitUntil(func() bool {
		return !slices.Contains(listBlobs(t, store, "snapshots"), second) && f.fetchBackupStatus().Cells[0].Damage == ""
	})
	f.RequireCLI("backup", "verify")
}

func TestEmptyMountPointIsAFailedStore(t *testing.T) {
	t.Parallel()
	store := newDirectoryStore(t)
	f, bucket := startOneCell(t)
	f.putObject(bucket, "key", "backed-up")
	f.RequireCLI("backup", "enable", store.url, "--restore-window", "1s")
	store.stop()
	require.NoError(t, os.Mkdir(store.directory, 0o700))
	f.putObject(bucket, "key", "not-backed-up")

	f.waitUntil(func() bool {
		status := f.fetchBackupStatus().Cells[0]
		return strings.Contains(status.Problem, "mount its file system") && status.ProblemDuration.GetSeconds() >= 5
	})
	f.requireFailure(1, "mount its file system", "backup", "enable", store.url)
	require.Empty(t, f.fetchGarbage())
	require.NoError(t, os.Remove(store.directory), "the mount point must be empty")
	store.restart()
	f.waitUntil(func() bool { return len(f.fetchGarbage()) > 0 })
}
