// Package interfaces times every call through the Go client, unary gRPC, JSON and
// the CLI, on data that the standard workload does not have:
//
//	go test ./test/interfaces -bench . -timeout 1h
package interfaces

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// concurrentRoundSize is the number of calls in one iteration over many connections.
const concurrentRoundSize = 40_000

var largeCount = flag.Int("large-count", 1_000_000, "number of keys, versions or buckets in the large shapes")

// A shape is one kind of call on one kind of data.
type shape struct {
	name string
	// buildRequest is not timed, so it may load data. Its argument is unique.
	buildRequest func(callNumber int) cellindexv1.RequestBody
	// isCorrect checks the result. If it is nil, any success is correct.
	isCorrect func(*cellindexv1.Response, error) bool
	// connectionCount is the number of concurrent callers, if more than 1.
	connectionCount int
}

func BenchmarkInterfaces(b *testing.B) {
	r := startRegion(b)
	for _, measured := range slices.Concat(r.listObjectShapes(), r.listLargeShapes(), r.listBucketShapes(), r.listMultipartShapes(), r.listGarbageShapes()) {
		b.Run(measured.name, func(b *testing.B) {
			b.Run("client", func(b *testing.B) { r.measureShape(b, measured, r.newClientCaller) })
			for _, server := range [][2]string{{"router-grpc", r.Router.Address}, {"node-grpc", r.Nodes[0].Address}} {
				b.Run(server[0], func(b *testing.B) {
					r.measureShape(b, measured, func(b *testing.B) caller { return newGRPCCaller(b, server[1]) })
				})
			}
			b.Run("json", func(b *testing.B) { r.measureShape(b, measured, r.newJSONCaller) })
			if measured.connectionCount == 0 {
				b.Run("cli", func(b *testing.B) { r.measureShape(b, measured, r.newCLICaller) })
			}
		})
	}
}

func (r *region) timeCall(ctx context.Context, measured shape, call caller) (time.Duration, error) {
	request := measured.buildRequest(int(r.callCount.Add(1)))
	start := time.Now()
	decode := call(ctx, request)
	latency := time.Since(start)
	response, err := decode()
	if measured.isCorrect == nil || errors.Is(err, errNoCommand) {
		return latency, err
	}
	if !measured.isCorrect(response, err) {
		return 0, errors.Join(fmt.Errorf("wrong result %.200v", response), err)
	}
	return latency, nil
}

// measureShape runs one iteration as a round of calls on every connection.
func (r *region) measureShape(b *testing.B, measured shape, connect func(*testing.B) caller) {
	callers, roundSize := make([]caller, max(measured.connectionCount, 1)), 1
	for i := range callers {
		callers[i] = connect(b)
		_, err := r.timeCall(b.Context(), measured, callers[i])
		if errors.Is(err, errNoCommand) {
			b.Skip(err)
		}
		require.NoError(b, err)
	}
	if len(callers) > 1 {
		roundSize = concurrentRoundSize / len(callers)
	}
	latencies := make([][]time.Duration, len(callers))
	for b.Loop() {
		var group errgroup.Group
		for i, call := range callers {
			group.Go(func() error {
				for range roundSize {
					latency, err := r.timeCall(context.Background(), measured, call)
					if err != nil {
						return err
					}
					latencies[i] = append(latencies[i], latency)
				}
				return nil
			})
		}
		require.NoError(b, group.Wait())
	}
	sorted := slices.Sorted(slices.Values(slices.Concat(latencies...)))
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(sorted[len(sorted)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(sorted[len(sorted)*99/100].Microseconds()), "p99-µs")
	if len(callers) > 1 {
		b.ReportMetric(float64(len(sorted))/b.Elapsed().Seconds(), "calls/s")
	}
}
