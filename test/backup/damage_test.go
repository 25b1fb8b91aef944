package backup_test

import (
	"archive/zip"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
	"github.com/vokara/cellindex/internal/testing/filedamage"
)

func startOneCell(t *testing.T) (_ fixture, bucket string) {
	f := newFixture(t, devtest.Start(t, devcluster.Config{Layout: devcluster.Layout{CellCount: 1}}))
	return f, f.createBucketIn(lostCell, "photos")
}

// putInNewSegment returns the path of a segment that holds key or precedes it, and follows all earlier ones.
func (f fixture) putInNewSegment(store backupStore, bucket, key string) string {
	earlierCount := len(listBlobs(f.t, store, "segments/*"))
	f.putObject(bucket, key, key)
	f.waitForBackup()
	return listBlobs(f.t, store, "segments/*")[earlierCount]
}

// wipeRegion restarts every node with an empty data directory.
func (f fixture) wipeRegion() {
	devcluster.KillAll(f.Processes()...)
	for _, node := range f.Nodes {
		require.NoError(f.t, os.RemoveAll(node.DataDirectory))
	}
	require.NoError(f.t, devcluster.StartAll(f.Nodes...))
}

var acceptLossFlag = regexp.MustCompile(`(--accept-loss) (cell-001:\d+)`)

func (f fixture) requireGapRefusal(arguments ...string) (acceptingArguments []string) {
	acceptingOtherLoss := append(arguments, "--accept-loss", "cell-001:1")
	refusal := f.requireFailure(3, "cell-001 loses its writes from", acceptingOtherLoss...)
	return append(arguments, acceptLossFlag.FindStringSubmatch(refusal.Stderr)[1:]...)
}

func TestRestoresRefuseAGapUntilItsLossIsAccepted(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"deleted", "flipped bit"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, bucket := startOneCell(t)
			store, copied := newDirectoryStore(t), newDirectoryStore(t)
			f.putObject(bucket, "before", "before")
			f.RequireCLI("backup", "enable", store.url)
			segment := f.putInNewSegment(store, bucket, "lost")
			f.putInNewSegment(store, bucket, "unreachable")
			f.destroyDisks("node-1", "node-2", "node-3")
			require.NoError(t, filedamage.ByName[name](segment))
			require.NoError(t, os.CopyFS(copied.directory, os.DirFS(store.directory)))

			f.RequireCLI(f.requireGapRefusal("cell", "restore", "cell-001", "--confirm")...)
			require.Equal(t, []string{"before"}, f.listKeys(bucket))

			f.wipeRegion()
			f.RequireCLI(f.requireGapRefusal("init", "--from-backup", copied.url)...)
			require.Equal(t, []string{"before"}, newFixture(t, f.Region).listKeys(bucket))
		})
	}
}

func TestRegionIsRestoredUpToATruncatedLastSegmentAndNamesTheLoss(t *testing.T) {
	t.Parallel()
	store := newDirectoryStore(t)
	f, bucket := startOneCell(t)
	f.putObject(bucket, "before", "before")
	f.RequireCLI("backup", "enable", store.url)
	f.waitForBackup()
	f.wipeRegion()
	segments := listBlobs(t, store, "segments/*")
	require.NoError(t, filedamage.Truncate(segments[len(segments)-1]))

	f.requireFailure(1, "is restored and serves, but cell-001 loses its writes", "init", "--from-backup", store.url)
	require.Equal(t, []string{"before"}, newFixture(t, f.Region).listKeys(bucket))
}

func TestRegionRestoreNamesACellWhoseBackupEndsBeforeTheOthers(t *testing.T) {
	t.Parallel()
	store, f := newDirectoryStore(t), newFixture(t, devtest.Start(t, devcluster.Config{}))
	f.RequireCLI("backup", "enable", store.url)
	keptCount := len(listBlobs(t, store, "segments/*"))
	time.Sleep(20 * time.Second) // The ends of working backups differ by less.
	f.waitForBackup()
	f.wipeRegion()
	for _, path := range listBlobs(t, store, "segments/*")[keptCount:] {
		require.NoError(t, os.Remove(path))
	}
	failure := f.requireFailure(1, "cell-001 loses any writes after", "init", "--from-backup", store.url)
	require.NotContains(t, failure.Stderr, "cell-002 loses")
}

// The release with protocol version 2 wrote this backup. Its log has a delete, an import and a move.
func TestBackupOfLayout1IsRestorable(t *testing.T) {
	t.Parallel()
	archive, err := zip.OpenReader("testdata/backup-layout1.zip")
	require.NoError(t, err)
	defer archive.Close()
	store := newDirectoryStore(t)
	require.NoError(t, os.CopyFS(store.directory, archive))

	f := newFixture(t, devtest.Start(t, devcluster.Config{BackupURL: store.url}))
	f.RequireCLI("backup", "verify", store.url)
	require.Len(t, f.listKeys("imported"), 200)
	keys := f.listKeys("photos")
	require.Len(t, keys, 40)
	require.Subset(t, keys, []string{"early-2", "late-20", "moved"})
	require.NotContains(t, keys, "early-1")
}
