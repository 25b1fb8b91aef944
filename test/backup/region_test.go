package backup_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

func TestRestoredRegionHasANewIdentityAndWithholdsGarbage(t *testing.T) {
	t.Parallel()
	store, production := newDirectoryStore(t), newFixture(t, devtest.Start(t, devcluster.Config{}))
	moving, stationary := production.createBucketIn(1, "moving"), production.createBucketIn(2, "still")
	production.fillBucket(moving, 10_000, 1000)
	production.RequireCLI("backup", "enable", store.url)
	production.putObject(stationary, "key", "shared")
	production.startMove(moving, 2, "--rate-limit", "128KiB")
	production.waitForBackup()

	restoreTarget := newFixture(t, devtest.Start(t, devcluster.Config{BackupURL: store.url, TLS: true}))
	restoreTarget.requireOneOwnerOfEachSpan()
	require.Len(t, restoreTarget.listKeys(moving), 10_000)
	require.Equal(t, []string{"key"}, restoreTarget.listKeys(stationary))
	status := restoreTarget.fetchBackupStatus()
	require.NotEqual(t, production.fetchBackupStatus().RegionId, status.RegionId)
	require.Empty(t, status.Settings.BackupUrl)
	require.True(t, status.Settings.GarbagePaused)
	restoreTarget.RequireCLI("object", "delete", account+"/"+stationary+"/key")
	restoreTarget.requireFailure(3, "is a restored copy", "garbage", "resume")
	require.Empty(t, restoreTarget.fetchGarbage())
	require.Equal(t, cellindexv1.ResolveLocationResponse_PENDING, restoreTarget.resolveOrphan(stationary))
	require.Equal(t, []string{"key"}, production.listKeys(stationary))

	restoreTarget.RequireCLI("backup", "enable", store.url)
	restoreTarget.requireFailure(1, "expected one with a backup", "backup", "verify", store.url)
	restoreTarget.RequireCLI("backup", "verify")
	production.RequireCLI("backup", "verify")
	require.NotContains(t, restoreTarget.RequireCLI("garbage", "resume", "--confirm"), "paused")
	restoreTarget.RequireCLI("backup", "verify")
	sourceID := production.fetchBackupStatus().RegionId
	require.ErrorContains(t, tryRegionRestore(t, store.url, "--backup-region", sourceID), "has retired its backup")
}

func TestCopyOfACopyRetiresEveryBackupThatSharesItsLocations(t *testing.T) {
	t.Parallel()
	config := devcluster.Config{Layout: devcluster.Layout{CellCount: 1}}
	startCopy := func(source backupStore) (fixture, backupStore) {
		config.BackupURL = source.url
		store, f := newDirectoryStore(t), fixture{Region: devtest.Start(t, config), t: t}
		f.RequireCLI("backup", "enable", store.url)
		return f, store
	}
	first, firstStore := startCopy(backupStore{})
	devcluster.KillAll(first.Nodes...)
	second, secondStore := startCopy(firstStore)
	devcluster.KillAll(second.Nodes...)
	sibling, siblingStore := startCopy(firstStore)
	devcluster.KillAll(sibling.Nodes...)
	third, thirdStore := startCopy(secondStore)

	third.RequireCLI("garbage", "resume", "--confirm")
	for _, store := range []backupStore{firstStore, secondStore, siblingStore} {
		require.ErrorContains(t, tryRegionRestore(t, store.url), "has retired its backup")
	}
	third.waitForBackup()
	require.NoError(t, tryRegionRestore(t, thirdStore.url))
}

