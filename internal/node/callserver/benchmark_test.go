package callserver

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// BenchmarkRequestPath measures client, TLS, transport and admission without a
// cell. With -cpu 1 the time per operation is the CPU time of both ends.
func BenchmarkRequestPath(b *testing.B) {
	for _, concurrency := range []int{1, 16, 512} {
		b.Run(fmt.Sprintf("concurrency=%d", concurrency), func(b *testing.B) {
			node := startTestNode(b, nil)
			connected := node.connectClient(node.newClientConfig(security.RoleFrontend))
			request := newGet("acme").Envelope()
			var startedCount atomic.Int64
			var loops sync.WaitGroup
			var startNext client.Callback
			startNext = func(_ *cellindexv1.Response, err error) {
				if err != nil {
					b.Error(err)
				}
				if err != nil || startedCount.Add(1) > int64(b.N) {
					loops.Done()
					return
				}
				connected.Start(request, 0, startNext)
			}
			b.ReportAllocs()
			b.ResetTimer()
			loops.Add(concurrency)
			for range concurrency {
				startNext(nil, nil)
			}
			loops.Wait()
		})
	}
}

// replyCounter marks one call as done for each reply.
type replyCounter struct {
	b     *testing.B
	calls sync.WaitGroup
}

func (r *replyCounter) Closed(*transport.Stream, error) {}

func (r *replyCounter) Receive(_ *transport.Stream, messages [][]byte) error {
	for _, message := range messages {
		var reply callpb.Reply
		if err := reply.UnmarshalVT(message); err != nil || reply.Error != nil {
			r.b.Error(err, reply.Error)
		}
		r.calls.Done()
	}
	return nil
}

// BenchmarkConnections sends unbatched calls over connections in turn, 64 at a
// time. Time and memory cover both ends.
func BenchmarkConnections(b *testing.B) {
	const concurrency = 64
	for _, connectionCount := range []int{concurrency, 8192} {
		b.Run(fmt.Sprint(connectionCount), func(b *testing.B) {
			node, counter := startTestNode(b, nil), &replyCounter{b: b}
			dialer := transport.Dialer{TLS: node.newClientConfig(security.RoleFrontend).GetTLS}
			message := &callpb.Call{Cell: 1, Request: newGet("acme").Envelope(), TimeoutMilliseconds: 30_000}
			streams, callCount := make([]*transport.Stream, connectionCount), 0
			sendNext := func() {
				counter.calls.Add(1)
				require.NoError(b, streams[callCount%connectionCount].Send(message))
				callCount++
				if callCount%concurrency == 0 {
					counter.calls.Wait()
				}
			}
			initialSize := measureLiveMemory()
			for i := range streams {
				streams[i] = dialer.OpenStream(node.address, callpb.Protocol, counter)
				sendNext()
			}
			for b.Loop() {
				sendNext()
			}
			counter.calls.Wait()
			b.ReportMetric((measureLiveMemory()-initialSize)/float64(connectionCount)/1024, "KiB/connection")
		})
	}
}

func measureLiveMemory() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc + stats.StackInuse)
}
