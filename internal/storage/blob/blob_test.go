package blob_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/vokara/cellindex/internal/storage/blob"
	"github.com/vokara/cellindex/internal/testing/s3test"
)

func TestMain(m *testing.M) {
	s3test.SetCredentials()
	m.Run()
}

func TestDirectory(t *testing.T) { checkStore(t, "file://"+t.TempDir()+"/new directory") }

func TestBucket(t *testing.T) {
	url, _ := s3test.Start(t)
	checkStore(t, url)
	absent, err := blob.Open(strings.Replace(url, "backups", "absent", 1))
	require.NoError(t, err)
	require.ErrorContains(t, absent.Prepare(t.Context()), "bucket does not exist")
}

func checkStore(t *testing.T, url string) {
	ctx := t.Context()
	store, err := blob.Open(url)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Prepare(ctx))
	listPage := store.List
	requireListing := func(directory, startAfter string, expected ...string) {
		t.Helper()
		page, err := listPage(ctx, directory, startAfter)
		require.NoError(t, err)
		var actual []string
		for _, entry := range page {
			actual = append(actual, fmt.Sprint(entry.Name, ":", entry.Size))
		}
		require.Equal(t, expected, actual)
	}
	for path, expected := range map[string]string{"a/log/1": "first", "a/log/2": "", "a/log/3": "3", "b/1": "b"} {
		require.NoError(t, store.Put(ctx, path, blob.NewContent([]byte(expected))))
		content, err := store.Get(ctx, path)
		require.NoError(t, err)
		actual, err := io.ReadAll(content)
		require.NoError(t, errors.Join(err, content.Close()))
		require.Equal(t, expected, string(actual))
	}
	require.Error(t, store.Put(ctx, "a/log/4", blob.Content{Source: strings.NewReader("part"), Size: 10}))
	requireListing("", "", "a/:0", "b/:0")
	requireListing("", "a/", "b/:0")
	requireListing("a/log", "1", "2:0", "3:1")
	requireListing("absent", "")

	for range 2 {
		require.NoError(t, store.Delete(ctx, "a/log/2"))
	}
	requireListing("a/log", "", "1:5", "3:1")
	_, err = store.Get(ctx, "a/log/2")
	require.ErrorIs(t, err, fs.ErrNotExist)

	require.NoError(t, store.OpenSubdirectory("b").Put(ctx, "2", blob.NewContent(nil)))
	requireListing("b", "", "1:1", "2:0")

	listPage = store.ListTree
	requireListing("", "", "a/log/1:5", "a/log/3:1", "b/1:1", "b/2:0")
	requireListing("", "a/log/1", "a/log/3:1", "b/1:1", "b/2:0")
	requireListing("", "b/1", "b/2:0")
	requireListing("a", "", "log/1:5", "log/3:1")
	requireListing("absent", "")
}

func openStore(t *testing.T, url string) blob.Store {
	store, err := blob.Open(url)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

func TestEveryCallFailsBelowAnEmptyMountPoint(t *testing.T) {
	mountPoint := t.TempDir()
	store := openStore(t, "file://"+mountPoint).OpenSubdirectory("region")
	_, listErr := store.List(t.Context(), "a", "")
	_, getErr := store.Get(t.Context(), "a/1")
	putErr, deleteErr := store.Put(t.Context(), "a/1", blob.NewContent(nil)), store.Delete(t.Context(), "a/1")
	for _, err := range []error{listErr, getErr, putErr, deleteErr} {
		require.ErrorContains(t, err, "mount its file system")
		require.NotErrorIs(t, err, fs.ErrNotExist)
	}
	require.NoDirExists(t, filepath.Join(mountPoint, "region"))
}

// A FIFO blocks like a file whose NFS server stops between the open and the read.
func TestBlockedReadOfAFileEndsWithItsContext(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, syscall.Mkfifo(filepath.Join(root, "blob"), 0o600))
	writer, err := os.OpenFile(filepath.Join(root, "blob"), os.O_RDWR, 0)
	require.NoError(t, err)
	defer writer.Close()
	ctx, cancel := context.WithCancel(t.Context())
	content, err := openStore(t, "file://"+root).Get(ctx, "blob")
	cancel()
	require.NoError(t, err)
	_, err = io.ReadAll(content)
	require.ErrorIs(t, err, context.Canceled)
}

// Opening a FIFO without a writer blocks like a file system without its server.
func TestBlockedCallsToADirectoryAreBounded(t *testing.T) {
	const fileCount, callsPerFile = 40, 5
	root := t.TempDir()
	getBlob := func(name string, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		_, err := openStore(t, "file://"+root).Get(ctx, name)
		return err
	}
	for i := range fileCount {
		require.NoError(t, syscall.Mkfifo(filepath.Join(root, fmt.Sprint(i)), 0o600))
	}
	for range fileCount * callsPerFile {
		require.Error(t, getBlob("0", 10*time.Millisecond))
	}
	require.ErrorIs(t, getBlob("absent", time.Minute), fs.ErrNotExist, "one file does not block the store")
	for i := range fileCount * callsPerFile {
		require.Error(t, getBlob(fmt.Sprint(i%fileCount), 10*time.Millisecond))
	}
	require.ErrorContains(t, getBlob("absent", time.Minute), "64 earlier calls")

	for i := range fileCount {
		writer, err := os.OpenFile(filepath.Join(root, fmt.Sprint(i)), os.O_RDWR, 0)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, writer.Close()) })
	}
	isAvailable := func() bool { return errors.Is(getBlob("absent", time.Minute), fs.ErrNotExist) }
	require.Eventually(t, isAvailable, time.Minute, time.Millisecond)
}

