package router

import (
	"context"
	"log/slog"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/indexservice"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

// slowRouterRate is the capacity of runWithSlowRouter in calls per second.
const slowRouterRate = 100

// runWithSlowRouter stands for the router's CPU time by the duration of a round.
func runWithSlowRouter(t *testing.T, test func(*testing.T, simulatedRouter)) {
	const roundSize = 2
	synctest.Test(t, func(t *testing.T) {
		network := transporttest.NewNetwork()
		listener, err := network.Listen("router")
		require.NoError(t, err)
		queue := &indexservice.AdmissionQueue{
			RoundSize: roundSize, Yield: func() { time.Sleep(roundSize * time.Second / slowRouterRate) },
		}
		config, result := Config{Execute: executeStub, Logger: slog.New(slog.DiscardHandler)}, make(chan error)
		go func() { result <- serveWithQueue(t.Context(), listener, config, queue) }()
		t.Cleanup(func() {
			require.NoError(t, <-result)
			time.Sleep(time.Second) // The last round must end before the simulated clock stops.
		})
		test(t, simulatedRouter{t, network})
	})
}

// openLoop sends calls at a fixed rate, whatever their results.
type openLoop struct {
	t       *testing.T
	service cellindexv1.IndexServiceClient
	calls   sync.WaitGroup
}

// offerCalls returns after duration. Its result counts the successes, and is final after l.calls.Wait.
func (l *openLoop) offerCalls(rate int, duration time.Duration) *atomic.Int64 {
	var successCount atomic.Int64
	for range rate * int(duration/time.Second) {
		l.startCall(&successCount)
		time.Sleep(time.Second / time.Duration(rate))
	}
	return &successCount
}

func (l *openLoop) startCall(successCount *atomic.Int64) {
	l.calls.Go(func() {
		ctx, cancel := context.WithTimeout(l.t.Context(), 5*time.Second)
		defer cancel()
		if _, err := l.service.GetObject(ctx, &cellindexv1.GetObjectRequest{Key: "k"}); err == nil {
			successCount.Add(1)
		} else {
			assertRefusal(l.t, err)
		}
	})
}

func assertRefusal(t *testing.T, err error) {
	assert.Equal(t, cellindexv1.Error_OVERLOADED, cellindexv1.AsError(err).GetReason(), err)
	assert.Equal(t, cellindexv1.Error_NOT_APPLIED, cellindexv1.AsError(err).GetOutcome())
}

func TestThreefoldOverloadIsRefusedAndLeavesNoBacklog(t *testing.T) {
	runWithSlowRouter(t, func(t *testing.T, router simulatedRouter) {
		const overloadSeconds, steadyRate = 8, slowRouterRate * 65 / 100
		load := &openLoop{t: t, service: cellindexv1.NewIndexServiceClient(router.dialGRPC())}
		during := load.offerCalls(3*slowRouterRate, overloadSeconds*time.Second)
		load.offerCalls(steadyRate, time.Second)
		after := load.offerCalls(steadyRate, 2*time.Second)
		load.calls.Wait()
		require.InEpsilon(t, overloadSeconds*slowRouterRate, during.Load(), 0.1)
		require.EqualValues(t, 2*steadyRate, after.Load())
	})
}

func TestBurstWaitsButALastingBacklogIsRefusedByItsHeaders(t *testing.T) {
	runWithSlowRouter(t, func(t *testing.T, router simulatedRouter) {
		const burstSize = 2 * slowRouterRate
		conn := router.dialGRPC()
		load := &openLoop{t: t, service: cellindexv1.NewIndexServiceClient(conn)}
		var successCount atomic.Int64
		for range burstSize {
			load.startCall(&successCount)
		}
		time.Sleep(900 * time.Millisecond)
		load.startCall(&successCount)
		time.Sleep(200 * time.Millisecond)

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		description := &grpc.StreamDesc{ClientStreams: true}
		stream, err := conn.NewStream(ctx, description, cellindexv1.IndexService_GetObject_FullMethodName)
		require.NoError(t, err)
		assertRefusal(t, stream.RecvMsg(&cellindexv1.GetObjectResponse{}))
		jsonCall := router.sendJSONHeader(len("{}"))
		_, err = jsonCall.Write([]byte("{}"))
		require.NoError(t, err)
		status, _ := readResponse(t, jsonCall)
		require.Equal(t, http.StatusTooManyRequests, status)
		_, err = healthpb.NewHealthClient(conn).Check(t.Context(), &healthpb.HealthCheckRequest{})
		require.NoError(t, err)

		load.calls.Wait()
		require.EqualValues(t, burstSize+1, successCount.Load())
	})
}

func measureLiveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// gRPC builds the stream and the context of a call before the router can refuse it, and keeps the context.
func TestKnownIssueRefusedCallIsKeptUntilItsDeadline(t *testing.T) {
	const refusalCount, minContextSize = 4000, 128
	runWithSlowRouter(t, func(t *testing.T, router simulatedRouter) {
		load := &openLoop{t: t, service: cellindexv1.NewIndexServiceClient(router.dialGRPC())}
		var successCount atomic.Int64
		for range 2 * slowRouterRate {
			load.startCall(&successCount)
		}
		time.Sleep(1100 * time.Millisecond)

		sizeBefore := measureLiveHeap()
		for range refusalCount {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			_, err := load.service.GetObject(ctx, &cellindexv1.GetObjectRequest{Key: "k"})
			cancel()
			assertRefusal(t, err)
		}
		synctest.Wait()
		keptSize := measureLiveHeap() - sizeBefore
		t.Logf("%d bytes per refusal", keptSize/refusalCount)
		knownissue.ExpectFailure(t, "router-overload-throughput", keptSize > refusalCount*minContextSize)
		load.calls.Wait()
	})
}

// The goroutine of the test stands for the reader of a connection, which must be able to refuse calls.
func TestBacklogOfCallsYieldsToOtherGoroutines(t *testing.T) {
	const callCount = 4000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		var executedCount atomic.Int64
		execute := indexservice.NewAdmissionQueue().LimitExecution(
			func(context.Context, *cellindexv1.Request) (*cellindexv1.Response, error) {
				executedCount.Add(1)
				return &cellindexv1.Response{}, nil
			})
		arrival := make(chan struct{})
		for range callCount {
			go func() {
				<-arrival
				_, err := execute(t.Context(), nil)
				assert.NoError(t, err)
			}()
		}
		synctest.Wait()
		close(arrival)
		for previousCount := int64(0); previousCount < callCount; runtime.Gosched() {
			count := executedCount.Load()
			require.Less(t, count-previousCount, int64(callCount/2))
			previousCount = count
		}
	})
}
