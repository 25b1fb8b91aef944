package shipping

import (
	"context"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

// BenchmarkFetchOnSaturatedNode needs -cpu 1. Its 300 connections are always ready, so a
// pass of the run queue takes 30 ms.
func BenchmarkFetchOnSaturatedNode(b *testing.B) {
	f := newFixture(b, 32<<20)
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	for range 300 {
		connections.Go(func() { simulateConnection(ctx) })
	}
	b.SetBytes(f.file.Size)
	for b.Loop() {
		require.NoError(b, f.fetchFile(ctx))
		require.NoError(b, os.Remove(f.outputPath))
	}
}

// simulateConnection uses 100 µs of CPU after each poll of the network.
func simulateConnection(ctx context.Context) {
	var poll scheduling.IdleWaiter
	defer poll.Close()
	for startTime := time.Now(); ctx.Err() == nil; {
		if time.Since(startTime) > 100*time.Microsecond {
			poll.Wait()
			startTime = time.Now()
		}
	}
}
