package faults

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/routing"
)

// testBucket is a bucket in a chosen cell.
type testBucket struct {
	client        *client.Client
	account, name string
}

func createBucket(t testing.TB, connected *client.Client, cell routing.CellID, name string) testBucket {
	t.Helper()
	bucket := testBucket{client: connected, name: name}
	for i := 0; bucket.account == "" || connected.Locate(bucket.account, name) != cell; i++ {
		bucket.account = fmt.Sprint(name, "-owner-", i)
	}
	_, err := connected.CreateBucket(t.Context(), &cellindexv1.CreateBucketRequest{
		Account: bucket.account, Bucket: name,
	})
	require.NoError(t, err)
	return bucket
}

func (b testBucket) newPutRequest(key string) *cellindexv1.PutObjectRequest {
	return &cellindexv1.PutObjectRequest{Account: b.account, Bucket: b.name, Key: key, Etag: "etag"}
}

func (b testBucket) putObject(ctx context.Context, key string) error {
	_, err := b.client.PutObject(ctx, b.newPutRequest(key))
	return err
}

func (b testBucket) getObject(ctx context.Context, key string) error {
	_, err := b.client.GetObject(ctx, &cellindexv1.GetObjectRequest{Account: b.account, Bucket: b.name, Key: key})
	return err
}

func (b testBucket) deleteObject(ctx context.Context, key string) error {
	_, err := b.client.DeleteObject(ctx, &cellindexv1.DeleteObjectRequest{Account: b.account, Bucket: b.name, Key: key})
	return err
}

// requireUnavailable fails if a read gets any answer, "not found" included.
func (b testBucket) requireUnavailable(t *testing.T, key string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), client.DefaultCallTimeout)
	defer cancel()
	err := b.getObject(ctx, key)
	require.Error(t, err)
	require.NotEqual(t, cellindexv1.Error_REJECTED, cellindexv1.AsError(err).Outcome, err)
}
