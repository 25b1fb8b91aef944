// Package metrics exports a node, and the status of its region, to Prometheus.
//
// The number of a node's series is proportional to its replicas, and does not
// depend on accounts, buckets or keys. Values are read at scrape time.
package metrics

import (
	"strings"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/node/admission"
	"github.com/vokara/cellindex/internal/node/callserver"
	"github.com/vokara/cellindex/internal/node/callstats"
	"github.com/vokara/cellindex/internal/storage"
)

// report is a message from which metrics are read.
type report interface {
	*peerpb.NodeReport | *peerpb.ReplicaReport | *peerpb.ReplicaStatus | *peerpb.CellReport | *peerpb.CellContents |
		*admission.Stats | *callserver.ProxyStats | *storage.Stats | *cellindexv1.RegionStatus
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
	GetProxyStats     func() callserver.ProxyStats
	GetStoreStats     func() map[routing.CellID]*storage.Stats
	Calls             *callstats.NodeStats
}

// Describe sends nothing, because the set of cells changes at run time.
func (NodeCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c NodeCollector) Collect(output chan<- prometheus.Metric) {
	node, admissionStats, storeStats := c.GetReport(), c.GetAdmissionStats(), c.GetStoreStats()
	sendCallMetrics(output, c.Calls)
	sendMetrics(output, nodeMetrics, node, nil)
	sendMetrics(output, proxyMetrics, new(c.GetProxyStats()), nil)
	for _, replica := range node.GetReplicas() {
		labels := prometheus.Labels{"cell": routing.CellID(replica.CellId).String()}
		sendMetrics(output, replicaMetrics, replica, labels)
		sendMetrics(output, admissionMetrics, new(admissionStats[routing.CellID(replica.CellId)]), labels)
		sendMetrics(output, storeMetrics, storeStats[routing.CellID(replica.CellId)], labels)
		sendMetrics(output, raftMetrics, replica.Status, labels)
		sendMetrics(output, cellMetrics, replica.Cell, labels)
		sendMetrics(output, contentMetrics, replica.Cell.GetContents(), labels)
		if replica.Cell.GetIsLeader() {
			sendMetrics(output, retentionMetrics, replica.Cell, labels)
		}
	}
}

func sendMetrics[R report](
	output chan<- prometheus.Metric,
	definitions []definition[R],
	source R,
	labels prometheus.Labels,
) {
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
