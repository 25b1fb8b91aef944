package backup_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

// tryRegionRestore returns the error of "init --from-backup" on new nodes, which it stops.
func tryRegionRestore(t *testing.T, url string, flags ...string) error {
	region, err := devcluster.Start(t.Context(), devcluster.Config{
		Layout:        devcluster.Layout{NodeCount: 3, RackCount: 3, CellCount: 2},
		Binary:        devtest.GetBinary(t),
		DataDirectory: t.TempDir(),
		BackupURL:     url,
		InitArguments: flags,
	})
	if err == nil {
		region.Stop()
	}
	return err
}

// tryRegionRestoreWithLosses accepts any losses, such as the early end of a cell whose backup a test has replaced.
func tryRegionRestoreWithLosses(t *testing.T, url string) error {
	err := tryRegionRestore(t, url)
	if flag := acceptLossFlag.FindStringSubmatch(fmt.Sprint(err)); flag != nil {
		return tryRegionRestore(t, url, flag[1:]...)
	}
	return err
}

func TestNoUnconfirmedCommandRemovesProtection(t *testing.T) {
	t.Parallel()
	store, otherStore := newDirectoryStore(t), newDirectoryStore(t)
	f := newFixture(t, devtest.Start(t, devcluster.Config{}))
	f.RequireCLI("bucket", "create", "acme/photos")
	f.RequireCLI("garbage", "grace-period", "1h")
	f.RequireCLI("backup", "enable", store.url, "--restore-window", "2h")
	instant, expected := formatNow(), f.fetchBackupStatus().Settings
	f.putObject("photos", "wrong", "wrong")

	for command, loss := range map[string]string{
		"backup enable --restore-window 2s " + store.url:  "No state before",
		"backup enable " + otherStore.url:                 "would be retired",
		"backup enable --upload-interval 1m " + store.url: "its last 1m0s",
		"backup disable":          "would be retired",
		"garbage grace-period 1m": "59m0s sooner",
	} {
		require.Contains(t, f.requireFailure(3, "requires --confirm", strings.Fields(command)...).Stdout, loss)
	}
	_, err := f.connectToBackupService(f.Nodes[0]).UpdateRetention(t.Context(),
		&cellindexv1.UpdateRetentionRequest{RestoreWindow: durationpb.New(time.Second)})
	require.ErrorContains(t, err, "requires --confirm")
	require.True(t, expected.EqualVT(f.fetchBackupStatus().Settings))
	require.NoDirExists(t, otherStore.directory)

	f.RequireCLI("backup", "enable", store.url+"/")
	f.RequireCLI("bucket", "restore", "acme/photos", "--time", instant, "--confirm")
	require.Empty(t, f.listKeys("photos"))
}

func TestPasswordInAURLReachesNoLogOrOutput(t *testing.T) {
	t.Parallel()
	const password = "hunter2"
	f := newFixture(t, devtest.Start(t, devcluster.Config{}))
	storeURL := newS3Store(t).url
	for _, url := range []string{
		strings.Replace(storeURL, "s3://", "s3://key:"+password+"@", 1),
		strings.Replace(storeURL, "http://", "http://key:"+password+"@", 1),
		storeURL + "&secret=" + password,
	} {
		for _, command := range []string{"backup enable", "backup verify", "init --from-backup"} {
			result := f.requireFailure(2, "AWS_SECRET_ACCESS_KEY", append(strings.Fields(command), url)...)
			require.NotContains(t, result.Stdout+result.Stderr, password)
		}
		request := &cellindexv1.UpdateRetentionRequest{BackupUrl: &url}
		_, err := f.connectToBackupService(f.Nodes[0]).UpdateRetention(t.Context(), request)
		require.ErrorContains(t, err, "AWS_SECRET_ACCESS_KEY")
	}
	audit, err := os.ReadFile(filepath.Join(f.Nodes[0].DataDirectory, "audit.log"))
	require.NoError(t, err)
	require.Contains(t, string(audit), "REDACTED")
	log, err := os.ReadFile(f.Nodes[0].LogFile)
	require.NoError(t, err)
	require.NotContains(t, string(audit)+string(log), password)
}

func TestRetiredBackupIsRestoredOnlyIfFreedLocationsAreAccepted(t *testing.T) {
	t.Parallel()
	store, f := newDirectoryStore(t), newFixture(t, devtest.Start(t, devcluster.Config{}))
	f.RequireCLI("backup", "enable", store.url)
	cellDirectory := filepath.Join(store.directory, f.fetchBackupStatus().RegionId, lostCell.String())
	outdated := filepath.Join(t.TempDir(), "outdated")
	copyDirectory := func(source, destination string) {
		require.NoError(t, os.RemoveAll(destination))
		require.NoError(t, os.CopyFS(destination, os.DirFS(source)))
	}
	devcluster.KillAll(f.Nodes...)
	copyDirectory(cellDirectory, outdated)
	require.NoError(t, devcluster.StartAll(f.Nodes...))
	f.WaitUntil(devcluster.IsFullyReplicated)

	f.RequireCLI("backup", "disable", "--confirm")
	f.requireFailure(1, "has retired its backup", "backup", "verify", store.url)
	require.ErrorContains(t, tryRegionRestore(t, store.url), "has retired its backup")
	require.NoError(t, tryRegionRestore(t, store.url, "--accept-freed-locations"))

	f.RequireCLI("backup", "enable", store.url)
	devcluster.KillAll(f.Nodes...)
	require.NoError(t, tryRegionRestore(t, store.url))
	copyDirectory(outdated, cellDirectory) // As if the cell had not written since.
	require.ErrorContains(t, tryRegionRestoreWithLosses(t, store.url), "cell-001 ends where it was disabled")
}

