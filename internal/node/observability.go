package node

import (
	"context"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/vokara/cellindex/internal/node/console"
	"github.com/vokara/cellindex/internal/node/metrics"
	"github.com/vokara/cellindex/internal/rpc/security"
)

// handleObservability adds the metrics, the console and the profiler to mux.
func (n *Node) handleObservability(mux *http.ServeMux) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		metrics.NodeCollector{GetReport: n.Report, GetAdmissionStats: n.calls.Stats, Credentials: n.config.Credentials},
	)
	takeSnapshot := func(ctx context.Context) (console.Snapshot, error) {
		return console.TakeSnapshot(ctx, n.pool, n.maps.Current(), n.self.Name)
	}
	mux.Handle("GET /metrics", security.RequirePermission(security.Observe, promhttp.HandlerFor(registry, promhttp.HandlerOpts{})))
	mux.Handle("GET /", security.RequirePermission(security.Observe, console.NewHandler(takeSnapshot)))
	for name, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
		mux.Handle("GET /debug/pprof/"+name, security.RequirePermission(security.Administer, handler))
	}
}
