package transport_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
)

// unscheduledHandler reads nothing, like a handler that waits for a core.
type unscheduledHandler struct {
	cellindexv1.UnimplementedBulkServiceServer
}

func (unscheduledHandler) ImportBatch(stream cellindexv1.BulkService_ImportBatchServer) error {
	<-stream.Context().Done()
	return nil
}

func TestServerBuffersLittleOfARequestOutsideItsBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := transporttest.NewNetwork()
		server, err := transport.Listen(transport.ServerConfig{Network: network, Address: "node:1"})
		require.NoError(t, err)
		cellindexv1.RegisterBulkServiceServer(server.GRPC(), unscheduledHandler{})
		server.Serve()
		defer server.Stop()
		pool := transport.NewPool(transport.Dialer{Network: network})
		defer pool.Close()
		connection, err := pool.Get("node:1")
		require.NoError(t, err)
		stream, err := cellindexv1.NewBulkServiceClient(connection).ImportBatch(t.Context())
		require.NoError(t, err)

		var sentSize atomic.Int64
		segment := &cellindexv1.ImportSegment{ImportId: string(make([]byte, 32<<10))}
		go func() {
			for stream.Send(segment) == nil {
				sentSize.Add(int64(segment.SizeVT()))
			}
		}()
		time.Sleep(time.Second)
		require.Positive(t, sentSize.Load())
		require.Less(t, sentSize.Load(), int64(1<<20))
	})
}
