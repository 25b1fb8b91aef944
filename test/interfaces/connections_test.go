package interfaces

import (
	"flag"
	"testing"
)

var connectionCount = flag.Int("connections", 4000, "number of connections in BenchmarkConnections")

// BenchmarkConnections reports how much the servers' resident memory grows per
// connection, and the cost of a GET when each connection has one call in flight.
// Each interface gets new processes, whose heaps have no free space to reuse.
func BenchmarkConnections(b *testing.B) {
	for _, through := range []struct {
		name    string
		connect func(*testing.B, *region) caller
	}{
		{"client", func(_ *testing.B, r *region) caller { return newClientCaller(r.NewClient()) }},
		{"router-grpc", func(b *testing.B, r *region) caller { return newGRPCCaller(b, r.Router.Address) }},
		{"node-grpc", func(b *testing.B, r *region) caller { return newGRPCCaller(b, r.Nodes[0].Address) }},
		{"json", func(b *testing.B, r *region) caller { return newJSONCaller(b, r.Router.HTTPURL) }},
	} {
		b.Run(through.name, func(b *testing.B) {
			r := startBenchmarkRegion(b)
			get := newSmallGetShape(r.declareSmallBucket())
			r.timeSingleCall(b, get, through.connect(b, r))

			residentBytesBefore := r.readServerResidentBytes(b)
			callers := make([]caller, *connectionCount)
			for i := range callers {
				callers[i] = through.connect(b, r)
				r.timeSingleCall(b, get, callers[i])
			}
			growthBytes := r.readServerResidentBytes(b) - residentBytesBefore
			r.measureRounds(b, get, callers)
			b.ReportMetric(float64(growthBytes)/1024/float64(len(callers)), "KiB/connection")
		})
	}
}
