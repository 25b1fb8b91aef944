package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

func TestKnownIssueRequestIDOfAnotherPartitionIsNotRecognized(t *testing.T) {
	t.Parallel()
	Run(t, Config{CellCount: 2}, func(t *testing.T, region *Region) {
		b := newSplitBucket(region)
		b.runOperation(cellindexv1.Operation_SPLIT_BUCKET, "m")
		putWithOneID := func(key string) error {
			_, err := b.writer.client.PutObject(t.Context(),
				&cellindexv1.PutObjectRequest{Account: bulkName, Bucket: bulkName, Key: key, RequestId: "reused"})
			return err
		}
		require.NoError(t, putWithOneID("a"))
		require.ErrorIs(t, putWithOneID("b"), cellindexv1.Error_INVALID_ARGUMENT)
		knownissue.ExpectFailure(t, "request-id-reuse-undetected", putWithOneID("z") == nil)
	})
}
