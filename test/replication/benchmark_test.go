//go:build long

package replication

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/testing/verify/changes"
)

const preloadedCount = 500_000

func (p *regionPair) preloadSource() {
	source := client.ImportSource{
		Account: changes.Account,
		Bucket:  changes.Bucket,
		ID:      "preload",
		Options: &cellindexv1.ImportOptions{
			ConfirmedVersionCount:     new(int64(preloadedCount)),
			AcceptUnverifiedLocations: true,
		},
		Versions: func(yield func(*cellindexv1.ObjectVersion, error) bool) {
			for i := range preloadedCount {
				key := fmt.Sprintf("%c/preloaded-%08d", 'A'+i*26/preloadedCount, i)
				if !yield(&cellindexv1.ObjectVersion{Key: key, Size: 1000, Etag: "etag", Location: []byte(key)}, nil) {
					return
				}
			}
		},
	}
	require.NoError(p.t, p.clients[0].ImportBuckets(p.t.Context(), slices.Values([]client.ImportSource{source}),
		func(*cellindexv1.ImportResult) error { return nil }))
}

// BenchmarkCutover copies a bucket, follows it under load, and cuts over. pause-ms is what the writers saw.
func BenchmarkCutover(b *testing.B) {
	for _, boundaries := range [][]string{nil, {"G", "N", "T"}} {
		b.Run(fmt.Sprint("partitions=", len(boundaries)+1), func(b *testing.B) {
			p := startRegions(b, 4)
			source := p.regions[0]
			p.preloadSource()
			startTime := time.Now()
			source.RequireCLI(p.buildCommand()...)
			b.ReportMetric(preloadedCount/time.Since(startTime).Seconds(), "copied/s")
			for _, boundary := range boundaries {
				for _, region := range p.regions {
					region.RequireCLI("bucket", "split", bucketName, "--at", boundary)
				}
			}

			ctx, cancel := context.WithCancel(b.Context())
			defer cancel()
			follower := source.NewCommand(ctx, p.buildCommand("--follow")...)
			require.NoError(b, follower.Start())
			front := &frontEnd{regionPair: p}
			const loadDuration = 5 * time.Second
			front.start(256, 10*time.Millisecond)
			time.Sleep(loadDuration)
			b.ReportMetric(float64(front.nextIndex.Load())/loadDuration.Seconds(), "writes/s")
			startTime = time.Now()
			source.RequireCLI(p.buildCommand("--cutover")...)
			b.ReportMetric(float64(time.Since(startTime).Milliseconds()), "command-ms")
			require.Error(b, follower.Wait())
			front.finishAfterCutover()
			b.ReportMetric(float64(front.maxPause.Milliseconds()), "pause-ms")
		})
	}
}