func (f fixture) enableWithoutLostCell(arguments ...string) {
	f.t.Helper()
	arguments = append([]string{"backup", "enable", "--wait-timeout", "0s"}, arguments...)
	f.requireFailure(4, "cell-001 did not answer", arguments...)
}

func TestLostCellIsRestorableAfterALongerWindowButNotAfterARetirement(t *testing.T) {
	t.Parallel()
	store, f := newDirectoryStore(t), startSeparateCells(t)
	f.RequireCLI("backup", "enable", store.url, "--restore-window", "1s")
	f.destroyDisks(f.WaitForCell(lostCell).Voters...)
	time.Sleep(time.Second)
	f.enableWithoutLostCell(store.url, "--restore-window", "1h")
	f.requireFailure(3, "requires --confirm", "cell", "restore", "cell-001")

	f.requireFailure(1, "cell-001 did not answer", "backup", "disable", "--confirm")
	f.enableWithoutLostCell(store.url)
	f.requireFailure(3, "can reference freed locations", "cell", "restore", "cell-001", "--confirm")
	f.RequireCLI("cell", "restore", "cell-001", "--confirm", "--accept-freed-locations")
}

// missLongerWindow stops the control cell, and leaves lostCell with a shorter window than the other cell.
func (f fixture) missLongerWindow(store backupStore) {
	f.RequireCLI("backup", "enable", store.url, "--restore-window", "5s")
	var voters []*devcluster.Process
	for _, name := range f.WaitForCell(lostCell).Voters {
		voters = append(voters, f.FindNode(name))
	}
	devcluster.KillAll(voters...)
	f.enableWithoutLostCell(store.url, "--restore-window", "1h")
	devcluster.KillAll(f.Nodes[6:]...) // The control cell would repeat the change.
	require.NoError(f.t, devcluster.StartAll(voters...))
	f.WaitForCell(lostCell)
}

func TestCellThatMissedALongerWindowReleasesNothingOfIt(t *testing.T) {
	t.Parallel()
	store, f := newDirectoryStore(t), startSeparateCells(t)
	bucket := f.createBucketIn(lostCell, "photos")
	f.missLongerWindow(store)
	f.waitForBackup()
	f.putObject(bucket, "key", "restored")
	instant := formatNow()
	f.putObject(bucket, "key", "current")
	time.Sleep(5*time.Second + grantDelay)
	f.putObject(bucket, "tick", "") // The end of the backup follows the last entry.
	f.waitForBackup()
	require.Empty(t, f.fetchGarbage())

	voters := f.WaitForCell(lostCell).Voters
	for _, name := range voters {
		f.FindNode(name).Kill()
	}
	require.NoError(t, devcluster.StartAll(f.Nodes[6:]...))
	f.destroyDisks(voters...)
	f.WaitForCell(routing.ControlCell)
	f.restoreCell(lostCell)
	f.RequireCLI("bucket", "restore", account+"/"+bucket, "--time", instant, "--confirm")
	require.Equal(t, []string{"key"}, f.listKeys(bucket))
}

func TestRestoredRegionKeepsItsSettings(t *testing.T) {
	t.Parallel()
	store, layout := newDirectoryStore(t), devcluster.Layout{NodeCount: 5, RackCount: 5, CellCount: 1}
	config := devcluster.Config{Layout: layout, InitArguments: []string{"--replicas=5"}}
	source := newFixture(t, devtest.Start(t, config))
	expectedLimits := source.RequireCLI("limit", "set", "acme/logs", "5000")
	expectedAutomation := source.RequireCLI("automation", "cell-limits", "--calls-per-second=30000", "--records=7000")
	source.RequireCLI("garbage", "grace-period", "3h")
	source.RequireCLI("backup", "enable", store.url, "--restore-window", "72h")
	devcluster.KillAll(source.Nodes...)

	restored := fixture{Region: devtest.Start(t, devcluster.Config{Layout: layout, BackupURL: store.url}), t: t}
	require.Equal(t, expectedAutomation, restored.RequireCLI("automation", "resume"))
	restored.waitUntil(func() bool { return restored.RequireCLI("limit", "list") == expectedLimits })
	require.Len(t, restored.WaitForCell(lostCell).Voters, 5)
	require.Contains(t, restored.RequireCLI("backup", "enable", store.url), "restore window of 72h")
	require.Equal(t, 3*time.Hour, restored.fetchBackupStatus().Settings.GarbageGracePeriod.AsDuration())
}

func TestRetirementOfARunningBackupIsAProblemUntilItIsEnabledAgain(t *testing.T) {
	t.Parallel()
	store, f := newDirectoryStore(t), newFixture(t, devtest.Start(t, devcluster.Config{}))
	f.RequireCLI("backup", "enable", store.url)
	stored, err := backup.OpenRegion(store.url, f.fetchBackupStatus().RegionId)
	require.NoError(t, err)
	defer stored.Close()
	// A "backup disable" leaves this if it reaches no cell, on a node whose clock is ahead.
	unapplied := &cellindexv1.RetentionSettings{Revision: uint64(time.Now().Add(time.Hour).UnixMicro())}
	require.NoError(t, stored.RecordRetirement(t.Context(), unapplied, ""))
	f.RequireCLI("limit", "set", "acme", "5000") // A new routing map ends the check interval.
	f.WaitUntil(hasProblem("backup_failing"))
	require.Contains(t, f.RunCLI("backup", "status").Stdout, "marked as retired")

	require.NotContains(t, f.RequireCLI("backup", "enable", store.url), "marked as retired")
	f.RequireCLI("backup", "verify")
	f.waitUntil(func() bool { return f.fetchBackupStatus().RoutingMapProblem == "" })
}
