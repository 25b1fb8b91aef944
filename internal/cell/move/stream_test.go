package move

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
)

// countingClient counts requests, and delivers none.
type countingClient struct {
	peerpb.TransferService_TransferClient
	requestCount atomic.Int32
}

func (c *countingClient) Send(*peerpb.TransferRequest) error {
	c.requestCount.Add(1)
	return nil
}

func TestStreamBoundsTheBytesInFlight(t *testing.T) {
	for changesSize, expectedCount := range map[int]int{100: maxBatchesInFlight, 5 << 20: 3, 28 << 20: 1} {
		synctest.Test(t, func(t *testing.T) {
			client, responses := &countingClient{}, make(chan *peerpb.TransferResponse)
			s := &stream{client: client, responses: responses}
			s.ctx, s.close = context.WithCancelCause(t.Context())
			s.timer.expire = s.close
			defer s.close(nil)
			go func() {
				batch := cell.Batch{Changes: make(kv.Batch, changesSize)}
				for batch.To.Sequence = 1; s.sendBatch(batch, nil) == nil; batch.To.Sequence++ {
					batch.From = batch.To
				}
			}()
			synctest.Wait()
			require.EqualValues(t, expectedCount, client.requestCount.Load())

			committed := &peerpb.TransferResponse_Committed{Committed: &peerpb.MoveProgress{Sequence: 1}}
			responses <- &peerpb.TransferResponse{Body: committed}
			synctest.Wait()
			require.EqualValues(t, expectedCount+1, client.requestCount.Load())
		})
	}
}
