// Package metrics exports a node's report as Prometheus metrics.
//
// The only variable label is the cell, so the number of series is proportional
// to the node's replicas and does not depend on accounts, buckets or keys.
// Values are read at scrape time and cost the request path nothing.
package metrics

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/node/admission"
	"github.com/vokara/cellindex/internal/rpc/security"
)

// report is a message from which metrics are read.
type report interface {
	*peerpb.NodeReport | *peerpb.ReplicaReport | *peerpb.ReplicaStatus | *peerpb.CellReport | *peerpb.CellContents |
		*admission.Stats | *security.Credentials
}

// definition describes one metric. A name that ends in _total is a counter.
type definition[R report] struct {
	name, help string
	read       func(R) float64
}

// NodeCollector is a prometheus.Collector that calls its functions once per scrape.
type NodeCollector struct {
	GetReport         func() *peerpb.NodeReport
	GetAdmissionStats func() map[routing.CellID]admission.Stats
	// Credentials is nil without TLS.
	Credentials *security.Credentials
}

// Describe sends nothing, because the set of cells changes at run time.
func (NodeCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c NodeCollector) Collect(output chan<- prometheus.Metric) {
	node, admissionStats := c.GetReport(), c.GetAdmissionStats()
	sendMetrics(output, certificateMetrics, c.Credentials, nil)
	sendMetrics(output, nodeMetrics, node, nil)
	for _, replica := range node.GetReplicas() {
		labels := prometheus.Labels{"cell": routing.CellID(replica.CellId).String()}
		sendMetrics(output, replicaMetrics, replica, labels)
		sendMetrics(output, admissionMetrics, new(admissionStats[routing.CellID(replica.CellId)]), labels)
		sendMetrics(output, raftMetrics, replica.Status, labels)
		sendMetrics(output, cellMetrics, replica.Cell, labels)
		sendMetrics(output, contentMetrics, replica.Cell.GetContents(), labels)
	}
}

func sendMetrics[R report](output chan<- prometheus.Metric, definitions []definition[R], source R, labels prometheus.Labels) {
	if source == nil {
		return
	}
	for _, metric := range definitions {
		valueType := prometheus.GaugeValue
		if strings.HasSuffix(metric.name, "_total") {
			valueType = prometheus.CounterValue
		}
		description := prometheus.NewDesc("cellindex_"+metric.name, metric.help, nil, labels)
		output <- prometheus.MustNewConstMetric(description, valueType, metric.read(source))
	}
}
