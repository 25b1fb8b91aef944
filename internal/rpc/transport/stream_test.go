package transport

import (
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
)

func TestStream_PreservesOrderOfConcurrentSenders(t *testing.T) {
	const senderCount, messageCount = 4, 300
	formatMessage := func(sender, index int) string {
		paddingSize := index
		if index%100 == 50 {
			paddingSize = 1 << 20 // More than a socket accepts in one write.
		}
		return fmt.Sprintf("%d %d %s", sender, index, strings.Repeat("x", paddingSize))
	}
	for name, credentials := range map[string]*security.Credentials{"plaintext": nil, "tls": newTestCredentials(t)} {
		t.Run(name, func(t *testing.T) {
			server := startServer(t, credentials.ServerConfig("h2"), newEchoReceiver().acceptStream)
			stream, receiver := openTestStream(t, Dialer{TLS: credentials.ClientConfig}, server.Address())
			var senders sync.WaitGroup
			defer senders.Wait()
			for sender := range senderCount {
				senders.Go(func() {
					for index := range messageCount {
						message := textMessage(formatMessage(sender, index))
						switch sender {
						case 0:
							assert.NoError(t, stream.Send(message))
						case 1:
							assert.NoError(t, stream.SendAsync(message))
						default:
							assert.NoError(t, stream.Queue(message))
							stream.Flush()
						}
					}
				})
			}
			var nextIndexes [senderCount]int
			for range senderCount * messageCount {
				actual := receiveValue(t, receiver.messages)
				sender := int(actual[0] - '0')
				require.True(t,
					actual == formatMessage(sender, nextIndexes[sender]),
					"unexpected message %.20q",
					actual,
				)
				nextIndexes[sender]++
			}
		})
	}
}

func TestStream_BoundsQueueWhilePeerDoesNotRead(t *testing.T) {
	resume := make(chan struct{})
	serverReceiver := newTestReceiver()
	serverReceiver.handle = func(stream *Stream, _ string) error {
		<-resume
		return stream.Send(textMessage("received"))
	}
	server := startServer(t, nil, serverReceiver.acceptStream)
	stream, receiver := openTestStream(t, Dialer{}, server.Address())

	message := textMessage(strings.Repeat("x", 4<<20))
	acceptedCount := 0
	err := stream.Queue(message)
	for ; err == nil && acceptedCount < 64; err = stream.Queue(message) {
		acceptedCount++
		stream.Flush()
	}
	close(resume)
	require.ErrorIs(t, err, ErrQueueFull)
	for range acceptedCount {
		receiveValue(t, receiver.messages)
	}
}

func TestStream_ReportsStoppedServer(t *testing.T) {
	server := startServer(t, nil, newEchoReceiver().acceptStream)
	stream, receiver := openTestStream(t, Dialer{}, server.Address())
	require.NoError(t, stream.Send(textMessage("")))
	require.Empty(t, receiveValue(t, receiver.messages))

	server.Stop()
	cause := receiveValue(t, receiver.causes)
	require.NotErrorIs(t, cause, ErrNotConnected)
	require.Equal(t, cause, stream.Send(textMessage("late")))
}

// An edge-triggered poller reports both with one event.
func TestStream_OnALoopReportsAnEndThatArrivesWithTheLastMessage(t *testing.T) {
	entered, resume := make(chan struct{}, 2), make(chan struct{})
	receiver := newTestReceiver()
	receiver.handle = func(*Stream, string) error {
		entered <- struct{}{}
		<-resume
		return nil
	}
	conn, err := net.Dial("tcp", startServer(t, nil, receiver.acceptStream).Address())
	require.NoError(t, err)
	record := appendRecord(nil, recordMessage, "x")
	_, err = conn.Write(slices.Concat([]byte{streamMarker}, hello{protocol: testProtocol}.encode(), record))
	require.NoError(t, err)
	receiveValue(t, entered)
	_, err = conn.Write(record)
	require.NoError(t, errors.Join(err, conn.Close()))
	close(resume)
	require.ErrorIs(t, receiveValue(t, receiver.causes), io.EOF)
	require.Len(t, entered, 1)
}

func TestStream_OnALoopSendsTheMessagesOfOneTaskInOneFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batchSizes := make(slowReceiver)
		stream := openInMemoryStream(t, func(*Stream) (Receiver, error) { return batchSizes, nil })
		synctest.Wait()
		stream.loop = scheduling.NewLoop()
		stream.loop.Post(func() {
			for range 3 {
				assert.NoError(t, stream.Send(textMessage("x")))
				time.Sleep(time.Microsecond)
			}
		})
		require.Equal(t, 3, receiveValue(t, batchSizes))
	})
}

func TestStream_FailsWhenPeerIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := transporttest.NewNetwork()
		listener, err := network.Listen("peer")
		require.NoError(t, err)
		stream, receiver := openTestStream(t, Dialer{Network: network}, "peer")
		require.NoError(t, stream.Send(textMessage("request")))
		conn, err := listener.Accept()
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, conn)
		require.NoError(t, err)
		require.ErrorIs(t, receiveValue(t, receiver.causes), ErrPeerSilent)
	})
}

func TestStream_StaysOpenWhilePeerAnswersOnlyPings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := openInMemoryStream(t, newTestReceiver().acceptStream)
		for range 100 {
			require.NoError(t, stream.Send(textMessage("no answer expected")))
			time.Sleep(livenessInterval / 2)
		}
		time.Sleep(time.Hour)
		require.NoError(t, stream.Err())
	})
}

// slowReceiver answers nothing, and reports the size of each batch.
type slowReceiver chan int

func (r slowReceiver) Closed(*Stream, error) {}

func (r slowReceiver) Receive(_ *Stream, messages [][]byte) error {
	r <- len(messages)
	return nil
}

func TestStream_FrameWindowHoldsMessagesUntilPeerReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const messageCount = 10
		batchSizes := make(slowReceiver)
		stream := openInMemoryStream(t, func(*Stream) (Receiver, error) { return batchSizes, nil })
		synctest.Wait()
		stream.window.enabled = true
		for range messageCount {
			require.NoError(t, stream.Send(textMessage("x")))
			synctest.Wait()
		}
		heldSize := stream.QueuedSize()
		for receivedCount := 0; receivedCount < messageCount; {
			receivedCount += receiveValue(t, batchSizes)
		}
		require.Equal(t, (messageCount-maxUnansweredFrames)*(recordHeaderSize+1), heldSize)
	})
}

func openInMemoryStream(t *testing.T, acceptor Acceptor) *Stream {
	network := transporttest.NewNetwork()
	server, err := Listen(ServerConfig{Network: network, Address: "peer"})
	require.NoError(t, err)
	server.Handle(testProtocol, acceptor)
	server.Serve()
	t.Cleanup(server.Stop)
	stream, _ := openTestStream(t, Dialer{Network: network}, "peer")
	return stream
}
