package metrics

import (
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/node/admission"
	"github.com/vokara/cellindex/internal/node/callserver"
	"github.com/vokara/cellindex/internal/storage"
)

var nodeMetrics = []definition[*peerpb.NodeReport]{
	{"node_disk_size_bytes", "Size of the data directory's file system.",
		func(r *peerpb.NodeReport) float64 { return float64(r.Disk.GetTotalBytes()) }},
	{"node_disk_available_bytes", "Free space of that file system.",
		func(r *peerpb.NodeReport) float64 { return float64(r.Disk.GetAvailableBytes()) }},
	{"node_disk_full", "1 if the free space is below the disk reserve.",
		func(r *peerpb.NodeReport) float64 { return toFloat(r.Disk.GetFull()) }},
	{"node_archived_replicas", "Replicas that the node keeps because they may hold writes that their cell has lost.",
		func(r *peerpb.NodeReport) float64 { return float64(r.Disk.GetArchivedReplicaCount()) }},
	{"node_cpu_utilization_ratio", "Share of the node's cores that was not idle in the last second.",
		func(r *peerpb.NodeReport) float64 { return r.Machine.GetUtilization() }},
	{"node_excess_delay_seconds", "Time that calls lose to load, which slows the node's background work.",
		func(r *peerpb.NodeReport) float64 { return float64(r.ExcessDelayNanoseconds) / 1e9 }},
	{"node_routing_map_sequence", "Sequence number of the node's routing map.",
		func(r *peerpb.NodeReport) float64 { return float64(r.RoutingMapVersion.GetSequence()) }},
}

var replicaMetrics = []definition[*peerpb.ReplicaReport]{
	{"replica_running", "1 unless the replica is starting, quarantined or suspect.",
		func(r *peerpb.ReplicaReport) float64 { return toFloat(r.State == peerpb.ReplicaReport_RUNNING) }},
	{"replica_suspect", "1 if the replica's files are corrupt or outdated.",
		func(r *peerpb.ReplicaReport) float64 { return toFloat(r.State == peerpb.ReplicaReport_SUSPECT) }},
	{"replica_disk_bytes", "Size of the replica's files.",
		func(r *peerpb.ReplicaReport) float64 { return float64(r.DiskBytes) }},
	{"replica_unflushed_bytes", "Applied writes that a restart would replay from the log.",
		func(r *peerpb.ReplicaReport) float64 { return float64(r.UnflushedBytes) }},
	{"replica_scrubs_total", "Scrubs that the replica has led.",
		func(r *peerpb.ReplicaReport) float64 { return float64(r.Scrub.GetCompletedCount()) }},
	{"replica_divergences_total", "Replicas that those scrubs found divergent.",
		func(r *peerpb.ReplicaReport) float64 { return float64(r.Scrub.GetDivergentReplicaCount()) }},
}

var raftMetrics = []definition[*peerpb.ReplicaStatus]{
	{"replica_leading", "1 if the replica is its cell's serving leader.",
		func(r *peerpb.ReplicaStatus) float64 { return toFloat(r.Serving) }},
	{"replica_stalled", "1 if a log write or the state machine makes no progress.",
		func(r *peerpb.ReplicaStatus) float64 { return toFloat(r.Stalled) }},
	{"replica_term", "Current Raft term.",
		func(r *peerpb.ReplicaStatus) float64 { return float64(r.Term) }},
	{"replica_applied_index", "Index of the last applied log entry.",
		func(r *peerpb.ReplicaStatus) float64 { return float64(r.AppliedIndex) }},
	{"replica_proposed_entries_total", "Log entries proposed as leader.",
		func(r *peerpb.ReplicaStatus) float64 { return float64(r.Counters.GetEntriesProposed()) }},
	{"replica_log_syncs_total", "Syncs of the Raft log.",
		func(r *peerpb.ReplicaStatus) float64 { return float64(r.Counters.GetLogSyncs()) }},
	{"replica_log_sync_seconds_total", "Time spent in those syncs.",
		func(r *peerpb.ReplicaStatus) float64 { return float64(r.Counters.GetLogSyncNanoseconds()) / 1e9 }},
	{"replica_sent_messages_total", "Raft messages sent.",
		func(r *peerpb.ReplicaStatus) float64 { return float64(r.Counters.GetMessagesSent()) }},
	{"replica_leader_changes_total", "Leader changes seen.",
		func(r *peerpb.ReplicaStatus) float64 { return float64(r.Counters.GetLeaderChanges()) }},
	{"replica_slow_transfers_total", "Times that the replica left the leadership for being slow.",
		func(r *peerpb.ReplicaStatus) float64 { return float64(r.Counters.GetSlowTransfers()) }},
	{"replica_installed_snapshots_total", "Snapshots installed.",
		func(r *peerpb.ReplicaStatus) float64 { return float64(r.Counters.GetSnapshotsInstalled()) }},
}

