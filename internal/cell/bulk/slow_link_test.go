package bulk

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/rpc/bulkcall"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// delayedStream takes delay to send each bulkcall.TargetMessageSize bytes.
type delayedStream struct {
	grpc.ClientStream
	delay time.Duration
}

func (s delayedStream) SendMsg(message any) error {
	size := proto.Size(message.(proto.Message))
	concurrent.Sleep(s.Context(), s.delay*time.Duration(size)/bulkcall.TargetMessageSize)
	return s.ClientStream.SendMsg(message)
}

// newDelayedClient returns a bulkcall.Client with the default BatchSize, whose streams are delayedStreams.
func (r *region) newDelayedClient(delay time.Duration) *bulkcall.Client {
	intercept := func(
		ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string,
		open grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		stream, err := open(ctx, description, connection, method, options...)
		return delayedStream{stream, delay}, err
	}
	pool := transport.NewPool(transport.Dialer{
		Network: r.network, GRPCOptions: []grpc.DialOption{grpc.WithStreamInterceptor(intercept)},
	})
	r.t.Cleanup(pool.Close)
	return bulkcall.NewClient(r, pool)
}

func TestImportOverASlowLinkCommitsBetweenFailovers(t *testing.T) {
	const largeVersionCount = 40_000
	runInRegion(t, func(t *testing.T, r *region) {
		direct, startTime := r.client, time.Now()
		r.client = r.newDelayedClient(10 * time.Second)
		ctx, stopFailovers := context.WithTimeout(t.Context(), 10*time.Minute)
		var failovers sync.WaitGroup
		failovers.Go(func() {
			for concurrent.Sleep(ctx, 55*time.Second) {
				leader := r.WaitForLeader()
				leader.Crash()
				leader.Restart()
			}
		})
		r.beforeLostResponse.Store(new(func() {}))
		_, err := r.importBucket(largeVersionCount, continueImport)
		assert.NoError(t, ctx.Err(), "the import ended only after the last failover")
		stopFailovers()
		failovers.Wait()
		require.NoError(t, err)
		require.Greater(t, time.Since(startTime), bulkcall.OutageTimeout)
		r.client = direct
		r.requireVersions(bucket, largeVersionCount)
	})
}

func TestInterruptedSlowImportContinuesAfterItsStoredVersions(t *testing.T) {
	const largeVersionCount = 40_000
	runInRegion(t, func(t *testing.T, r *region) {
		direct := r.client
		r.client = r.newDelayedClient(10 * time.Second)
		storedCount := int64(0)
		for runIndex := range 3 {
			batchCount := 0
			addedCount, err := r.importBucket(largeVersionCount, func() error {
				if batchCount++; batchCount == 2 {
					return errInterrupted
				}
				return nil
			})
			require.ErrorIs(t, err, errInterrupted)
			require.Positive(t, addedCount, "run %d", runIndex)
			storedCount += addedCount
			require.Less(t, storedCount, int64(largeVersionCount), "the import must stop at the error")
		}
		addedCount, err := r.importBucket(largeVersionCount, continueImport)
		require.NoError(t, err)
		require.EqualValues(t, largeVersionCount, storedCount+addedCount)
		r.client = direct
		r.requireVersions(bucket, largeVersionCount)
	})
}

// A version is one message, however many parts it has.
func TestImportOfALargeVersionGetsTimeForItsSize(t *testing.T) {
	version := &cellindexv1.ObjectVersion{Key: formatKey(0), Etag: "etag"}
	for index := range 10_000 {
		version.Parts = append(version.Parts,
			&cellindexv1.Part{PartNumber: int32(index + 1), Location: fmt.Appendf(nil, "%0100d", index)})
	}
	source := newSource(bucket, 1)
	source.Versions = func(yield func(*cellindexv1.ObjectVersion, error) bool) { yield(version, nil) }
	runInRegion(t, func(t *testing.T, r *region) {
		var addedCount int64
		err := r.newDelayedClient(6*time.Second).Import(t.Context(), slices.Values([]bulkcall.Source{source}),
			func(result *cellindexv1.ImportResult) error {
				require.Nil(t, result.Error)
				addedCount += result.AddedVersionCount
				return nil
			})
		require.NoError(t, err)
		require.EqualValues(t, 1, addedCount)
	})
}

func TestImportWithoutProgressEnds(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		r.client = r.newDelayedClient(time.Hour)
		startTime := time.Now()
		_, err := r.importBucket(versionCount, continueImport)
		require.ErrorContains(t, err, "has been unavailable")
		require.Less(t, time.Since(startTime), bulkcall.OutageTimeout+3*bulkcall.AttemptTimeout)
	})
}
