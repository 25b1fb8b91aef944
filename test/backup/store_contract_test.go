package backup_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/storage/blob"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

// cuttingProxy ends responses to GET halfway: every second one for each URL, or all of them.
type cuttingProxy struct {
	cutsAlternately, cutsAll atomic.Bool
	// isLengthShortened ends each response as if it were complete.
	isLengthShortened bool

	mutex             sync.Mutex
	requestCountByURL map[string]int
}

func (p *cuttingProxy) shouldCut(request *http.Request) bool {
	if request.Method != http.MethodGet || !p.cutsAlternately.Load() {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requestCountByURL[request.URL.String()]++
	return p.requestCountByURL[request.URL.String()]%2 == 1 || p.cutsAll.Load()
}

func (p *cuttingProxy) cutResponse(response *http.Response) error {
	if !p.shouldCut(response.Request) {
		return nil
	}
	body, err := io.ReadAll(response.Body)
	end := io.ErrUnexpectedEOF
	if p.isLengthShortened {
		end, response.ContentLength = io.EOF, int64(len(body)/2)
		response.Header.Set("Content-Length", fmt.Sprint(response.ContentLength))
	}
	response.Body = io.NopCloser(io.MultiReader(strings.NewReader(string(body[:len(body)/2])), iotest.ErrReader(end)))
	return err
}

// start returns the URL of an empty store behind the proxy.
func (p *cuttingProxy) start(t *testing.T) string {
	storeURL := newS3Store(t).url
	_, endpoint, _ := strings.Cut(storeURL, "endpoint=")
	p.requestCountByURL = map[string]int{}
	server := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host, _ = strings.Cut(endpoint, "://")
		},
		ModifyResponse: p.cutResponse,
		FlushInterval:  -1,
	})
	t.Cleanup(server.Close)
	return strings.Replace(storeURL, endpoint, server.URL, 1)
}

func TestResponsesThatAreCutHalfwayAreRequestedAgain(t *testing.T) {
	t.Parallel()
	proxies := map[string]*cuttingProxy{"closed connection": {}, "short body": {isLengthShortened: true}}
	for name, proxy := range proxies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			storeURL, layout := proxy.start(t), devcluster.Layout{CellCount: 1}
			f := newFixture(t, devtest.Start(t, devcluster.Config{Layout: layout}))
			bucket := f.createBucketIn(1, "photos")
			f.putObject(bucket, "early", "early")
			f.RequireCLI("backup", "enable", storeURL)
			f.waitForBackup()
			restoreTime := formatNow()
			f.putObject(bucket, "late", "late")
			f.waitForBackup()

			proxy.cutsAlternately.Store(true)
			f.RequireCLI("bucket", "restore", account+"/"+bucket, "--time", restoreTime, "--confirm")
			require.Equal(t, []string{"early"}, f.listKeys(bucket))
			f.waitForBackup()
			devcluster.KillAll(f.Nodes...)
			f.RequireCLI("backup", "verify", storeURL)
			restored := newFixture(t, devtest.Start(t, devcluster.Config{Layout: layout, BackupURL: storeURL}))
			require.Equal(t, []string{"early"}, restored.listKeys(bucket))

			proxy.cutsAll.Store(true)
			f.requireFailure(1, "the transfer was interrupted", "backup", "verify", storeURL)
			require.ErrorContains(t, tryRegionRestore(t, storeURL), "exit status 1")
		})
	}
}

func TestBackupIsFoundAmongOtherFiles(t *testing.T) {
	t.Parallel()
	storeURL := newS3Store(t).url
	f := newFixture(t, devtest.Start(t, devcluster.Config{Layout: devcluster.Layout{CellCount: 1}}))
	f.RequireCLI("backup", "enable", storeURL)
	f.waitForBackup()
	store, err := blob.Open(storeURL)
	require.NoError(t, err)
	defer store.Close()
	putBlobs := func(count int, format string) {
		f.runCalls(count, func(ctx context.Context, i int) error {
			return store.Put(ctx, fmt.Sprintf(format, i), blob.NewContent([]byte("other")))
		})
	}

	// The file sorts after the backup's directory, but a response has its files first.
	putBlobs(2*blob.PageSize-1, "0-%04d/file")
	putBlobs(1, "~note%d")
	f.RequireCLI("backup", "verify", storeURL)

	// This file ends the second page. S3 lists it before the directory, although it sorts after that name.
	putBlobs(1, f.fetchBackupStatus().RegionId+".%d.txt")
	f.RequireCLI("backup", "verify", storeURL)
}
