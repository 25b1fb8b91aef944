package cellindexv1

import (
	"encoding/base64"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRoutedKeySelectsTheFirstKeyThatARequestNeeds(t *testing.T) {
	position := make([]byte, garbagePositionSize)
	token := base64.RawURLEncoding.EncodeToString([]byte("token" + "hash"))
	for _, test := range []struct {
		expected string
		body     RequestBody
	}{
		{"k", &PutObjectRequest{Key: "k"}},
		{"k", &GetBucketRequest{Key: "k"}},
		{"k", &PutVersionRequest{Version: &ObjectVersion{Key: "k"}}},
		{"", &DeleteBucketRequest{}},
		{"p", &ListObjectsRequest{Prefix: "p", StartAfter: "a"}},
		{"p/s", &ListObjectsRequest{Prefix: "p", StartAfter: "p/s"}},
		{"token", &ListObjectsRequest{StartAfter: "z", ContinuationToken: token}},
		{"", &ListObjectsRequest{ContinuationToken: "!"}},
		{"next", &ListObjectsRequest{ContinuationToken: token, PartitionKey: "next"}},
		{"m", &ListObjectVersionsRequest{KeyMarker: "m"}},
		{"p", &ListMultipartUploadsRequest{Prefix: "p"}},
		{"next", &GetBucketUsageRequest{PartitionKey: "next"}},
		{"", &DeleteObjectsRequest{}},
		{"b", &DeleteObjectsRequest{Objects: []*ObjectIdentifier{{Key: "b"}, {Key: "a"}}}},
		{"a", &DeleteObjectsRequest{Objects: []*ObjectIdentifier{{Key: "b"}}, PartitionKey: "a"}},
		{"", &FetchGarbageRequest{Cursor: position}},
		{"s", &FetchGarbageRequest{Cursor: append(position, 1, 's', 1, 'e')}},
		{"", &AcknowledgeGarbageRequest{RecordIds: [][]byte{position}}},
		{"k", &AcknowledgeGarbageRequest{RecordIds: [][]byte{append(position, 'k')}}},
	} {
		require.Equal(t, test.expected, test.body.Envelope().RoutedKey(), "%T %v", test.body, test.body)
	}
}
