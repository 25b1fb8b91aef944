package node

import (
	"net"
	"net/http"
	"net/http/pprof"

	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/node/console"
	"github.com/vokara/cellindex/internal/node/metrics"
	"github.com/vokara/cellindex/internal/rpc/processmetrics"
	"github.com/vokara/cellindex/internal/rpc/security"
)

// handleObservability adds the metrics, the console and the profiler to mux.
func (n *Node) handleObservability(mux *http.ServeMux) {
	collector := metrics.NodeCollector{
		GetReport:         n.Report,
		GetAdmissionStats: n.calls.Stats,
		GetProxyStats:     n.calls.ProxyStats,
		GetStoreStats:     n.host.CollectStoreStats,
		Calls:             n.callStats,
	}
	mux.Handle("GET /metrics", processmetrics.NewHandler(n.config.BuildVersion, n.config.Credentials, collector))

	snapshots := &status.SnapshotCache{TakeSnapshot: n.status.TakeSnapshot}
	for pattern, handler := range map[string]http.Handler{
		"GET /region/metrics": snapshots.NewHandler(metrics.ServeRegion),
		"GET /region/targets": snapshots.NewHandler(new(metrics.Discovery).ServeTargets),
		"GET /":               console.NewHandler(snapshots),
	} {
		mux.Handle(pattern, security.RequirePermission(security.Observe, handler))
	}
	for name, handler := range map[string]http.HandlerFunc{
		"":        pprof.Index,
		"profile": pprof.Profile,
		"trace":   pprof.Trace,
	} {
		mux.Handle("GET /debug/pprof/"+name, security.RequirePermission(security.Administer, handler))
	}
}

// getHTTPAddress substitutes the advertised host, which the certificate names, if the
// node serves HTTP on every interface or on that of its main port.
func (n *Node) getHTTPAddress() string {
	host, port, err := net.SplitHostPort(n.config.HTTPListenAddress)
	if err != nil {
		return ""
	}
	mainHost, _, _ := net.SplitHostPort(n.config.ListenAddress)
	if host == "" || host == mainHost || net.ParseIP(host).IsUnspecified() {
		host, _, _ = net.SplitHostPort(n.self.Address)
	}
	return net.JoinHostPort(host, port)
}
