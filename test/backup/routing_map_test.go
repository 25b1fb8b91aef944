package backup_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/storage/blob"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
	"github.com/vokara/cellindex/internal/testing/s3test"
)

func startStoreThatRefusesMaps(t *testing.T, refusesMaps *atomic.Bool) (url string) {
	return s3test.StartWithProxy(t, func(response http.ResponseWriter, request *http.Request) bool {
		isMapUpload := request.Method == http.MethodPut && strings.Contains(request.URL.Path, "/routing-maps/")
		isRefused := isMapUpload && refusesMaps.Load()
		if isRefused {
			s3test.RefuseRequest(response, request, http.StatusForbidden, "AccessDenied", "Access denied.")
		}
		return isRefused
	})
}

func TestBucketIsRestoredWhenTheStoredMapNamesARemovedCell(t *testing.T) {
	t.Parallel()
	var refusesMaps atomic.Bool
	storeURL, f := startStoreThatRefusesMaps(t, &refusesMaps), newFixture(t, devtest.Start(t, devcluster.Config{}))
	bucket := f.createBucketIn(otherCell, "moved")
	f.RequireCLI("backup", "enable", storeURL)
	refusesMaps.Store(true)
	f.RequireCLI("cell", "remove", otherCell.String())
	f.waitForBackup() // The replicas of the removed cell stop meanwhile.
	f.putObject(bucket, "kept", "kept")
	instant := formatNow()
	refusesMaps.Store(false)
	f.putObject(bucket, "undone", "undone")
	f.waitForBackup()
	f.RequireCLI("bucket", "restore", account+"/"+bucket, "--time", instant, "--confirm")
	require.Equal(t, []string{"kept"}, f.listKeys(bucket))
}

func TestRegionIsRestoredWithACellThatNoStoredMapLists(t *testing.T) {
	t.Parallel()
	var refusesMaps atomic.Bool
	storeURL := startStoreThatRefusesMaps(t, &refusesMaps)
	f, _ := startOneCell(t)
	f.RequireCLI("backup", "enable", storeURL)
	store, err := blob.Open(storeURL)
	require.NoError(t, err)
	defer store.Close()
	mapsDirectory := f.fetchBackupStatus().RegionId + "/routing-maps"
	earlierMaps, err := store.List(t.Context(), mapsDirectory, "")
	require.NoError(t, err)
	f.RequireCLI("cell", "add")
	refusesMaps.Store(true)
	f.RequireCLI("limit", "set", account, "5000") // The control cell now fails to store its map.
	f.WaitUntil(hasProblem("backup_failing"))
	laterMaps, err := store.List(t.Context(), mapsDirectory, earlierMaps[0].Name)
	require.NoError(t, err)
	for _, entry := range laterMaps {
		require.NoError(t, store.Delete(t.Context(), mapsDirectory+"/"+entry.Name))
	}
	f = newFixture(t, f.Region)
	bucket := f.createBucketIn(otherCell, "added")
	f.putObject(bucket, "key", "key")
	f.waitForBackup()
	require.Contains(t, f.RequireCLI("backup", "status"), "Access denied.")
	f.waitUntil(func() bool {
		result := f.RunCLI("backup", "verify")
		require.Contains(t, result.Stdout, "cell-002")
		return strings.Contains(result.Stderr, "the backup lacks routing map")
	})

	f.wipeRegion()
	f.RequireCLI(f.requireLossRefusal("the backup lacks routing map", "init", unverified, "--from-backup", storeURL)...)
	restored := newFixture(t, f.Region)
	restored.requireOneOwnerOfEachSpan()
	require.Equal(t, []string{"key"}, restored.listKeys(bucket))
}

func TestRegionRestoreRefusesAnEarlierRoutingMapUntilItIsAccepted(t *testing.T) {
	t.Parallel()
	store := newDirectoryStore(t)
	f, _ := startOneCell(t)
	f.RequireCLI("backup", "enable", store.url)
	f.waitForBackup()
	f.RequireCLI("limit", "set", "acme", "5000")
	f.waitForBackup()
	f.waitForBackup() // The control cell has then written its map.
	f.wipeRegion()
	maps, err := filepath.Glob(filepath.Join(store.directory, "*", "routing-maps", "*"))
	require.NoError(t, err)
	removeAll(t, maps[len(maps)-1])

	f.requireFailure(1, "the backup lacks routing map", "backup", "verify", store.url)
	f.RequireCLI(f.requireLossRefusal("loses the changes of its settings",
		"init", unverified, "--from-backup", store.url)...)
}

func TestDamageInTheBackupOfARemovedCellIsAProblemUntilTheFileIsBack(t *testing.T) {
	t.Parallel()
	store, f := newDirectoryStore(t), newFixture(t, devtest.Start(t, devcluster.Config{}))
	f.enableCheckedBackup(store)
	f.RequireCLI("cell", "remove", lostCell.String())
	for _, kind := range []string{"segments/*", "snapshots"} {
		paths := listBlobs(t, store, kind)
		path := paths[max(len(paths)-2, 0)]
		intact := readFile(t, path)
		removeAll(t, path)
		f.WaitUntil(hasProblem("backup_failing"))
		require.Contains(t, f.RequireCLI("backup", "status"), "needs a removed cell")
		require.NoError(t, os.WriteFile(path, intact, 0o600))
		f.waitUntil(func() bool { return f.fetchBackupStatus().RoutingMapProblem == "" })
	}
}

func TestVerificationCoversARemovedCell(t *testing.T) {
	t.Parallel()
	store, f := newDirectoryStore(t), newFixture(t, devtest.Start(t, devcluster.Config{}))
	f.RequireCLI("backup", "enable", store.url)
	regionDirectory := filepath.Join(store.directory, f.fetchBackupStatus().RegionId)
	f.RequireCLI("cell", "remove", "cell-002")
	f.waitForBackup()
	f.waitForBackup() // The control cell has then written its map.
	require.Contains(t, f.RequireCLI("backup", "verify"), "cell-002")
	f.wipeRegion()
	require.Contains(t, f.RequireCLI("init", unverified, "--from-backup", store.url), "with 1 cell")

	require.NoError(t, os.RemoveAll(filepath.Join(regionDirectory, "cell-002")))
	failure := f.requireFailure(1, "failed verification", "backup", "verify", store.url)
	require.Contains(t, failure.Stdout, "cell-002 is not restorable")
}
