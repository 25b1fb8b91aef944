package blob_test

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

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
	requireListing := func(directory, startAfter string, expected ...string) {
		t.Helper()
		actual, err := store.List(ctx, directory, startAfter)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	for path, expected := range map[string]string{"a/log/1": "first", "a/log/2": "", "a/log/3": "3", "b/1": "b"} {
		require.NoError(t, store.Put(ctx, path, strings.NewReader(expected), int64(len(expected))))
		content, err := store.Get(ctx, path)
		require.NoError(t, err)
		actual, err := io.ReadAll(content)
		require.NoError(t, errors.Join(err, content.Close()))
		require.Equal(t, expected, string(actual))
	}
	failing := io.MultiReader(strings.NewReader("part"), iotest.ErrReader(io.ErrClosedPipe))
	require.Error(t, store.Put(ctx, "a/log/4", failing, 10))
	requireListing("", "", "a", "b")
	requireListing("a/log", "1", "2", "3")
	requireListing("absent", "")

	for range 2 {
		require.NoError(t, store.Delete(ctx, "a/log/2"))
	}
	requireListing("a/log", "", "1", "3")
	_, err = store.Get(ctx, "a/log/2")
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestDirectoryIsNotCreatedByAWrite(t *testing.T) {
	root := filepath.Join(t.TempDir(), "unmounted")
	store, err := blob.Open("file://" + root)
	require.NoError(t, err)
	require.Error(t, store.Put(t.Context(), "a/1", strings.NewReader(""), 0))
	_, err = store.List(t.Context(), "a", "")
	require.Error(t, err)
	require.NoDirExists(t, root)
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