var cellMetrics = []definition[*peerpb.CellReport]{
	{"cell_reads_total", "Read calls.",
		func(r *peerpb.CellReport) float64 { return float64(r.Counters.GetReads()) }},
	{"cell_writes_total", "Mutations.",
		func(r *peerpb.CellReport) float64 { return float64(r.Counters.GetWrites()) }},
	{"cell_duplicates_total", "Retries answered with a stored result.",
		func(r *peerpb.CellReport) float64 { return float64(r.Counters.GetDuplicates()) }},
	{"cell_redirects_total", "Calls for buckets that the cell does not own.",
		func(r *peerpb.CellReport) float64 { return float64(r.Counters.GetRedirects()) }},
	{"cell_disk_full_refusals_total", "Writes refused for lack of disk space.",
		func(r *peerpb.CellReport) float64 { return float64(r.Counters.GetDiskFullRefusals()) }},
	{"cell_outgoing_moves", "Running moves of which the cell is the source.",
		func(r *peerpb.CellReport) float64 { return float64(len(r.OutgoingMoves)) }},
}

// retentionMetrics are reported by leaders only.
var retentionMetrics = []definition[*peerpb.CellReport]{
	{"cell_backup_lag_seconds", "Age of the latest restorable state, or 0 without a backup.",
		func(r *peerpb.CellReport) float64 { return r.Backup.GetLag().AsDuration().Seconds() }},
	{"cell_garbage_paused", "1 if an operator withholds all garbage records.",
		func(r *peerpb.CellReport) float64 { return toFloat(r.Retention.GetGarbagePaused()) }},
	{"cell_garbage_delay_seconds", "Grace period of garbage, plus the restore window of a backup.", getGarbageDelay},
}

func getGarbageDelay(report *peerpb.CellReport) float64 {
	delay := time.Duration(report.GarbageGracePeriod)
	if report.Backup != nil {
		delay += report.Retention.GetRestoreWindow().AsDuration()
	}
	return delay.Seconds()
}

// contentMetrics are reported by leaders only.
var contentMetrics = []definition[*peerpb.CellContents]{
	{"cell_buckets", "Buckets in the cell.",
		func(r *peerpb.CellContents) float64 { return float64(r.BucketCount) }},
	{"cell_objects", "Objects in the cell.",
		func(r *peerpb.CellContents) float64 { return float64(r.ObjectCount) }},
	{"cell_garbage_records", "Garbage records that await acknowledgement.",
		func(r *peerpb.CellContents) float64 { return float64(r.GarbageRecordCount) }},
	{"cell_garbage_bytes", "Object bytes that those records refer to.",
		func(r *peerpb.CellContents) float64 { return float64(r.GarbageBytes) }},
	{"cell_oldest_garbage_age_seconds", "Age of the oldest of those records.",
		func(r *peerpb.CellContents) float64 { return float64(r.OldestGarbageAge) / 1e9 }},
	{"cell_change_feed_bytes", "Size of the changes that the change feeds of the cell retain.",
		func(r *peerpb.CellContents) float64 { return float64(r.ChangeBytes) }},
	{"cell_unmigrated_buckets", "Buckets whose records are not yet all ordered by object key.",
		func(r *peerpb.CellContents) float64 { return float64(r.UnmigratedBucketCount) }},
}

var admissionMetrics = []definition[*admission.Stats]{
	{"cell_queued_calls", "Calls that wait for admission.",
		func(s *admission.Stats) float64 { return float64(s.QueuedCalls) }},
	{"cell_refused_calls_total", "Calls refused because of overload.",
		func(s *admission.Stats) float64 { return float64(s.RefusedCalls) }},
}

var proxyMetrics = []definition[*callserver.ProxyStats]{
	{"node_hot_replicas", "Replicas that ask their clients to use proxies and followers.",
		func(s *callserver.ProxyStats) float64 { return float64(s.HotReplicaCount) }},
	{"node_forwarded_calls_total", "Calls that the node has forwarded as a proxy.",
		func(s *callserver.ProxyStats) float64 { return float64(s.ForwardedCalls) }},
}

var storeMetrics = []definition[*storage.Stats]{
	{"store_memtable_bytes", "Memory of the store's memtables.",
		func(s *storage.Stats) float64 { return float64(s.MemtableBytes) }},
	{"store_compaction_debt_bytes", "Estimate of the bytes that compactions have yet to rewrite.",
		func(s *storage.Stats) float64 { return float64(s.CompactionDebtBytes) }},
	{"store_read_amplification", "Tables that a lookup may have to consult.",
		func(s *storage.Stats) float64 { return float64(s.ReadAmplification) }},
	{"store_flushes_total", "Flushes of memtables.",
		func(s *storage.Stats) float64 { return float64(s.FlushCount) }},
	{"store_compactions_total", "Compactions.",
		func(s *storage.Stats) float64 { return float64(s.CompactionCount) }},
}

func toFloat(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
