// Package processmetrics serves /metrics for nodes and routers.
package processmetrics

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/vokara/cellindex/internal/rpc/security"
)

// NewHandler serves the metrics of own and those that every process has, to callers that
// may observe. credentials is nil without TLS.
func NewHandler(buildVersion string, credentials *security.Credentials, own prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(own, collectors.NewGoCollector())
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	addGauge := func(name, help string, labels prometheus.Labels, read func() float64) {
		options := prometheus.GaugeOpts{Name: "cellindex_" + name, Help: help, ConstLabels: labels}
		registry.MustRegister(prometheus.NewGaugeFunc(options, read))
	}
	addGauge("build_info", "Always 1.", prometheus.Labels{"version": buildVersion}, func() float64 { return 1 })
	if credentials != nil {
		addGauge("node_certificate_expiry_timestamp_seconds",
			"Unix time at which the certificate of the node or router expires.", nil,
			func() float64 { return float64(credentials.ExpiresAt().Unix()) })
		addGauge("authority_expiry_timestamp_seconds",
			"Unix time at which the authority that issued that certificate expires.", nil,
			func() float64 { return float64(credentials.AuthorityExpiresAt().Unix()) })
	}
	return security.RequirePermission(security.Observe, promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
}
