package dedup

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

func identifyPutVersion(metadata map[string]string) Identity {
	version := &cellindexv1.ObjectVersion{Key: "a", Etag: "etag", UserMetadata: metadata}
	return Identify(routing.Key{}, (&cellindexv1.PutVersionRequest{RequestId: "id", Version: version}).Envelope())
}

func TestFingerprintIgnoresOnlyTheOrderOfANestedMap(t *testing.T) {
	metadata := map[string]string{"a": "1", "bb": "2", "c": "33", "d": ""}
	expected := identifyPutVersion(metadata)
	for range 50 {
		require.Equal(t, expected, identifyPutVersion(metadata))
	}
	metadata["a"], metadata["bb"] = "2", "1"
	require.NotEqual(t, expected, identifyPutVersion(metadata))
}

// A leader of the previous release can have stored the result that a retry needs.
func TestFingerprintsEqualThoseOfProtocolV5(t *testing.T) {
	require.EqualValues(t, uint64(0xe0aabc8de386a138), identifyPutVersion(map[string]string{"a": "1"}).fingerprint)
	put := &cellindexv1.PutObjectRequest{RequestId: "id", Key: "a", UserMetadata: map[string]string{"a": "1", "b": "2"}}
	require.EqualValues(t, uint64(0xcd42ca12b199e2e7), Identify(routing.Key{}, put.Envelope()).fingerprint)
}
