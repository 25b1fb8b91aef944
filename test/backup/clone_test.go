package backup_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/devcluster"
)

// A clone that has the addresses of its original is isolated from it if only one of them runs at a time.

func (f fixture) restartAfter(change func(dataDirectory string) error) {
	devcluster.KillAll(f.Nodes...)
	for _, node := range f.Nodes {
		require.NoError(f.t, change(node.DataDirectory))
	}
	require.NoError(f.t, devcluster.StartAll(f.Nodes...))
	f.WaitUntil(devcluster.IsFullyReplicated)
}

func createClone(directory string) error { return os.CopyFS(directory+"-other", os.DirFS(directory)) }

// startClonedCell returns a running cell with a backup, and with a stopped clone of its data directories.
func startClonedCell(t *testing.T) (_ fixture, _ backupStore, bucket string) {
	store := newDirectoryStore(t)
	f, bucket := startOneCell(t)
	f.RequireCLI("backup", "enable", store.url)
	f.restartAfter(createClone)
	return f, store, bucket
}

func switchToOtherCopy(directory string) error {
	other, temporary := directory+"-other", directory+"-temporary"
	return errors.Join(os.Rename(directory, temporary), os.Rename(other, directory), os.Rename(temporary, other))
}

// runClone returns once the original runs again, and requires that the clone has added no blob.
func (f fixture) runClone(store backupStore, useClone func()) {
	listAll := func() []string {
		maps, _ := filepath.Glob(filepath.Join(store.directory, "*", "r*", "*"))
		return slices.Concat(maps, listBlobs(f.t, store, "*"), listBlobs(f.t, store, "segments/*"))
	}
	var expected []string
	f.restartAfter(func(directory string) error {
		expected = listAll()
		return switchToOtherCopy(directory)
	})
	useClone()
	require.Equal(f.t, expected, listAll())
	f.restartAfter(switchToOtherCopy)
}

func TestCloneNeitherWritesNorRestoresTheBackupOfItsOriginal(t *testing.T) {
	t.Parallel()
	f, store, bucket := startClonedCell(t)
	f.putObject(bucket, "original", "original")
	restore := []string{"bucket", "restore", account + "/" + bucket, "--time", formatNow(), "--confirm"}
	f.waitForBackup()

	f.runClone(store, func() {
		f.RequireCLI("automation", "repair-delay", "2h") // This changes the routing map.
		f.fillBucket(bucket, 5000, 10)                   // The clone's log passes the end of the backup.
		f.WaitUntil(hasProblem("backup_diverged"))
		f.requireFailure(3, "another copy of the cell", restore...)
		f.requireFailure(1, "another copy of the cell", "backup", "enable", store.url)
		f.waitUntil(func() bool { return f.fetchBackupStatus().Cells[0].ProblemDuration.GetSeconds() >= 8 })
		f.requireFailure(3, "another copy of the region", "backup", "disable", "--confirm")
		f.RequireCLI("backup", "disable", "--confirm", "--abandon-store")
	})
	f.putObject(bucket, "later", "later")
	f.RequireCLI(restore...)
	require.Equal(t, []string{"original"}, f.listKeys(bucket))
	f.waitForBackup()
	f.RequireCLI("backup", "verify")
}

func TestCloneDoesNotWriteTheBackupOfAStoppedOriginal(t *testing.T) {
	t.Parallel()
	store := newDirectoryStore(t)
	f, bucket := startOneCell(t)
	f.RequireCLI("backup", "enable", store.url)
	devcluster.KillAll(f.Nodes...)
	for _, node := range f.Nodes {
		require.NoError(t, createClone(node.DataDirectory))
	}
	f.runClone(store, func() {
		f.putObject(bucket, "clone", "clone")
		f.WaitUntil(hasProblem("backup_diverged"))
		require.Contains(t, f.RequireCLI("backup", "status"), "runs on copies of the data directories")
		f.requireFailure(1, "runs on copies of the data directories",
			"backup", "enable", store.url, "--restore-window", "1h", "--confirm", "--wait-timeout", "10s")
	})
	f.waitForBackup()
}

// No node answers at the addresses that the cell has recorded, as in an isolated network.
func TestCloneOnOtherAddressesDoesNotWriteTheBackupOfItsOriginal(t *testing.T) {
	t.Parallel()
	store := newDirectoryStore(t)
	f, _ := startOneCell(t)
	f.RequireCLI("backup", "enable", store.url)
	devcluster.KillAll(f.Nodes...)
	expected, changeHost := listBlobs(t, store, "segments/*"), strings.NewReplacer("127.0.0.1", "127.0.0.2")
	for _, node := range f.Nodes {
		require.NoError(t, errors.Join(createClone(node.DataDirectory), switchToOtherCopy(node.DataDirectory)))
		node.Address = changeHost.Replace(node.Address)
		for i, argument := range node.Command {
			node.Command[i] = changeHost.Replace(argument)
		}
	}
	require.NoError(t, devcluster.StartAll(f.Nodes...))
	f.waitUntil(func() bool {
		require.Equal(t, expected, listBlobs(t, store, "segments/*"))
		// The status calls the recorded addresses too.
		return slices.ContainsFunc(f.Nodes, func(node *devcluster.Process) bool {
			return strings.Contains(string(readFile(t, node.LogFile)), "runs on copies of the data directories")
		})
	})
}

