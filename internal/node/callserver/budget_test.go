package callserver

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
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

// openAccountStream connects with a certificate for account. It reads only while the test receives replies.
func (n *testNode) openAccountStream(account string) (*transport.Stream, replyChannel) {
	replies := make(replyChannel)
	dialer := transport.Dialer{Network: n.network, TLS: n.newClientConfig(security.RoleFrontend, account).GetTLS}
	stream := dialer.OpenStream(n.address, callpb.Protocol, replies)
	n.t.Cleanup(stream.Close)
	return stream, replies
}

func TestServer_RefusesLargeRepliesBeforeTheyOverflowAStream(t *testing.T) {
	const callCount = 100
	synctest.Test(t, func(t *testing.T) {
		node := startTestNodeOn(t, transporttest.NewNetwork(), nil)
		request := newGet(node.findAccount(1))
		request.Range = &cellindexv1.ByteRange{Length: 1}
		stream, replies := node.openAccountStream(request.Account)
		for range callCount {
			sent := &callpb.Call{Cell: 1, Request: request.Envelope(), TimeoutMilliseconds: 1000}
			require.NoError(t, stream.Send(sent))
		}
		synctest.Wait()
		counts := make(map[cellindexv1.Error_Reason]int)
		for range callCount {
			select {
			case reply := <-replies:
				counts[reply.Error.GetReason()]++
			case <-stream.Done():
				require.FailNow(t, "the stream was closed")
			}
		}
		require.Positive(t, counts[cellindexv1.Error_OVERLOADED])
		require.Positive(t, counts[cellindexv1.Error_REASON_UNSPECIFIED])
	})
}

func TestServer_BoundsTheUnreadRepliesOfOneCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startTestNodeOn(t, transporttest.NewNetwork(), nil)
		node.limiter.FitHeap(1)
		request := newGet(node.findAccount(1))
		request.Range = &cellindexv1.ByteRange{Length: 1}
		call := &callpb.Call{Cell: 1, Request: request.Envelope(), TimeoutMilliseconds: 1000}
		dialer := transport.Dialer{
			Network: node.network, TLS: node.newClientConfig(security.RoleFrontend, request.Account).GetTLS,
		}
		sendCalls := func(calls ...*callpb.Call) (*transport.Stream, replyChannel) {
			replies := make(replyChannel)
			stream := dialer.OpenStream(node.address, callpb.Protocol, replies)
			for _, sent := range calls {
				require.NoError(t, stream.Queue(sent))
			}
			stream.Flush()
			synctest.Wait()
			return stream, replies
		}
		closeStream := func(stream *transport.Stream, replies replyChannel) {
			stream.Close()
			for {
				select {
				case <-replies:
				case <-stream.Done():
					return
				}
			}
		}
		smallCall := &callpb.Call{Cell: 1, Request: newGet(request.Account).Envelope(), TimeoutMilliseconds: 1000}
		for range 30 {
			defer closeStream(sendCalls(smallCall, call)) // The first reply blocks the stream's reader.
		}
		stream, replies := sendCalls(call)
		defer stream.Close()
		require.Contains(t, (<-replies).Error.GetMessage(), "the connections of this certificate")

		other, replies := node.openAccountStream(request.Account)
		for range 40 { // Replies that were sent count no longer.
			require.NoError(t, other.Send(call))
			require.Nil(t, (<-replies).Error)
			synctest.Wait()
		}
	})
}

func TestServer_IgnoresAnOverloadReportForAForeignAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startTestNodeOn(t, transporttest.NewNetwork(), nil)
		account := node.findAccount(1)
		stream, replies := node.openAccountStream(account)
		var results callpb.Results
		results.Add(callpb.NewResult("GetObject", cellindexv1.Error_OVERLOADED, 0))
		for _, reported := range []string{account, "foreign"} {
			require.NoError(t, stream.Send(&callpb.Call{
				Cell: 1, Request: newGet(account).Envelope(), TimeoutMilliseconds: 1000,
				Results: results, OverloadedAccount: reported,
			}))
			require.Nil(t, (<-replies).Error)
		}
		time.Sleep(3 * time.Second)
		actual := node.server.config.Statistics.GetCell(1).Clients.ReportRecent()
		require.Equal(t, map[string]uint64{account: 1}, actual.OverloadCounts)
	})
}
