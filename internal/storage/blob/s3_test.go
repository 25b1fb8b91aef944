package blob_test

import (
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/storage/blob"
	"github.com/vokara/cellindex/internal/testing/s3test"
)

func TestDeletionWithoutStatus204IsConfirmedByAListing(t *testing.T) {
	for name, answer := range map[string]http.HandlerFunc{
		"NoSuchKey": func(response http.ResponseWriter, request *http.Request) {
			s3test.RefuseRequest(response, request, http.StatusNotFound, "NoSuchKey", "The key does not exist.")
		},
		"page with status 404": http.NotFound,
		"empty status 200":     func(http.ResponseWriter, *http.Request) {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := openStoreWithDeleteHandler(t, answer)
			require.NoError(t, store.Delete(t.Context(), "a/1"))
			require.NoError(t, store.Delete(t.Context(), "a"))
			require.ErrorContains(t, store.Delete(t.Context(), "a/10"), "the store still lists the blob")
		})
	}
}

func TestPageOfAProxyIsNotADeletion(t *testing.T) {
	store := openStoreWithDeleteHandler(t, func(response http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(response, "<html><body>Under maintenance</body></html>")
	})
	require.ErrorContains(t, store.Delete(t.Context(), "a/10"), "expected no body")
}

// openStoreWithDeleteHandler returns a store with the blob a/10.
func openStoreWithDeleteHandler(t *testing.T, handleDelete http.HandlerFunc) blob.Store {
	store := openStore(t, s3test.StartWithProxy(t, func(response http.ResponseWriter, request *http.Request) bool {
		if request.Method == http.MethodDelete {
			handleDelete(response, request)
		}
		return request.Method == http.MethodDelete
	}))
	require.NoError(t, store.Put(t.Context(), "a/10", blob.NewContent([]byte("content"))))
	return store
}

func TestRefusalOfAnUnsignedRequestNamesTheMissingCredentials(t *testing.T) {
	const keyLine, secretLine = "aws_access_key_id = test-access-key\n", "aws_secret_access_key = test-secret-key\n"
	var isSigned atomic.Bool
	storeURL := s3test.StartWithProxy(t, func(response http.ResponseWriter, request *http.Request) bool {
		if isSigned.Store(request.Header.Get("Authorization") != ""); !isSigned.Load() {
			s3test.RefuseRequest(response, request, http.StatusForbidden, "AccessDenied", "Access Denied")
		}
		return !isSigned.Load()
	})
	for name, test := range map[string]struct{ accessKey, file, expected string }{
		"no file":             {expected: "no such file"},
		"no secret":           {file: "[default]\n" + keyLine, expected: "aws_secret_access_key must both be set"},
		"no keys":             {file: "[default]\n", expected: "lacks aws_access_key_id"},
		"other profile":       {file: "[other]\n" + keyLine + secretLine, expected: `"default" does not exist`},
		"secret without name": {file: "[default]\n" + keyLine + "test-secret-key\n", expected: "is not NAME = VALUE"},
		"no secret variable":  {accessKey: "test-access-key", expected: "only one of AWS_ACCESS_KEY_ID and"},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "credentials")
			for variable, value := range map[string]string{
				"AWS_ACCESS_KEY_ID": test.accessKey, "AWS_SECRET_ACCESS_KEY": "", "AWS_PROFILE": "",
				"AWS_SHARED_CREDENTIALS_FILE": path, "AWS_CONFIG_FILE": path + ".config",
			} {
				t.Setenv(variable, value)
			}
			if test.file != "" {
				require.NoError(t, os.WriteFile(path, []byte(test.file), 0o600))
			}
			store := openStore(t, storeURL)
			_, getErr := store.Get(t.Context(), "a")
			for _, err := range []error{getErr, store.Prepare(t.Context()), store.Delete(t.Context(), "a")} {
				require.ErrorContains(t, err, test.expected)
				require.NotContains(t, err.Error(), "test-secret-key")
				require.NotErrorIs(t, err, fs.ErrNotExist)
			}

			t.Setenv("AWS_ACCESS_KEY_ID", "")
			require.NoError(t, os.WriteFile(path, []byte("[default]\n"+keyLine+secretLine), 0o600))
			require.NoError(t, store.Prepare(t.Context()), "a repaired file needs no restart")
		})
	}
}
