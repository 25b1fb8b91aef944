package backup_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

// fetchGarbage returns the locations that the region delivers, without acknowledging them.
func (f fixture) fetchGarbage() (locations []string) {
	for request := (&cellindexv1.FetchGarbageRequest{}); ; {
		page, err := f.client.FetchGarbage(f.t.Context(), request)
		require.NoError(f.t, err)
		for _, record := range page.Records {
			locations = append(locations, string(record.Location))
		}
		request.Cursor = page.NextCursor
		if len(request.Cursor) == 0 {
			return locations
		}
	}
}

// resolveOrphan asks for a location that no write has offered, and whose write deadline has passed.
func (f fixture) resolveOrphan(bucket string) cellindexv1.ResolveLocationResponse_State {
	described, err := f.client.GetBucket(f.t.Context(), &cellindexv1.GetBucketRequest{Account: account, Bucket: bucket})
	require.NoError(f.t, err)
	response, err := f.client.ResolveLocation(f.t.Context(), &cellindexv1.ResolveLocationRequest{
		Account: account, Bucket: bucket, BucketId: described.Bucket.BucketId,
		Key: "key", Location: []byte("orphan"), WriteDeadline: 1,
	})
	require.NoError(f.t, err)
	return response.State
}

func TestBucketIsRestoredAfterItWasMovedAndDeleted(t *testing.T) {
	t.Parallel()
	store, f := newDirectoryStore(t), newFixture(t, devtest.Start(t, devcluster.Config{}))
	restoreArguments := func(instant string) []string {
		return []string{"bucket", "restore", "acme/photos", "--time", instant, "--confirm"}
	}
	f.requireFailure(3, "backup is disabled", restoreArguments(formatNow())...)
	beforeBackup := formatNow()
	f.RequireCLI("backup", "enable", store.url)
	beforeCreation := formatNow()
	f.RequireCLI("bucket", "create", "acme/photos")
	f.putObject("photos", "kept", "kept-1")
	f.putObject("photos", "overwritten", "overwritten-1")
	firstTime := formatNow()
	expected := f.RequireCLI("object", "get", "acme/photos/overwritten", "--output", "json")
	f.putObject("photos", "overwritten", "overwritten-2")
	f.RequireCLI("bucket", "move", "acme/photos")
	f.putObject("photos", "added", "added-1")
	secondTime := formatNow()
	for _, key := range f.listKeys("photos") {
		f.RequireCLI("object", "delete", "acme/photos/"+key)
	}
	f.RequireCLI("bucket", "delete", "acme/photos")
	require.NotContains(t, f.RequireCLI("bucket", "list", account), "photos")
	require.Empty(t, f.fetchGarbage())

	devcluster.KillAll(f.Nodes[3:]...) // A bucket restore needs no control cell.
	f.requireFailure(2, "expected an RFC 3339 time", restoreArguments("yesterday")...)
	f.requireFailure(3, "the restore window starts at", restoreArguments(beforeBackup)...)
	f.requireFailure(3, "did not exist then", restoreArguments(beforeCreation)...)
	f.requireFailure(3, "after the cell's current time", restoreArguments("2200-01-01T00:00:00Z")...)
	plan := f.requireFailure(3, "requires --confirm", "bucket", "restore", "acme/photos", "--time", firstTime)
	require.Contains(t, plan.Stdout, "would bring back 2 versions and remove 0")
	require.NotContains(t, f.RequireCLI("bucket", "list", account), "photos")

	f.RequireCLI(restoreArguments(secondTime)...)
	require.Equal(t, []string{"added", "kept", "overwritten"}, f.listKeys("photos"))
	require.Contains(t, f.RequireCLI(restoreArguments(firstTime)...), "brought back 1 versions and removed 2")
	require.Equal(t, []string{"kept", "overwritten"}, f.listKeys("photos"))
	require.JSONEq(t, expected, f.RequireCLI("object", "get", "acme/photos/overwritten", "--output", "json"))
	require.Contains(t, f.RequireCLI("bucket", "list", account), "photos")

	require.NoError(t, devcluster.StartAll(f.Nodes[3:]...)) // Garbage does.
	f.WaitForCell(routing.ControlCell)
	f.RequireCLI("backup", "enable", store.url, "--restore-window", "1s", "--confirm")
	f.waitUntil(func() bool { return len(f.fetchGarbage()) >= 2 })
	require.ElementsMatch(t, []string{"added-1", "overwritten-2"}, f.fetchGarbage())
	f.requireFailure(3, "before the restore window", restoreArguments(secondTime)...)
	// A longer window must not reach back to the freed locations.
	f.RequireCLI("backup", "enable", store.url, "--restore-window", "1h")
	f.requireFailure(3, "the restore window starts at", restoreArguments(secondTime)...)
}

