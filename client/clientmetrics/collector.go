// Package clientmetrics exports the calls of a client to Prometheus. It is separate from
// package client so that only the programs that use Prometheus link it.
//
//	metrics := clientmetrics.NewCollector()
//	prometheus.MustRegister(metrics)
//	region, err := client.New(ctx, client.Config{Endpoints: endpoints, ObserveCall: metrics.ObserveCall})
package clientmetrics

import (
	"github.com/prometheus/client_golang/prometheus"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

// Collector is a prometheus.Collector. Several clients may share one.
//
// Durations have no cell label, which would give each process tens of thousands of
// series. The nodes export them by cell, for all clients together.
type Collector struct {
	durations *prometheus.HistogramVec
	failures  *prometheus.CounterVec
}

// NewCollector returns a collector that has observed no call.
func NewCollector() *Collector {
	return &Collector{
		durations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "cellindex_client_call_seconds",
			Help:    "Duration of the answered calls of this process, with routing and retries.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 16),
		}, []string{"method"}),
		failures: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "cellindex_client_failed_calls_total",
			Help: "Calls of this process that the region did not answer, including those refused in the client.",
		}, []string{"cell", "method", "reason"}),
	}
}

// ObserveCall is the value for client.Config.ObserveCall.
func (c *Collector) ObserveCall(result client.CallResult) {
	if result.Failure == cellindexv1.Error_REASON_UNSPECIFIED {
		c.durations.WithLabelValues(result.Method).Observe(result.Duration.Seconds())
	} else {
		c.failures.WithLabelValues(result.Cell.String(), result.Method, result.Failure.String()).Inc()
	}
}

// Describe implements prometheus.Collector.
func (c *Collector) Describe(output chan<- *prometheus.Desc) {
	c.durations.Describe(output)
	c.failures.Describe(output)
}

// Collect implements prometheus.Collector.
func (c *Collector) Collect(output chan<- prometheus.Metric) {
	c.durations.Collect(output)
	c.failures.Collect(output)
}
