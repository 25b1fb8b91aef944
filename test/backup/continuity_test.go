package backup_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

// requireNoGap runs changeMembers while the store is down, and then restores a bucket to a time of that outage.
func requireNoGap(t *testing.T, changeMembers func(f fixture)) fixture {
	store := newDirectoryStore(t)
	f, bucket := startOneCell(t)
	f.RequireCLI("backup", "enable", store.url)
	firstRestorable := f.fetchBackupStatus().Cells[0].RestorableFrom.AsTime()
	store.stop()
	f.putObject(bucket, "during", "during")
	instant := formatNow()
	changeMembers(f)
	store.restart()

	f.putObject(bucket, "after", "after")
	f.waitForBackup()
	require.Equal(t, firstRestorable, f.fetchBackupStatus().Cells[0].RestorableFrom.AsTime())
	f.RequireCLI("bucket", "restore", account+"/"+bucket, "--time", instant, "--confirm")
	require.Equal(t, []string{"during"}, f.listKeys(bucket))
	return f
}

func TestRebuiltMemberThatLeadsLeavesNoGap(t *testing.T) {
	t.Parallel()
	requireNoGap(t, func(f fixture) {
		for _, name := range []string{"node-1", "node-2"} {
			f.destroyDisks(name)
			f.WaitUntil(devcluster.IsFullyReplicated)
		}
		f.RequireCLI("maintenance", "begin", "node-3")
		require.NotEqual(t, "node-3", f.WaitForCell(lostCell).Leader)
	})
}

func TestDrainKeepsTheLastMemberWithEntriesThatTheBackupLacks(t *testing.T) {
	t.Parallel()
	hasOldVoters := func(expectedCount int) func(*cellindexv1.RegionStatus) bool {
		return func(region *cellindexv1.RegionStatus) bool {
			isNew := func(node string) bool { return node > "node-3" }
			return region.Cells[0].Serving && len(slices.DeleteFunc(region.Cells[0].Voters, isNew)) == expectedCount
		}
	}
	f := requireNoGap(t, func(f fixture) {
		for i := 1; i <= 3; i++ {
			_, err := f.AddNode(fmt.Sprint("node-", 3+i), fmt.Sprint("rack-", i))
			require.NoError(t, err)
		}
		f.WaitUntil(func(region *cellindexv1.RegionStatus) bool { return len(region.Nodes) == len(f.Nodes) })
		f.RequireCLI("node", "drain", "node-1")
		f.RequireCLI("node", "drain", "node-2")
		f.requireFailure(4, "4s", "node", "drain", "node-3", "--confirm-count", "3", "--wait-timeout", "4s")
	})
	f.WaitUntil(hasOldVoters(0))
}

func TestLagOfANewLeaderIsNotTheAgeOfTheBackup(t *testing.T) {
	t.Parallel()
	store := newDirectoryStore(t)
	f, bucket := startOneCell(t)
	f.RequireCLI("backup", "enable", store.url)
	defer f.startWriter(bucket)()
	backedUpTime := time.Now()
	f.waitForBackup()
	f.waitForBackup() // The followers have then heard of the first upload.
	store.stop()
	f.waitUntil(func() bool { return f.fetchBackupStatus().Cells[0].Lag.AsDuration() > 4*time.Second })
	leader := f.WaitForCell(lostCell).Leader
	f.FindNode(leader).Kill()
	f.WaitUntil(func(region *cellindexv1.RegionStatus) bool {
		return region.Cells[0].Serving && region.Cells[0].Leader != leader
	})

	var status *cellindexv1.CellBackupStatus
	f.waitUntil(func() bool {
		status = f.fetchBackupStatus().Cells[0]
		require.Less(t, status.Lag.AsDuration(), time.Since(backedUpTime))
		return status.Problem != ""
	})
	require.Greater(t, status.Lag.AsDuration(), 3*time.Second, "the lag must not restart with the term")
}

func TestUploadIntervalLimitsTheNumberOfSegments(t *testing.T) {
	t.Parallel()
	store := newDirectoryStore(t)
	f, bucket := startOneCell(t)
	f.requireFailure(2, "expected 1s to 1m0s", "backup", "enable", store.url, "--upload-interval", "1h")
	f.RequireCLI("backup", "enable", store.url, "--upload-interval", "1m")
	require.Contains(t, f.RequireCLI("backup", "enable", store.url), "every 1m0s")
	expected, stopWriter := listBlobs(t, store, "segments/*"), f.startWriter(bucket)
	time.Sleep(3 * time.Second)
	stopWriter()
	require.Equal(t, expected, listBlobs(t, store, "segments/*"))

	f.RequireCLI("bucket", "restore", account+"/"+bucket, "--time", formatNow(), "--confirm")
}
