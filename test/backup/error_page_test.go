package backup_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

func TestErrorPageWithInvalidUTF8IsReportedAsABackupFailure(t *testing.T) {
	t.Parallel()
	storeURL, err := url.Parse(newS3Store(t).url)
	require.NoError(t, err)
	parameters := storeURL.Query()
	endpoint, err := url.Parse(parameters.Get("endpoint"))
	require.NoError(t, err)
	var isFailing atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isFailing.Load() {
			http.Error(writer, "acc\xe8s interdit", http.StatusBadRequest)
			return
		}
		httputil.NewSingleHostReverseProxy(endpoint).ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	parameters.Set("endpoint", proxy.URL)
	storeURL.RawQuery = parameters.Encode()
	f := newFixture(t, devtest.Start(t, devcluster.Config{}))
	f.RequireCLI("backup", "enable", storeURL.String())

	isFailing.Store(true)
	f.RequireCLI("bucket", "create", "acme/photos")
	f.waitUntil(func() bool { return strings.Contains(f.RunCLI("status", "--output", "json").Stdout, "interdit") })
	f.WaitUntil(devcluster.IsFullyReplicated)
}