func TestUploadWithAFlippedBitIsNotStored(t *testing.T) {
	store := openStore(t, s3test.StartWithProxy(t, func(_ http.ResponseWriter, request *http.Request) bool {
		if body, _ := io.ReadAll(request.Body); len(body) > 0 {
			body[len(body)/2] ^= 1
			request.Body = io.NopCloser(bytes.NewReader(body))
		}
		return false
	}))
	require.ErrorContains(t, store.Put(t.Context(), "blob", blob.NewContent(make([]byte, 1000))), "Content-MD5")
	_, err := store.Get(t.Context(), "blob")
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestRateLimitedUploadIsRetriedAfterSlowDown(t *testing.T) {
	var requestCount atomic.Int64
	store := openStore(t, s3test.StartWithProxy(t, func(response http.ResponseWriter, request *http.Request) bool {
		isFirst := requestCount.Add(1) == 1
		if isFirst {
			s3test.RefuseRequest(response, request, http.StatusServiceUnavailable, "SlowDown", "Reduce the rate.")
		}
		return isFirst
	}))
	content := blob.NewContent(make([]byte, 1000))
	content.Limiter = rate.NewLimiter(1<<20, 100)
	require.NoError(t, store.Put(t.Context(), "blob", content))
	require.EqualValues(t, 2, requestCount.Load())
}

func TestInvalidURLsAreRefused(t *testing.T) {
	for url, expected := range map[string]string{
		"/mnt/backup":                       "expected file:///DIRECTORY or s3://BUCKET/PREFIX",
		"file://relative/path":              "expected an absolute path",
		"file:///mnt/a#b":                   "expected %23",
		"s3://user:hidden@backups":          "the URL has credentials",
		"s3://backups?secret=hidden":        `has the parameter "secret"`,
		"s3://backups?endpoint=127.0.0.1:1": "expected http://HOST:PORT",
		"s3:///prefix":                      `bucket ""`,
	} {
		_, err := blob.Open(url)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "hidden")
	}
}

func TestPageOfAProxyIsNeitherAnEmptyListingNorAStoredUpload(t *testing.T) {
	const page = "<html><body>Under maintenance</body></html>"
	for name, reply := range map[string]struct{ etag, body string }{
		"generated page": {"", page},
		"static page":    {`"6b42b550-19"`, page},
		"empty response": {"", ""},
		"empty page":     {`"6b42bfad-0"`, ""},
		"empty S3 blob":  {`"d41d8cd98f00b204e9800998ecf8427e"`, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
				response.Header().Set("ETag", reply.etag)
				response.Header().Set("Last-Modified", "Mon, 01 Jan 2024 00:00:00 GMT")
				_, _ = io.WriteString(response, reply.body)
			}))
			defer proxy.Close()
			store := openStore(t, "s3://backups?region=us-east-1&endpoint="+proxy.URL)
			expectedError := "expected no body"
			if reply.body == "" {
				expectedError = "expected a ListBucketResult" // A listing confirms a doubtful upload.
			}
			for _, content := range []string{"1", ""} {
				err := store.Put(t.Context(), "a/1", blob.NewContent([]byte(content)))
				require.ErrorContains(t, err, expectedError)
			}
			_, err := store.List(t.Context(), "a", "")
			require.ErrorContains(t, err, "expected a ListBucketResult")
		})
	}
}

func TestUploadThatOnlyAProxyHasAnsweredFails(t *testing.T) {
	var isDropping atomic.Bool
	store := openStore(t, s3test.StartWithProxy(t, func(response http.ResponseWriter, request *http.Request) bool {
		if !isDropping.Load() || request.Method != http.MethodPut {
			return false
		}
		response.Header().Set("ETag", `"6b42bfad-0"`)
		return true
	}))
	require.NoError(t, store.Put(t.Context(), "a/10", blob.NewContent([]byte("old"))))
	isDropping.Store(true)
	for _, upload := range []struct{ path, content string }{{"a/1", "old"}, {"a/10", "new"}, {"a/10", ""}, {"b", ""}} {
		err := store.Put(t.Context(), upload.path, blob.NewContent([]byte(upload.content)))
		require.ErrorContains(t, err, "the store lacks the content", upload)
	}
}

func TestBucketBehindAProxyThatChangesETags(t *testing.T) {
	for name, etag := range map[string]string{"removed": "", "not the MD5": `"0123456789abcdef0123456789abcdef"`} {
		t.Run(name, func(t *testing.T) {
			storeURL, _ := s3test.Start(t)
			_, endpoint, _ := strings.Cut(storeURL, "endpoint=")
			proxy := httptest.NewServer(&httputil.ReverseProxy{
				Rewrite: func(request *httputil.ProxyRequest) {
					request.Out.URL.Scheme, request.Out.URL.Host, _ = strings.Cut(endpoint, "://")
				},
				ModifyResponse: func(response *http.Response) error {
					response.Header.Set("ETag", etag)
					return nil
				},
			})
			defer proxy.Close()
			checkStore(t, strings.Replace(storeURL, endpoint, proxy.URL, 1))
		})
	}
}

func TestPageOfAProxyIsNotCachedAsTheRegion(t *testing.T) {
	t.Setenv("AWS_REGION", "")
	var isAvailable atomic.Bool
	storeURL := s3test.StartWithProxy(t, func(response http.ResponseWriter, _ *http.Request) bool {
		if isAvailable.Load() {
			return false
		}
		_, _ = io.WriteString(response, "<h1>Down for maintenance, back at 10:00</h1>")
		return true
	})
	store := openStore(t, strings.Replace(storeURL, "region=us-east-1&", "", 1))
	require.Error(t, store.Prepare(t.Context()))
	isAvailable.Store(true)
	require.NoError(t, store.Prepare(t.Context()))
}
