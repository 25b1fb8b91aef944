package callserver

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/security"
)

// BenchmarkRequestPath measures client, TLS, transport and admission without a
// cell. With -cpu 1 the time per operation is the CPU time of both ends. The
// memory also covers both ends, and the gRPC connection that polls the map.
func BenchmarkRequestPath(b *testing.B) {
	for _, shape := range []struct{ clientCount, concurrency int }{{1, 1}, {1, 16}, {1, 512}, {4000, 1}, {4000, 4}} {
		b.Run(fmt.Sprintf("clients=%d/concurrency=%d", shape.clientCount, shape.concurrency), func(b *testing.B) {
			node := startTestNode(b, nil)
			config, initialSize := node.newClientConfig(security.RoleFrontend), measureLiveMemory()
			clients := make([]*client.Client, shape.clientCount)
			for i := range clients {
				clients[i] = node.connect(config)
				runClosedLoop(b, clients[i:i+1], 1, 1)
			}
			const callsPerIteration = 100_000
			for b.Loop() {
				runClosedLoop(b, clients, shape.concurrency, callsPerIteration)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*callsPerIteration), "ns/op")
			b.ReportMetric((measureLiveMemory()-initialSize)/float64(len(clients))/1024, "KiB/client")
		})
	}
}

func runClosedLoop(b *testing.B, clients []*client.Client, concurrency int, callCount int64) {
	request := newGet("acme").Envelope()
	var startedCount atomic.Int64
	var loops sync.WaitGroup
	loops.Add(len(clients) * concurrency)
	for _, connected := range clients {
		var startNext client.Callback
		startNext = func(_ *cellindexv1.Response, err error) {
			if err != nil {
				b.Error(err)
			}
			if err != nil || startedCount.Add(1) > callCount {
				loops.Done()
				return
			}
			connected.Start(request, 0, startNext)
		}
		for range concurrency {
			startNext(nil, nil)
		}
	}
	loops.Wait()
}

func measureLiveMemory() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc + stats.StackInuse)
}
