package simulation

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
)

const (
	// The two have separate connections, so a query can overtake the write that it is about.
	frontEndHost, dataPlaneHost = "front-end", "data-plane"
	writeTimeout                = 300 * time.Millisecond
)

// frontEnd checks two promises that a Load does not: a bucket listing omits no bucket,
// and the resolution of a write whose outcome is unknown is final.
type frontEnd struct {
	t                *testing.T
	writer, resolver *client.Client
	bucketID         string
	stop             func()
	// resolutions is keyed by object key.
	resolutions map[string]cellindexv1.ResolveLocationResponse_State
}

func startFrontEnd(t *testing.T, region *Region) *frontEnd {
	f := &frontEnd{
		t: t, writer: region.NewClient(frontEndHost), resolver: region.NewClient(dataPlaneHost),
		resolutions: map[string]cellindexv1.ResolveLocationResponse_State{},
	}
	created, err := f.writer.CreateBucket(t.Context(), &cellindexv1.CreateBucketRequest{
		Account: account, Bucket: bucket,
	})
	require.NoError(t, err)
	f.bucketID = created.BucketId

	ctx, cancel := context.WithCancel(t.Context())
	var loops sync.WaitGroup
	for _, step := range []func(context.Context){f.checkBucketListing, f.writeAndResolve} {
		loops.Go(func() {
			for concurrent.Sleep(ctx, 100*time.Millisecond) {
				step(ctx)
			}
		})
	}
	f.stop = func() {
		cancel()
		loops.Wait()
	}
	t.Cleanup(f.stop)
	return f
}

func (f *frontEnd) checkBucketListing(ctx context.Context) {
	if listing, err := f.writer.ListBuckets(ctx, &cellindexv1.ListBucketsRequest{Account: account}); err == nil {
		assert.Len(f.t, listing.Buckets, 1)
	}
}

func (f *frontEnd) writeAndResolve(ctx context.Context) {
	deadline, err := f.resolver.NewDeadline(ctx, account, bucket, writeTimeout)
	if err != nil {
		return
	}
	key := fmt.Sprint("object-", len(f.resolutions))
	write := &cellindexv1.PutObjectRequest{
		Account: account, Bucket: bucket, Key: key, Size: 1, Etag: key, Location: []byte(key),
		CommitDeadline: deadline.Time, HistoryId: deadline.HistoryID,
	}
	f.writer.Start(write.Envelope(), 0, func(*cellindexv1.Response, error) {})

	query := &cellindexv1.ResolveLocationRequest{
		Account:       account,
		Bucket:        bucket,
		BucketId:      f.bucketID,
		Key:           key,
		Location:      write.Location,
		WriteDeadline: deadline.Time,
		HistoryId:     deadline.HistoryID,
	}
	for concurrent.Sleep(ctx, 100*time.Millisecond) {
		resolved, _ := f.resolver.ResolveLocation(ctx, query)
		if resolved.GetState() != cellindexv1.ResolveLocationResponse_PENDING {
			f.resolutions[key] = resolved.State
			return
		}
	}
}

func (f *frontEnd) requireFinalResolutions() {
	f.stop()
	for key, expected := range f.resolutions {
		actual := cellindexv1.ResolveLocationResponse_REFERENCED
		read := &cellindexv1.GetObjectRequest{Account: account, Bucket: bucket, Key: key}
		if _, err := f.resolver.GetObject(f.t.Context(), read); err != nil {
			require.ErrorIs(f.t, err, cellindexv1.Error_NO_SUCH_KEY)
			actual = cellindexv1.ResolveLocationResponse_UNREFERENCED
		}
		require.Equal(f.t, expected, actual, "location of %s", key)
	}
}
