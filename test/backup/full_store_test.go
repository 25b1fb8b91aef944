package backup_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

const fullStoreMessage = "No space left on device."

// startFillableStore returns the URL of an S3-compatible store that refuses every PUT while isFull is set.
func startFillableStore(t *testing.T, isFull *atomic.Bool) string {
	storeURL := newS3Store(t).url
	_, endpoint, _ := strings.Cut(storeURL, "endpoint=")
	target, err := url.Parse(endpoint)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPut || !isFull.Load() {
			proxy.ServeHTTP(response, request)
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		response.WriteHeader(http.StatusInsufficientStorage)
		_, _ = io.WriteString(response,
			"<Error><Code>InsufficientStorage</Code><Message>"+fullStoreMessage+"</Message></Error>")
	}))
	t.Cleanup(server.Close)
	return strings.Replace(storeURL, endpoint, server.URL, 1)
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
