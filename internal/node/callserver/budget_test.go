package callserver

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

func TestServer_RefusesOnlyTheCallThatExceedsTheBudget(t *testing.T) {
	node := startTestNode(t, nil)
	stream, replies := node.openStream()
	exchangeCall := func(id uint64, request *cellindexv1.Request) *callpb.Reply {
		require.NoError(t, stream.Send(&callpb.Call{Id: id, Cell: 1, Request: request, TimeoutMilliseconds: 30_000}))
		select {
		case reply := <-replies:
			require.Equal(t, id, reply.Id)
			require.EqualValues(t, 1, reply.Cell)
			return reply
		case <-stream.Done():
			require.FailNow(t, "the stream was closed")
			return nil
		}
	}
	account := node.findAccount(1)
	objects := slices.Repeat([]*cellindexv1.ObjectIdentifier{{Key: strings.Repeat("k", 1000)}}, 1000)
	deletion := (&cellindexv1.DeleteObjectsRequest{Account: account, Bucket: testBucket, Objects: objects}).Envelope()

	held := node.limiter.Index.NewReservation()
	require.NoError(t, held.Grow(96<<20, 0))
	require.Equal(t, cellindexv1.Error_OVERLOADED, exchangeCall(1, deletion).Error.GetReason())
	require.Nil(t, exchangeCall(2, newGet(account).Envelope()).Error)
	held.Release()
	require.Nil(t, exchangeCall(3, deletion).Error)
}
