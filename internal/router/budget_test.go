package router

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/requestlimit"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
)

const largeReplySize = 1 << 20

// simulatedRouter answers each call with an object of largeReplySize bytes, on a simulated clock.
type simulatedRouter struct {
	t       *testing.T
	network *transporttest.Network
}

func runWithRouter(t *testing.T, test func(*testing.T, simulatedRouter)) {
	synctest.Test(t, func(t *testing.T) {
		network := transporttest.NewNetwork()
		listener, err := network.Listen("router")
		require.NoError(t, err)
		object := &cellindexv1.Object{Location: make([]byte, largeReplySize)}
		execute := func(context.Context, *cellindexv1.Request) (*cellindexv1.Response, error) {
			return (&cellindexv1.GetObjectResponse{Object: object}).Envelope(), nil
		}
		result := make(chan error)
		go func() {
			result <- Serve(t.Context(), listener, Config{Execute: execute, Logger: slog.New(slog.DiscardHandler)})
		}()
		t.Cleanup(func() { require.NoError(t, <-result) })
		test(t, simulatedRouter{t, network})
	})
}

func (r simulatedRouter) dialSocket() net.Conn {
	conn, err := r.network.Dial(r.t.Context(), "router")
	require.NoError(r.t, err)
	r.t.Cleanup(func() { conn.Close() })
	return conn
}

func (r simulatedRouter) dialGRPC() *grpc.ClientConn {
	conn, err := grpc.NewClient("passthrough:router", grpc.WithContextDialer(r.network.Dial),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(r.t, err)
	r.t.Cleanup(func() { conn.Close() })
	return conn
}

func (r simulatedRouter) sendJSONHeader(bodySize int) net.Conn {
	conn := r.dialSocket()
	fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: router\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n",
		cellindexv1.IndexService_GetObject_FullMethodName, jsonMediaType, bodySize)
	return conn
}

func (r simulatedRouter) newHTTP2Transport() *http.Transport {
	sender := &http.Transport{
		Protocols:   new(http.Protocols),
		DialContext: func(context.Context, string, string) (net.Conn, error) { return r.dialSocket(), nil },
	}
	sender.Protocols.SetUnencryptedHTTP2(true)
	return sender
}

// sendMessageHeader announces a gRPC message of 1 MiB, sends none of it, and returns the router's error text.
func sendMessageHeader(t *testing.T, sender *http.Transport) string {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	stalled, _ := io.Pipe()
	context.AfterFunc(ctx, func() { stalled.Close() })
	request, err := http.NewRequestWithContext(ctx, http.MethodPost,
		"http://router"+cellindexv1.IndexService_GetObject_FullMethodName,
		io.MultiReader(strings.NewReader("\x00\x00\x10\x00\x00"), stalled))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/grpc")
	response, err := sender.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.Header.Get("Grpc-Message")
}

func readResponse(t *testing.T, conn net.Conn) (status int, bodyErr error) {
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return response.StatusCode, err
}

func TestJSONBodyTimesOutOnlyIfItStalls(t *testing.T) {
	const stepCount = 10
	for ending, expected := range map[string]int{"{}": http.StatusOK, "{": http.StatusServiceUnavailable} {
		runWithRouter(t, func(t *testing.T, router simulatedRouter) {
			conn := router.sendJSONHeader(stepCount*requestlimit.StepSize + len("{}"))
			for range stepCount {
				fmt.Fprint(conn, strings.Repeat(" ", requestlimit.StepSize))
				time.Sleep(requestlimit.StepTimeout / 3)
			}
			fmt.Fprint(conn, ending)
			status, err := readResponse(t, conn)
			require.NoError(t, err)
			require.Equal(t, expected, status)
		})
	}
}

func TestUnreadJSONReplyIsDropped(t *testing.T) {
	runWithRouter(t, func(t *testing.T, router simulatedRouter) {
		conn := router.sendJSONHeader(len("{}"))
		fmt.Fprint(conn, "{}")
		time.Sleep(2 * requestlimit.StepTimeout)
		_, err := readResponse(t, conn)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	})
}

func TestStalledGRPCMessageTimesOut(t *testing.T) {
	runWithRouter(t, func(t *testing.T, router simulatedRouter) {
		require.Contains(t, sendMessageHeader(t, router.newHTTP2Transport()), "the request is incomplete")
	})
}

