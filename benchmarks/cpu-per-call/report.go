package main

import (
	"encoding/json"
	"fmt"
	"io"
	"math"

	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

// report is the result of a run without failed calls or wrong answers.
type report struct {
	Binary string  `json:"binary"`
	Rate   float64 `json:"calls_per_second"`

	NodeCPUMicroseconds    float64 `json:"node_cpu_microseconds_per_call"`
	NodeSystemMicroseconds float64 `json:"node_system_microseconds_per_call"`
	// ClientCPUMicroseconds includes the generators' own work.
	ClientCPUMicroseconds float64 `json:"client_cpu_microseconds_per_call"`
	RouterCPUMicroseconds float64 `json:"router_cpu_microseconds_per_call,omitempty"`
	DiskBytesPerWrite     float64 `json:"disk_bytes_per_write_and_replica"`

	GetP50     bench.Milliseconds `json:"get_p50_ms"`
	GetP99     bench.Milliseconds `json:"get_p99_ms"`
	PutP50     bench.Milliseconds `json:"put_p50_ms"`
	PutP99     bench.Milliseconds `json:"put_p99_ms"`
	SendLagP50 bench.Milliseconds `json:"send_lag_p50_ms"`
	SendLagP99 bench.Milliseconds `json:"send_lag_p99_ms"`
	// RoundTrip is twice the median time that the relays held a segment, or 0 without -round-trip.
	RoundTrip bench.Milliseconds `json:"round_trip_ms"`
	IsVoid    bool               `json:"void"`
}

func (o options) newReport(
	summary bench.Summary, usage, routerUsage processUsage, relayDelays bench.Latencies,
) report {
	gets, puts := summary.FindPercentiles(workload.Get), summary.FindPercentiles(workload.Put)
	writeCount := puts.CallCount + summary.FindPercentiles(workload.Delete).CallCount
	callCount := summary.Total.Region.CallCount
	return report{
		Binary:                 o.Binary,
		Rate:                   math.Round(summary.AchievedRate),
		NodeCPUMicroseconds:    divideByCount(usage.cpuSeconds*1e6, callCount),
		NodeSystemMicroseconds: divideByCount(usage.systemSeconds*1e6, callCount),
		ClientCPUMicroseconds:  roundToTenths(summary.GeneratorCPUMicrosecondsPerCall),
		RouterCPUMicroseconds:  divideByCount(routerUsage.cpuSeconds*1e6, callCount),
		DiskBytesPerWrite:      divideByCount(usage.writtenBytes, writeCount*replicasPerCell),
		GetP50:                 gets.P50,
		GetP99:                 gets.P99,
		PutP50:                 puts.P50,
		PutP99:                 puts.P99,
		SendLagP50:             summary.SendLag.P50,
		SendLagP99:             summary.SendLag.P99,
		RoundTrip:              2 * relayDelays.Percentile(50),
		IsVoid:                 summary.IsVoid,
	}
}

// divideByCount returns 0 if count is 0.
func divideByCount(total float64, count int64) float64 {
	if count == 0 {
		return 0
	}
	return roundToTenths(total / float64(count))
}

func roundToTenths(value float64) float64 { return math.Round(value*10) / 10 }

// writeTo prints a table, and then one line of JSON.
func (r report) writeTo(output io.Writer) error {
	fmt.Fprintf(output, "Rate          %.0f calls/s\n", r.Rate)
	fmt.Fprintf(output, "CPU per call  nodes %.1f µs (system %.1f), clients %.1f µs\n",
		r.NodeCPUMicroseconds, r.NodeSystemMicroseconds, r.ClientCPUMicroseconds)
	if r.RouterCPUMicroseconds > 0 {
		fmt.Fprintf(output, "              router %.1f µs\n", r.RouterCPUMicroseconds)
	}
	fmt.Fprintf(output, "Disk          %.0f bytes per write and replica\n", r.DiskBytesPerWrite)
	fmt.Fprintf(output, "GET           p50 %v ms, p99 %v ms\n", r.GetP50, r.GetP99)
	fmt.Fprintf(output, "PUT           p50 %v ms, p99 %v ms\n", r.PutP50, r.PutP99)
	fmt.Fprintf(output, "Send lag      p50 %v ms, p99 %v ms\n", r.SendLagP50, r.SendLagP99)
	if r.RoundTrip > 0 {
		fmt.Fprintf(output, "Round trip    %v ms\n", r.RoundTrip)
	}
	return json.NewEncoder(output).Encode(r)
}
