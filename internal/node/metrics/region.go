package metrics

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/control/status"
)

var problemDescription = prometheus.NewDesc("cellindex_region_problem",
	"1 for each problem that cellindex status reports.", []string{"code", "subject"}, nil)

var regionMetrics = []definition[*cellindexv1.RegionStatus]{
	{"region_health", "1 if the region is healthy, 2 if it is degraded, 3 if some buckets are unavailable.",
		func(r *cellindexv1.RegionStatus) float64 { return float64(r.Health) }},
	{"region_affected_accounts_ratio", "Expected fraction of the accounts whose calls fail.",
		func(r *cellindexv1.RegionStatus) float64 { return r.AffectedAccountFraction }},
	{"region_reachable_nodes", "Nodes that answer this node.", countReachableNodes},
	{"region_zones", "Zones that have data nodes.",
		func(r *cellindexv1.RegionStatus) float64 { return float64(r.ZoneCount) }},
	{"region_nodes_without_zone", "Nodes that keep the region from getting the zones that its other nodes have.",
		func(r *cellindexv1.RegionStatus) float64 { return float64(len(r.NodesWithoutZone)) }},
	{"region_worst_zone_failure_cells", "Serving data cells that the most damaging loss of a zone would stop.",
		func(r *cellindexv1.RegionStatus) float64 { return float64(len(r.WorstZoneFailure.GetCells())) }},
	{"region_worst_zone_failure_accounts_ratio", "Expected fraction of the accounts that those cells hold.",
		func(r *cellindexv1.RegionStatus) float64 { return r.WorstZoneFailure.GetAccountFraction() }},
	{"region_backup_enabled", "1 if backup is enabled.",
		func(r *cellindexv1.RegionStatus) float64 { return toFloat(r.Retention.GetBackupEnabled()) }},
	{"region_backup_errors", "Current errors of the backups of cells and of the routing map.",
		func(r *cellindexv1.RegionStatus) float64 { return float64(len(r.Retention.GetBackupErrors())) }},
	{"region_garbage_paused", "1 if an operator withholds all garbage records.",
		func(r *cellindexv1.RegionStatus) float64 { return toFloat(r.Retention.GetGarbagePaused()) }},
}

func countReachableNodes(region *cellindexv1.RegionStatus) (count float64) {
	for _, node := range region.Nodes {
		count += toFloat(node.Reachable)
	}
	return count
}

// ServeRegion serves the status of the whole region as metrics. Alerts on them agree
// with cellindex status, and do not depend on which nodes Prometheus scrapes.
func ServeRegion(response http.ResponseWriter, request *http.Request, snapshot status.Snapshot) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(func(output chan<- prometheus.Metric) {
		sendMetrics(output, regionMetrics, snapshot.Status, nil)
		sendProblems(output, snapshot.Status.Problems)
	}))
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(response, request)
}

// sendProblems merges the problems of several replicas of a cell.
func sendProblems(output chan<- prometheus.Metric, problems []*cellindexv1.Problem) {
	distinct := map[[2]string]bool{}
	for _, problem := range problems {
		distinct[[2]string{problem.Code, problem.Subject}] = true
	}
	for labels := range distinct {
		output <- prometheus.MustNewConstMetric(problemDescription, prometheus.GaugeValue, 1, labels[:]...)
	}
}