func TestGRPCMessageHeadersHoldNoMemory(t *testing.T) {
	runWithRouter(t, func(t *testing.T, router simulatedRouter) {
		sender := router.newHTTP2Transport()
		var stalled sync.WaitGroup
		defer stalled.Wait()
		for range 1600 { // A step of each would exceed the budget.
			stalled.Go(func() { sendMessageHeader(t, sender) })
			synctest.Wait()
		}
		request := &cellindexv1.GetObjectRequest{Key: strings.Repeat("k", requestlimit.StepSize)}
		_, err := cellindexv1.NewIndexServiceClient(router.dialGRPC()).GetObject(t.Context(), request)
		require.NoError(t, err)
	})
}

// The limiter's capacity for replies is 128 MiB.
func TestUnreadGRPCRepliesAreBoundedOverAllConnections(t *testing.T) {
	runWithRouter(t, func(t *testing.T, router simulatedRouter) {
		const method = cellindexv1.IndexService_GetObject_FullMethodName
		for range 260 {
			stream, err := router.dialGRPC().NewStream(t.Context(), &grpc.StreamDesc{}, method)
			require.NoError(t, err)
			require.NoError(t, stream.SendMsg(&cellindexv1.GetObjectRequest{}))
			synctest.Wait()
		}
		getObject := func() error {
			_, err := cellindexv1.NewIndexServiceClient(router.dialGRPC()).
				GetObject(t.Context(), &cellindexv1.GetObjectRequest{})
			return err
		}
		require.ErrorContains(t, getObject(), "the server's connections")
		time.Sleep(2 * requestlimit.StepTimeout)
		require.Error(t, getObject(), "this refusal closes the stalled connections")
		synctest.Wait()
		require.NoError(t, getObject())
	})
}

func TestUnreadJSONRepliesAreBoundedOverAllConnections(t *testing.T) {
	runWithRouter(t, func(t *testing.T, router simulatedRouter) {
		sendCall := func() net.Conn {
			conn := router.sendJSONHeader(len("{}"))
			fmt.Fprint(conn, "{}")
			synctest.Wait()
			return conn
		}
		for range 130 {
			sendCall()
		}
		status, _ := readResponse(t, sendCall())
		require.Equal(t, http.StatusTooManyRequests, status)
		time.Sleep(2 * requestlimit.StepTimeout)
		status, _ = readResponse(t, sendCall())
		require.Equal(t, http.StatusOK, status)
	})
}

func TestUnreadGRPCRepliesAreBoundedPerConnection(t *testing.T) {
	runWithRouter(t, func(t *testing.T, router simulatedRouter) {
		const method = cellindexv1.IndexService_GetObject_FullMethodName
		getObject := func(conn *grpc.ClientConn) error {
			return conn.Invoke(t.Context(), method, &cellindexv1.GetObjectRequest{}, &cellindexv1.GetObjectResponse{})
		}
		stalled, neighbor := router.dialGRPC(), router.dialGRPC()
		startUnreadCalls := func(ctx context.Context) (first grpc.ClientStream) {
			for i := range 70 {
				stream, err := stalled.NewStream(ctx, &grpc.StreamDesc{}, method)
				require.NoError(t, err)
				require.NoError(t, stream.SendMsg(&cellindexv1.GetObjectRequest{}))
				synctest.Wait()
				if i == 0 {
					first = stream
				}
			}
			return first
		}
		ctx, cancel := context.WithCancel(t.Context())
		startUnreadCalls(ctx)
		require.ErrorContains(t, getObject(stalled), "earlier replies wait")
		require.NoError(t, getObject(neighbor))
		cancel()
		synctest.Wait()
		require.NoError(t, getObject(stalled), "canceled calls free their replies")

		first := startUnreadCalls(t.Context())
		time.Sleep(2 * requestlimit.StepTimeout)
		require.Error(t, getObject(stalled))
		synctest.Wait()
		require.Error(t, first.RecvMsg(&cellindexv1.GetObjectResponse{}), "the stalled connection is closed")
		require.NoError(t, getObject(neighbor))
	})
}
