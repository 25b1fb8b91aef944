package bulk

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// delayedStream takes delay to send each message.
type delayedStream struct {
	grpc.ClientStream
	delay time.Duration
}

func (s delayedStream) SendMsg(message any) error {
	concurrent.Sleep(s.Context(), s.delay)
	return s.ClientStream.SendMsg(message)
}

// newDelayedClient returns a Client with the default BatchSize, whose streams are delayedStreams.
func (r *region) newDelayedClient(delay time.Duration) *Client {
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
	return NewClient(r, pool)
}

func TestImportOverASlowLinkCommitsAndSurvivesALostResponse(t *testing.T) {
	const largeVersionCount = 40_000
	runInRegion(t, func(t *testing.T, r *region) {
		direct, startTime := r.client, time.Now()
		r.client = r.newDelayedClient(10 * time.Second)
		r.beforeLostResponse.Store(new(func() { require.Greater(t, time.Since(startTime), outageTimeout) }))
		_, err := r.importBucket(largeVersionCount, continueImport)
		require.NoError(t, err)
		require.Nil(t, r.beforeLostResponse.Load())
		r.client = direct
		r.requireVersions(bucket, largeVersionCount)
	})
}

func TestImportWithoutProgressEnds(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		r.client = r.newDelayedClient(time.Hour)
		startTime := time.Now()
		_, err := r.importBucket(versionCount, continueImport)
		require.ErrorContains(t, err, "has been unavailable")
		require.Less(t, time.Since(startTime), outageTimeout+3*attemptTimeout)
	})
}