func TestRegionIsRestoredFromBackupsThatEndOnBothSidesOfAMove(t *testing.T) {
	t.Parallel()
	store, f := newDirectoryStore(t), newFixture(t, devtest.Start(t, devcluster.Config{}))
	bucket, kept := f.createBucketIn(1, "moved"), f.createBucketIn(2, "kept")
	f.putObject(bucket, "before", "before")
	f.putObject(kept, "key", "kept")
	f.RequireCLI("backup", "enable", store.url)
	regionID, earlier := f.fetchBackupStatus().RegionId, newDirectoryStore(t)
	devcluster.KillAll(f.Nodes...)
	require.NoError(t, os.CopyFS(earlier.directory, os.DirFS(store.directory)))
	require.NoError(t, devcluster.StartAll(f.Nodes...))
	f.WaitUntil(devcluster.IsFullyReplicated)
	f.RequireCLI("bucket", "move", account+"/"+bucket, "--to", "cell-002")
	f.putObject(bucket, "after", "after")
	f.waitForBackup()
	devcluster.KillAll(f.Nodes...)

	// The two copies exchange their backups of the move's source.
	newer := filepath.Join(store.directory, regionID, "cell-001")
	older := filepath.Join(earlier.directory, regionID, "cell-001")
	require.NoError(t, errors.Join(os.Rename(newer, older+"~"), os.Rename(older, newer), os.Rename(older+"~", older)))
	f.wipeRegion()
	// The older backup ends early enough to be a named loss only if the move was slow.
	if result := f.RunCLI("init", unverified, "--from-backup", store.url); result.ExitCode != 0 {
		f.RequireCLI(f.requireLossRefusal("cell-001 loses any writes after",
			"init", unverified, "--from-backup", store.url)...)
	}
	restored := newFixture(t, f.Region)
	restored.requireOneOwnerOfEachSpan()
	require.Equal(t, []string{"after", "before"}, restored.listKeys(bucket))

	f.requireFailure(1, "no cell has a complete copy of span", "backup", "verify", earlier.url)
	f.wipeRegion()
	f.RequireCLI(f.requireLossRefusal("cell-002 loses", "init", unverified, "--from-backup", earlier.url)...)
	restored = newFixture(t, f.Region)
	restored.requireOneOwnerOfEachSpan()
	require.Equal(t, []string{"key"}, restored.listKeys(kept))
	require.Equal(t, []string{"before"}, restored.listKeys(bucket), "the source's backup has the bucket until its move")
}

func listBlobs(t testing.TB, store backupStore, kind string) []string {
	paths, err := filepath.Glob(filepath.Join(store.directory, "*", "cell-001", kind, "*"))
	require.NoError(t, err)
	return slices.DeleteFunc(paths, func(path string) bool { return strings.Contains(filepath.Base(path), "partial") })
}

func TestVerificationFindsEveryDamagedOrMissingBlob(t *testing.T) {
	t.Parallel()
	store, f := newDirectoryStore(t), newFixture(t, devtest.Start(t, devcluster.Config{}))
	bucket := f.createBucketIn(2, "moved")
	f.fillBucket(bucket, 10_000, 200)
	f.RequireCLI("backup", "enable", store.url)
	f.RequireCLI("bucket", "move", account+"/"+bucket, "--to", "cell-001")
	f.waitForBackup()
	devcluster.KillAll(f.Nodes...)
	arguments := []string{"backup", "verify", store.url, "--cells", "cell-001"}
	require.Contains(t, f.RequireCLI(arguments...), " 10000 ")

	segments, tables := listBlobs(t, store, "segments/*"), listBlobs(t, store, "tables")
	require.NotEmpty(t, tables)
	innerSegment := segments[len(segments)-2:][:1]
	paths := slices.Concat(listBlobs(t, store, "snapshots"), listBlobs(t, store, "files"), tables, innerSegment)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		damaged := append(slices.Clone(content), 0)[:max(len(content), 1)]
		damaged[len(damaged)/2]++
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		require.Contains(t, f.requireFailure(1, "failed verification", arguments...).Stdout, filepath.Base(path))
		require.NoError(t, os.Remove(path))
		f.requireFailure(1, "failed verification", arguments...)
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
}

func TestBackupExpiresWhatTheWindowNoLongerNeeds(t *testing.T) {
	t.Parallel()
	store, f := newDirectoryStore(t), newFixture(t, devtest.Start(t, devcluster.Config{}))
	defer f.startWriter(f.createBucketIn(1, "written"))()
	f.RequireCLI("backup", "enable", store.url, "--restore-window", "1s")
	countExisting := func(paths []string) int {
		return len(slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
			_, err := os.Stat(path)
			return err != nil
		}))
	}
	files := listBlobs(t, store, "files")
	others := append(listBlobs(t, store, "snapshots"), listBlobs(t, store, "segments/*")...)
	require.NotEmpty(t, others)
	f.waitUntil(func() bool { return countExisting(others) == 0 && countExisting(files) < len(files) })
	f.RequireCLI("backup", "enable", store.url, "--restore-window", "1h")
	f.RequireCLI("backup", "verify")
}
