package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/latency"
	"github.com/vokara/cellindex/internal/node/callstats"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

// The exported histograms have one bucket per doubling between these bounds.
const (
	minExportedBound = 250 * time.Microsecond
	maxExportedBound = 10 * time.Second
)

func newCellDescription(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("cellindex_"+name, help, append([]string{"cell"}, labels...), nil)
}

var (
	queueSeconds = newCellDescription("cell_queue_seconds", "Wait of executed calls for admission.")
	readSeconds  = newCellDescription("cell_read_seconds",
		"Time from the admission of a read to its reply, including the confirmation of leadership.")
	commitSeconds = newCellDescription("cell_commit_seconds",
		"Time from the admission of a mutation to its reply, including replication.")
	logSyncSeconds    = newCellDescription("replica_log_sync_duration_seconds", "Write and sync of the Raft log.")
	clientCallSeconds = newCellDescription("cell_client_call_seconds",
		"Duration of answered calls as clients report it, with routing and retries.", "method")
	clientFailedCalls = newCellDescription("cell_client_failed_calls_total",
		"Calls that clients report as failed, including those that reached no node.", "method", "reason")
	processDelaySeconds = prometheus.NewDesc("cellindex_node_process_delay_seconds",
		"How late the process reacts to an event, for lack of a processor.", nil, nil)
)

// sendCallMetrics omits empty histograms, so a follower exports only that of its log.
func sendCallMetrics(output chan<- prometheus.Metric, statistics *callstats.NodeStats) {
	processDelay := statistics.ProcessDelay()
	output <- prometheus.MustNewConstMetric(processDelaySeconds, prometheus.GaugeValue, processDelay.Seconds())
	for id, cell := range statistics.Cells() {
		sendHistogram(output, queueSeconds, cell.Queue.Load(), id.String())
		sendHistogram(output, readSeconds, cell.Read.Load(), id.String())
		sendHistogram(output, commitSeconds, cell.Commit.Load(), id.String())
		sendHistogram(output, logSyncSeconds, cell.LogSync.Load(), id.String())
		sendClientResults(output, cell.Clients.CopyTotals(), id.String())
	}
}

func sendClientResults(output chan<- prometheus.Metric, totals map[callpb.Result]uint64, cell string) {
	latenciesByMethod := map[string]*latency.Counts{}
	for result, count := range totals {
		method := result.Method().String()
		if result.Failure() != cellindexv1.Error_REASON_UNSPECIFIED {
			output <- prometheus.MustNewConstMetric(
				clientFailedCalls, prometheus.CounterValue, float64(count), cell, method, result.Failure().String())
			continue
		}
		if latenciesByMethod[method] == nil {
			latenciesByMethod[method] = &latency.Counts{}
		}
		latenciesByMethod[method][result.Latency()] = count
	}
	for method, latencies := range latenciesByMethod {
		sendHistogram(output, clientCallSeconds, latencies, cell, method)
	}
}

func sendHistogram(
	output chan<- prometheus.Metric, description *prometheus.Desc, counts *latency.Counts, labels ...string,
) {
	total := counts.CountBelow(latency.BucketCount)
	if total == 0 {
		return
	}
	buckets := map[float64]uint64{}
	for bound := minExportedBound; bound < maxExportedBound; bound *= 2 {
		buckets[bound.Seconds()] = counts.CountBelow(latency.FindBucket(bound))
	}
	output <- prometheus.MustNewConstHistogram(description, total, counts.EstimateSum(), buckets, labels...)
}