func TestImportedVersionsAreRestoredFromBeforeACellRestore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, devtest.Start(t, devcluster.Config{Layout: devcluster.Layout{CellCount: 1}}))
	f.RequireCLI("backup", "enable", newDirectoryStore(t).url)
	importVersions := func(versionIDs ...string) {
		var lines []byte
		for _, id := range versionIDs {
			lines = fmt.Appendf(lines, `{"key": "k", "versionId": %q, "etag": "e"}`+"\n", id)
		}
		path := filepath.Join(t.TempDir(), "versions.jsonl")
		require.NoError(t, os.WriteFile(path, lines, 0o600))
		f.RequireCLI("bucket", "import", "acme/photos", path, fmt.Sprint("--confirm-count=", len(versionIDs)))
	}
	importVersions("second", "first")
	expected, importTime := f.RequireCLI("bucket", "export", "acme/photos", "-"), formatNow()
	f.RequireCLI("object", "delete", "acme/photos/k", "--version-id", "first")
	f.RequireCLI("object", "delete", "acme/photos/k", "--version-id", "second")
	f.RequireCLI("bucket", "delete", "acme/photos")
	importVersions("first", "other")
	f.waitForBackup()
	f.destroyDisks("node-1", "node-2", "node-3")
	f.restoreCell(lostCell)

	f.RequireCLI("bucket", "restore", "acme/photos", "--time", importTime, "--confirm")
	require.Equal(t, expected, f.RequireCLI("bucket", "export", "acme/photos", "-"))
	f.RequireCLI("object", "get", "acme/photos/k", "--version-id", "first")
	f.RequireCLI("object", "get", "acme/photos/k", "--version-id", "second")
}

func TestGarbageOutlivesAStalledBackup(t *testing.T) {
	t.Parallel()
	store, f := newDirectoryStore(t), newFixture(t, devtest.Start(t, devcluster.Config{}))
	f.RequireCLI("bucket", "create", "acme/photos")
	f.putObject("photos", "key", "backed-up")
	f.RequireCLI("backup", "enable", store.url, "--restore-window", "1s")
	store.stop()
	f.putObject("photos", "key", "not-backed-up")
	time.Sleep(2 * time.Second)
	require.Empty(t, f.fetchGarbage())

	replaceStore := []string{"backup", "enable", newDirectoryStore(t).url, "--restore-window", "1h", "--confirm"}
	f.requireFailure(3, "cannot be marked as retired", replaceStore...)
	f.RequireCLI(append(replaceStore, "--abandon-store")...)
	f.RequireCLI("backup", "verify")
	require.Equal(t, cellindexv1.ResolveLocationResponse_PENDING, f.resolveOrphan("photos"))

	f.requireFailure(3, "requires --confirm", "backup", "disable")
	f.RequireCLI("backup", "disable", "--confirm")
	f.waitUntil(func() bool { return len(f.fetchGarbage()) > 0 })
	require.Equal(t, []string{"backed-up"}, f.fetchGarbage())
	f.waitUntil(func() bool { return f.resolveOrphan("photos") == cellindexv1.ResolveLocationResponse_UNREFERENCED })
}

// grantDelay exceeds two rounds of the control cell, so that a missing release limit explains no withheld garbage.
const grantDelay = 2 * time.Second

func TestGarbageSettingsApplyAtOnceAndReachNewCells(t *testing.T) {
	t.Parallel()
	f := newFixture(t, devtest.Start(t, devcluster.Config{}))
	f.RequireCLI("bucket", "create", "acme/photos")
	f.putObject("photos", "key", "first")
	f.putObject("photos", "key", "second")
	f.waitUntil(func() bool { return len(f.fetchGarbage()) > 0 })
	f.RequireCLI("garbage", "pause")
	require.Empty(t, f.fetchGarbage())
	f.RequireCLI("cell", "add")
	if f.NewClient().Locate(account, "photos") != 3 {
		f.RequireCLI("bucket", "move", "acme/photos", "--to", "cell-003")
	}
	devcluster.KillAll(f.Nodes...)
	require.NoError(t, devcluster.StartAll(f.ListDataNodes()...))
	f.WaitUntil(devcluster.IsServing)
	require.NoError(t, devcluster.StartAll(f.Nodes[3:]...))
	f.WaitForCell(routing.ControlCell)
	time.Sleep(grantDelay)
	require.Empty(t, f.fetchGarbage())

	f.RequireCLI("garbage", "grace-period", "1h")
	f.RequireCLI("garbage", "resume")
	time.Sleep(grantDelay)
	require.Empty(t, f.fetchGarbage())
	f.requireFailure(2, "grace period is -1s", "garbage", "grace-period", "--", "-1s")
	f.RequireCLI("garbage", "grace-period", "0s", "--confirm")
	f.waitUntil(func() bool { return len(f.fetchGarbage()) > 0 })
	require.Equal(t, []string{"first"}, f.fetchGarbage())
}

func TestRestoresAgreeWithTheDataPlaneModel(t *testing.T) {
	t.Parallel()
	arguments := []string{"verify", "restores", "--duration", "10s", "--data-dir", t.TempDir()}
	output, err := exec.CommandContext(t.Context(), devtest.GetBinary(t), arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}
