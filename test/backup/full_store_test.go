package backup_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
	"github.com/vokara/cellindex/internal/testing/s3test"
)

const fullStoreMessage = "No space left on device."

// startFillableStore returns the URL of an S3-compatible store that refuses every PUT while isFull is set.
func startFillableStore(t *testing.T, isFull *atomic.Bool) string {
	return s3test.StartWithProxy(t, func(response http.ResponseWriter, request *http.Request) bool {
		if request.Method != http.MethodPut || !isFull.Load() {
			return false
		}
		s3test.RefuseRequest(response, request, http.StatusInsufficientStorage, "InsufficientStorage", fullStoreMessage)
		return true
	})
}

func TestFullStoreIsReportedAndCatchesUpWithoutAGap(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	storeURL := startFillableStore(t, &isFull)
	f := newFixture(t, devtest.Start(t, devcluster.Config{Layout: devcluster.Layout{CellCount: 1}}))
	bucket := f.createBucketIn(lostCell, "photos")
	f.RequireCLI("backup", "enable", storeURL)
	f.putObject(bucket, "before", "before")
	f.waitForBackup()
	firstRestorable := f.fetchBackupStatus().Cells[0].RestorableFrom.AsTime()

	isFull.Store(true)
	f.putObject(bucket, "during", "during")
	acknowledgementTime := time.Now()
	f.waitUntil(func() bool { return strings.Contains(f.fetchBackupStatus().Cells[0].Problem, fullStoreMessage) })
	require.True(t, f.fetchBackupStatus().Cells[0].RestorableUntil.AsTime().Before(acknowledgementTime))
	f.putObject(bucket, "reported", "reported")

	isFull.Store(false)
	f.waitForBackup()
	f.waitUntil(func() bool { return f.fetchBackupStatus().Cells[0].Problem == "" })
	require.Equal(t, firstRestorable, f.fetchBackupStatus().Cells[0].RestorableFrom.AsTime())
	f.RequireCLI("backup", "verify")
	f.destroyDisks("node-1", "node-2", "node-3")
	f.restoreCell(lostCell)
	require.Equal(t, []string{"before", "during", "reported"}, f.listKeys(bucket))
}
