// Package s3test runs an S3-compatible server on loopback for tests.
package s3test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/devcluster"
)

const accessKey, secretKey = "test-access-key", "test-secret-key"

// SetCredentials gives this process and its children the credentials of every test server.
// Call it from TestMain.
func SetCredentials() {
	_, _ = os.Setenv("AWS_ACCESS_KEY_ID", accessKey), os.Setenv("AWS_SECRET_ACCESS_KEY", secretKey)
	_ = os.Unsetenv("AWS_SESSION_TOKEN")
}

// Start returns the URL of an empty prefix, and its server. It skips the test if versitygw
// is not installed, unless CI is set.
func Start(t testing.TB) (storeURL string, server *devcluster.Process) {
	if _, err := exec.LookPath("versitygw"); err != nil && os.Getenv("CI") == "" {
		t.Skip("versitygw is not installed; run 'make install-s3-server'")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address, root := listener.Addr().String(), t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(root, "backups"), 0o700))
	server = &devcluster.Process{
		Name:    "versitygw",
		LogFile: filepath.Join(t.TempDir(), "log"),
		Command: []string{
			"versitygw", "--quiet", "--port", address, "--access", accessKey, "--secret", secretKey,
			"posix", "--nometa", root,
		},
	}
	require.NoError(t, listener.Close())
	require.NoError(t, server.Start())
	t.Cleanup(server.Kill)
	require.Eventually(t, func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	}, time.Minute, 10*time.Millisecond)
	return "s3://backups/index?region=us-east-1&endpoint=http://" + address, server
}

// StartWithProxy is like Start, but passes each request to intercept first, which may change or answer it.
func StartWithProxy(t testing.TB, intercept func(http.ResponseWriter, *http.Request) (isAnswered bool)) string {
	storeURL, _ := Start(t)
	_, endpoint, _ := strings.Cut(storeURL, "endpoint=")
	target, err := url.Parse(endpoint)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !intercept(response, request) {
			proxy.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(server.Close)
	return strings.Replace(storeURL, endpoint, server.URL, 1)
}

// RefuseRequest answers request with an S3 error.
func RefuseRequest(response http.ResponseWriter, request *http.Request, status int, code, message string) {
	_, _ = io.Copy(io.Discard, request.Body)
	response.WriteHeader(status)
	_, _ = fmt.Fprintf(response, "<Error><Code>%s</Code><Message>%s</Message></Error>", code, message)
}