func TestBackupContinuesAfterEachDirectoryIsMovedInTurn(t *testing.T) {
	t.Parallel()
	f, bucket := startOneCell(t)
	f.RequireCLI("backup", "enable", newDirectoryStore(t).url)
	// No new leader records the new directories before the last one has moved.
	cell := f.WaitForCell(lostCell)
	followers := slices.DeleteFunc(cell.Voters, func(name string) bool { return name == cell.Leader })
	for _, name := range append(followers, cell.Leader) {
		node := f.FindNode(name)
		node.Kill()
		require.NoError(t, errors.Join(createClone(node.DataDirectory), switchToOtherCopy(node.DataDirectory)))
		require.NoError(t, node.Start())
		f.WaitUntil(devcluster.IsFullyReplicated)
	}
	f.putObject(bucket, "key", "key")
	f.waitForBackup()
}

// A restarted cell cannot know that it does not run on copies of whole disks, whose originals are idle.
func TestRestartedCellWaitsForTheUploadOfAnOriginal(t *testing.T) {
	t.Parallel()
	store := newDirectoryStore(t)
	f, bucket := startOneCell(t)
	f.RequireCLI("backup", "enable", store.url, "--upload-interval", "1m")
	var expected []string
	f.restartAfter(func(string) error {
		expected = listBlobs(t, store, "segments/*")
		return nil
	})
	f.putObject(bucket, "key", "key")
	time.Sleep(3 * time.Second)
	require.Equal(t, expected, listBlobs(t, store, "segments/*"))
}

// switchDisks exchanges the contents of the two copies. The directories that both have keep their IDs,
// as in a copy of a whole disk that has no serial number.
func switchDisks(directory string) error {
	other, saved := directory+"-other", directory+"-saved"
	removeFile := func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		_, otherErr := os.Stat(other + strings.TrimPrefix(path, directory))
		switch {
		case !entry.IsDir():
			return os.Remove(path)
		case otherErr == nil:
			return nil
		}
		if err := os.RemoveAll(path); err != nil {
			return err
		}
		return fs.SkipDir
	}
	return errors.Join(
		os.CopyFS(saved, os.DirFS(directory)), filepath.WalkDir(directory, removeFile),
		os.CopyFS(directory, os.DirFS(other)), os.RemoveAll(other), os.Rename(saved, other),
	)
}

func TestOriginalRecordsThatACopyOfItsDisksHasContinuedTheBackup(t *testing.T) {
	t.Parallel()
	f, store, bucket := startClonedCell(t)
	f.putObject(bucket, "clone", "clone")
	f.waitForBackup()

	f.restartAfter(switchDisks)
	f.putObject(bucket, "original", "original")
	f.WaitUntil(hasProblem("backup_diverged"))
	f.requireFailure(1, "another copy of the cell", "backup", "enable", store.url, "--confirm")
	f.requireFailure(1, "two copies of the region have run", "backup", "verify")
	require.ErrorContains(t, tryRegionRestore(t, store.url), "--accept-loss fork")
	require.NoError(t, tryRegionRestore(t, store.url, "--accept-loss", "fork"))

	f.restartAfter(switchDisks)
	f.waitUntil(func() bool { return strings.Contains(f.fetchBackupStatus().RoutingMapProblem, "two copies") })
	f.RequireCLI("backup", "enable", store.url, "--confirm")
	f.RequireCLI("backup", "verify")

	f.restartAfter(switchDisks)
	f.waitUntil(func() bool { return f.RunCLI("backup", "verify").ExitCode != 0 })
	f.destroyDisks("node-1", "node-2", "node-3")
	f.requireLossRefusal("two copies of the region have run", "cell", "restore", "cell-001", "--confirm")
}

func TestOriginalDoesNotRestoreABackupThatWasGivenToAClone(t *testing.T) {
	t.Parallel()
	store := newDirectoryStore(t)
	f, bucket := startOneCell(t)
	f.putObject(bucket, "original", "original")
	f.RequireCLI("backup", "enable", store.url)
	f.restartAfter(func(directory string) error {
		return errors.Join(createClone(directory), switchToOtherCopy(directory))
	})
	f.WaitUntil(hasProblem("backup_diverged"))
	f.RequireCLI("backup", "enable", store.url, "--confirm")
	f.RequireCLI("object", "delete", account+"/"+bucket+"/original")
	instant := formatNow()
	f.waitForBackup()

	f.restartAfter(switchToOtherCopy)
	f.requireFailure(3, "another copy", "bucket", "restore", account+"/"+bucket, "--time", instant, "--confirm")
	f.WaitUntil(hasProblem("backup_diverged"))
	f.RequireCLI("backup", "enable", newDirectoryStore(t).url, "--confirm", "--abandon-store")
	f.destroyDisks("node-1", "node-2", "node-3")
	f.restoreCell(lostCell)
	require.Equal(t, []string{"original"}, f.listKeys(bucket))
}
