package callserver

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/security"
)

// BenchmarkRequestPath measures client, TLS, transport and admission without a
// cell. With -cpu 1 the time per operation is the CPU time of both ends.
func BenchmarkRequestPath(b *testing.B) {
	for _, concurrency := range []int{1, 16, 512} {
		b.Run(fmt.Sprintf("concurrency=%d", concurrency), func(b *testing.B) {
			node := startTestNode(b, nil)
			connected := node.connect(node.newClientConfig(security.RoleFrontend))
			request := newGet("acme").Envelope()
			var startedCount atomic.Int64
			var chains sync.WaitGroup
			var startNext client.Callback
			startNext = func(_ *cellindexv1.Response, err error) {
				if err != nil {
					b.Error(err)
				}
				if err != nil || startedCount.Add(1) > int64(b.N) {
					chains.Done()
					return
				}
				connected.Start(request, 0, startNext)
			}
			b.ReportAllocs()
			b.ResetTimer()
			chains.Add(concurrency)
			for range concurrency {
				startNext(nil, nil)
			}
			chains.Wait()
		})
	}
}
