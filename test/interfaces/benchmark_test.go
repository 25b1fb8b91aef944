// Package interfaces times every call through the Go client, unary gRPC, JSON and
// the CLI, on data that the standard workload does not have. See
// docs/contributing/scenarios.md for the method, and docs/reference/performance.md for the results.
//
//	go test ./test/interfaces -run '^$' -bench . -timeout 1h
package interfaces

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

const (
	// saturatingCallerCount is the number of calls in flight at saturation. Slow
	// calls get fewer, because a cell refuses those that wait much longer than maxQueueingDelay.
	saturatingCallerCount = 256
	maxQueueingDelay      = time.Second
	// A round builds up to maxRoundSize requests and then sends them. Each of the
	// two phases starts no further request after phaseDuration.
	maxRoundSize  = 50_000
	phaseDuration = 400 * time.Millisecond
	builderCount  = 8
)

var (
	largeCount  = flag.Int("large-count", 1_000_000, "number of keys, versions or buckets in the large shapes")
	serverCores = flag.Int("server-cores", 2, "GOMAXPROCS of each node and of the router")
)

// A callScenario is one kind of call on one kind of data.
type callScenario struct {
	name string
	// buildRequest is not measured, so it may load data. Its argument is unique.
	// The requests must be valid in any order, and some are never sent.
	buildRequest func(callNumber int) request
	// isCorrect checks the result. If it is nil, any success is correct.
	isCorrect func(response, error) bool
}

func startBenchmarkRegion(b *testing.B) *region {
	devtest.GetBinary(b) // The build may use all cores.
	b.Setenv("GOMAXPROCS", fmt.Sprint(*serverCores))
	return startRegion(b)
}

func BenchmarkInterfaces(b *testing.B) {
	r := startBenchmarkRegion(b)
	interfaces := []struct {
		name string
		call caller
	}{
		{"client", newClientCaller(r.client)},
		{"router-grpc", newGRPCCaller(b, r.Router.Address)},
		{"node-grpc", newGRPCCaller(b, r.Nodes[0].Address)},
		{"json", newJSONCaller(b, r.Router.HTTPURL)},
	}
	for _, measured := range r.listShapes() {
		b.Run(measured.name, func(b *testing.B) {
			for _, through := range interfaces {
				b.Run(through.name+"/alone", func(b *testing.B) { r.measureLatency(b, measured, through.call) })
				b.Run(through.name+"/saturated", func(b *testing.B) { r.measureSaturation(b, measured, through.call) })
			}
			b.Run("cli/alone", func(b *testing.B) { r.measureLatency(b, measured, r.callCLI) })
		})
	}
}

// outcome is a call whose response is not decoded yet.
type outcome struct {
	latency time.Duration
	decode  decoder
}

func timeCall(ctx context.Context, call caller, body request) outcome {
	start := time.Now()
	decode := call(ctx, body)
	return outcome{time.Since(start), decode}
}

func (s callScenario) checkOutcome(called outcome) error {
	actual, err := called.decode()
	if s.isCorrect == nil || errors.Is(err, errNoCommand) {
		return err
	}
	if !s.isCorrect(actual, err) {
		return errors.Join(fmt.Errorf("wrong result %.200v", actual), err)
	}
	return nil
}

func (r *region) buildNextRequest(measured callScenario) request {
	return measured.buildRequest(int(r.callCount.Add(1)))
}

// timeSingleCall makes one call and checks its result.
func (r *region) timeSingleCall(b *testing.B, measured callScenario, call caller) time.Duration {
	called := timeCall(b.Context(), call, r.buildNextRequest(measured))
	err := measured.checkOutcome(called)
	if errors.Is(err, errNoCommand) {
		b.Skip(err)
	}
	require.NoError(b, err)
	return called.latency
}

// measureLatency reports the first call separately, because it finds caches empty.
func (r *region) measureLatency(b *testing.B, measured callScenario, call caller) {
	firstLatency := r.timeSingleCall(b, measured, call)
	var latencies []time.Duration
	for b.Loop() {
		latencies = append(latencies, r.timeSingleCall(b, measured, call))
	}
	reportLatencies(b, latencies)
	b.ReportMetric(float64(firstLatency.Microseconds()), "first-µs")
}

func (r *region) measureSaturation(b *testing.B, measured callScenario, call caller) {
	latency := min(r.timeSingleCall(b, measured, call), r.timeSingleCall(b, measured, call))
	callers := slices.Repeat([]caller{call}, min(saturatingCallerCount, 1+int(maxQueueingDelay/latency)))
	// HTTP/1.1 needs a connection for each call in flight. These calls open them.
	sendRequests(b.Context(), callers, slices.Repeat([]request{newGet("absent", absentKey)}, 4*len(callers)))
	r.measureRounds(b, measured, callers)
}

// measureRounds reports the rate, and the CPU time of the nodes and the router per call.
func (r *region) measureRounds(b *testing.B, measured callScenario, callers []caller) {
	var latencies []time.Duration
	var elapsed, cpuTime time.Duration
	for b.Loop() {
		requests := r.buildRound(measured)
		cpuTimeBefore, start := r.readServerCPUTime(b), time.Now()
		outcomes := sendRequests(b.Context(), callers, requests)
		elapsed += time.Since(start)
		cpuTime += r.readServerCPUTime(b) - cpuTimeBefore

		var checks errgroup.Group
		checks.SetLimit(saturatingCallerCount)
		for _, called := range outcomes {
			latencies = append(latencies, called.latency)
			checks.Go(func() error { return measured.checkOutcome(called) })
		}
		require.NoError(b, checks.Wait())
	}
	reportLatencies(b, latencies)
	b.ReportMetric(float64(len(latencies))/elapsed.Seconds(), "calls/s")
	b.ReportMetric(float64(cpuTime.Microseconds())/float64(len(latencies)), "cpu-µs/call")
}

func (r *region) buildRound(measured callScenario) []request {
	return runPhase(builderCount, maxRoundSize, func(int, int) request { return r.buildNextRequest(measured) })
}

// sendRequests sends a prefix of requests, with one call in flight per caller.
func sendRequests(ctx context.Context, callers []caller, requests []request) []outcome {
	return runPhase(len(callers), len(requests), func(worker, i int) outcome {
		return timeCall(ctx, callers[worker], requests[i])
	})
}

// runPhase runs up to taskCount tasks on workerCount goroutines, and returns the
// results of those that started within phaseDuration.
func runPhase[T any](workerCount, taskCount int, runTask func(worker, i int) T) []T {
	results := make([]T, taskCount)
	var claimedCount atomic.Int64
	var workers sync.WaitGroup
	start := time.Now()
	for worker := range workerCount {
		workers.Go(func() {
			for time.Since(start) < phaseDuration {
				i := int(claimedCount.Add(1)) - 1
				if i >= taskCount {
					return
				}
				results[i] = runTask(worker, i)
			}
		})
	}
	workers.Wait()
	return results[:min(int(claimedCount.Load()), taskCount)]
}

func reportLatencies(b *testing.B, latencies []time.Duration) {
	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
}
