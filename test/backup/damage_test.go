package backup_test

import (
	"archive/zip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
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

var acceptLossFlag = regexp.MustCompile(`(--accept-loss) ([\w:.,-]*\w)`)

// requireLossRefusal returns arguments with the flag that the refusal names.
func (f fixture) requireLossRefusal(expected string, arguments ...string) []string {
	f.t.Helper()
	refusal := f.requireFailure(3, expected, append(arguments, "--accept-loss", "cell-001:1")...)
	return append(arguments, acceptLossFlag.FindStringSubmatch(refusal.Stderr)[1:]...)
}

func (f fixture) requireGapRefusal(arguments ...string) []string {
	f.t.Helper()
	return f.requireLossRefusal("cell-001 loses its writes from", arguments...)
}

func removeAll(t *testing.T, paths ...string) {
	require.NotEmpty(t, paths)
	for _, path := range paths {
		require.NoError(t, os.RemoveAll(path))
	}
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
			f.RequireCLI(f.requireGapRefusal("init", unverified, "--from-backup", copied.url)...)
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

	f.requireFailure(1, "is restored and serves, but cell-001 loses its writes",
		"init", unverified, "--from-backup", store.url)
	require.Equal(t, []string{"before"}, newFixture(t, f.Region).listKeys(bucket))
}

func TestRepeatedInitNamesTheLossThatAnInterruptedOneHasNotPrinted(t *testing.T) {
	t.Parallel()
	store := newDirectoryStore(t)
	f, _ := startOneCell(t)
	f.RequireCLI("backup", "enable", store.url)
	f.waitForBackup()
	f.waitForBackup()
	f.wipeRegion()
	segments := listBlobs(t, store, "segments/*")
	require.NoError(t, filedamage.Truncate(segments[len(segments)-1]))
	f.restoreWithoutAcknowledgement(store)

	f.requireFailure(3, "already form region", "init", unverified, "--from-backup", store.url+"-other")
	result := f.requireFailure(1, "but cell-001 loses its writes", "init", unverified, "--from-backup", store.url)
	require.Contains(t, result.Stdout, "may be lost")
	f.requireFailure(3, "already form region", "init", unverified, "--from-backup", store.url)
}

func TestRepeatedInitAfterAnUnacknowledgedRestoreFails(t *testing.T) {
	t.Parallel()
	store := newDirectoryStore(t)
	f, _ := startOneCell(t)
	f.RequireCLI("backup", "enable", store.url)
	f.waitForBackup()
	f.wipeRegion()
	f.restoreWithoutAcknowledgement(store)
	result := f.requireFailure(3, "an earlier command has restored", "init", unverified, "--from-backup", store.url)
	require.Contains(t, result.Stdout, "may be lost")
}

func (f fixture) restoreWithoutAcknowledgement(store backupStore) {
	t := f.t
	request := &cellindexv1.InitializeRegionRequest{BackupUrl: store.url, AcceptUnverifiedLocations: true}
	for _, node := range f.Nodes {
		request.Addresses = append(request.Addresses, node.Address)
	}
	connection, err := grpc.NewClient(request.Addresses[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	service := cellindexv1.NewBootstrapServiceClient(connection)
	_, err = service.InitializeRegion(t.Context(), request, grpc.WaitForReady(true))
	require.NoError(t, err)
}

// waitForMark returns once the high-water mark of lostCell is at least two segments after the time of the call.
func (f fixture) waitForMark(store backupStore) {
	f.waitForBackup()
	f.waitForBackup()
	earlier := listBlobs(f.t, store, "marks")
	f.waitUntil(func() bool {
		marks := listBlobs(f.t, store, "marks")
		return len(marks) == 1 && !slices.Contains(earlier, marks[0])
	})
}

func TestRestoresRefuseDeletedLastSegmentsUntilTheirLossIsAccepted(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		window                     string
		deletesMark, freesLocation bool
	}{
		"within the window":                 {"3m", false, false},
		"within the window, with the mark":  {"3m", true, false},
		"longer than the window":            {"2s", false, true},
		"longer than it, and with the mark": {"2s", true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, bucket := startOneCell(t)
			store, copied := newDirectoryStore(t), newDirectoryStore(t)
			f.putObject(bucket, "before", "before")
			f.RequireCLI("backup", "enable", store.url, "--restore-window", test.window)
			devcluster.KillAll(f.Nodes...)
			require.NoError(t, os.CopyFS(copied.directory, os.DirFS(store.directory)))
			require.NoError(t, devcluster.StartAll(f.Nodes...))
			f.WaitUntil(devcluster.IsFullyReplicated)
			f.putObject(bucket, "lost", "lost")
			f.waitForMark(store)
			f.destroyDisks("node-1", "node-2", "node-3")

			// Both stores then lack every snapshot and segment that was written after the copy.
			removeAll(t, listBlobs(t, copied, "marks")...)
			for _, mark := range listBlobs(t, store, "marks") {
				if !test.deletesMark {
					copyFile(t, mark, strings.Replace(mark, store.directory, copied.directory, 1))
				}
			}
			cellDirectory := filepath.Dir(filepath.Dir(listBlobs(t, store, "marks")[0]))
			removeAll(t, cellDirectory)
			shortened := strings.Replace(cellDirectory, store.directory, copied.directory, 1)
			require.NoError(t, os.CopyFS(cellDirectory, os.DirFS(shortened)))
			f.requireFailure(1, "failed verification", "backup", "verify", copied.url)

			restore := func(hasRecordOfRelease bool, arguments ...string) {
				arguments = f.requireGapRefusal(arguments...)
				if test.freesLocation && hasRecordOfRelease {
					f.requireFailure(3, "can reference freed locations", arguments...)
					arguments = append(arguments, "--accept-freed-locations")
				}
				f.RequireCLI(arguments...)
				require.Equal(t, []string{"before"}, newFixture(t, f.Region).listKeys(bucket))
			}
			restore(true, "cell", "restore", "cell-001", "--confirm")
			f.wipeRegion()
			restore(!test.deletesMark, "init", unverified, "--from-backup", copied.url)
		})
	}
}

func TestRegionRestoreRefusesACellWhoseUploadsEndedBeforeTheOthers(t *testing.T) {
	t.Parallel()
	store, f := newDirectoryStore(t), startSeparateCells(t)
	f.RequireCLI("backup", "enable", store.url)
	f.destroyDisks(f.WaitForCell(lostCell).Voters...)
	lateTime := time.Now().Add(20 * time.Second) // The ends of working backups differ by less.
	f.waitUntil(func() bool { return f.fetchBackupStatus().Cells[1].RestorableUntil.AsTime().After(lateTime) })
	earlyEnd := f.fetchBackupStatus().Cells[0].RestorableUntil.AsTime()
	f.wipeRegion()
	f.requireFailure(1, "cell-001 loses any writes after", "backup", "verify", store.url)
	arguments := f.requireLossRefusal("cell-001 loses any writes after", "init", unverified, "--from-backup", store.url)
	require.NotContains(t, arguments[len(arguments)-1], "cell-002")
	require.Contains(t, f.RequireCLI(arguments...), "Writes after "+earlyEnd.Format(time.RFC3339Nano))
}

func TestRegionIsRestoredWithoutACellOnceThatLossIsAccepted(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(t *testing.T, store backupStore){
		"deleted directory": func(t *testing.T, store backupStore) {
			removeAll(t, filepath.Dir(filepath.Dir(listBlobs(t, store, "snapshots")[0])))
		},
		"flipped bits": func(t *testing.T, store backupStore) {
			for _, path := range listBlobs(t, store, "files") {
				if len(readFile(t, path)) > 0 {
					require.NoError(t, filedamage.FlipBit(path))
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store, f := newDirectoryStore(t), newFixture(t, devtest.Start(t, devcluster.Config{}))
			lost, kept := f.createBucketIn(lostCell, "lost"), f.createBucketIn(otherCell, "kept")
			movedIn, movedOut := f.createBucketIn(otherCell, "in"), f.createBucketIn(lostCell, "out")
			f.putObject(kept, "key", "kept")
			f.putObject(movedOut, "key", "moved")
			f.putObject(movedIn, "key", "moved")
			f.RequireCLI("backup", "enable", store.url)
			f.RequireCLI("bucket", "move", account+"/"+movedIn, "--to", lostCell.String())
			f.RequireCLI("bucket", "move", account+"/"+movedOut, "--to", otherCell.String())
			f.waitForBackup()
			f.wipeRegion()
			damage(t, store)

			f.RequireCLI(f.requireLossRefusal("cell-001 loses every bucket",
				"init", unverified, "--from-backup", store.url)...)
			f = newFixture(t, f.Region)
			f.requireOneOwnerOfEachSpan()
			require.Equal(t, []string{"key"}, f.listKeys(kept))
			require.Equal(t, []string{"key"}, f.listKeys(movedOut))
			require.Equal(t, []string{"key"}, f.listKeys(movedIn), "its former cell's backup has it")
			f.RequireCLI("bucket", "create", account+"/"+lost)
		})
	}
}

// The releases with protocol versions 2 to 5 wrote these backups. Each log has a delete, an import and a move.
// In that of version 4, the cell that the bucket leaves has been recovered. In that of 5, the bucket is split.
func TestBackupOfLayout1IsRestorable(t *testing.T)   { requireStoredBackup(t, "backup-layout1.zip") }
func TestBackupOfLayout2IsRestorable(t *testing.T)   { requireStoredBackup(t, "backup-layout2.zip") }
func TestBackupOfProtocol4IsRestorable(t *testing.T) { requireStoredBackup(t, "backup-protocol4.zip") }
func TestBackupOfProtocol5IsRestorable(t *testing.T) { requireStoredBackup(t, "backup-protocol5.zip") }

func requireStoredBackup(t *testing.T, zipName string) {
	t.Parallel()
	zipFile, err := zip.OpenReader("testdata/" + zipName)
	require.NoError(t, err)
	defer zipFile.Close()
	store := newDirectoryStore(t)
	require.NoError(t, os.CopyFS(store.directory, zipFile))

	f := newFixture(t, devtest.Start(t, devcluster.Config{BackupURL: store.url}))
	f.RequireCLI("backup", "verify", store.url)
	require.Len(t, f.listKeys("imported"), 200)
	keys := f.listKeys("photos")
	require.Len(t, keys, 40)
	require.Subset(t, keys, []string{"early-2", "late-20", "moved"})
	require.NotContains(t, keys, "early-1")
}
