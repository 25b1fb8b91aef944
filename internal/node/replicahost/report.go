package replicahost

import (
	"errors"
	"fmt"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/storage"
)

const diskUsageInterval = 2 * time.Second

// ReportReplicas describes the current replica of each cell, sorted by cell.
func (h *Host) ReportReplicas() []*peerpb.ReplicaReport {
	var reports []*peerpb.ReplicaReport
	all := h.listReplicas()
	for i, r := range all {
		isCurrent := i == len(all)-1 || all[i+1].name.Cell != r.name.Cell
		if isCurrent && !r.isOpenOnlyForExports() {
			reports = append(reports, r.describe())
		}
	}
	return reports
}

// CollectStoreStats returns the latest periodic statistics of each cell's store. It performs no I/O.
func (h *Host) CollectStoreStats() map[routing.CellID]*storage.Stats {
	statsByCell := make(map[routing.CellID]*storage.Stats)
	for _, r := range h.listReplicas() {
		if running := r.getInstance(); running != nil {
			statsByCell[r.name.Cell] = running.store.LatestStats()
		}
	}
	return statsByCell
}

// CheckReadiness returns an error while the node replays a log or shuts down.
func (h *Host) CheckReadiness() error {
	if h.isShuttingDown.Load() {
		return errors.New("the node is shutting down")
	}
	for _, r := range h.listReplicas() {
		if r.isStored && !r.isReplayed() && r.runContext.Err() == nil {
			return fmt.Errorf("the replica of %s is replaying its log", r.name.Cell)
		}
	}
	return nil
}

// FindLeaderlessCell returns the cell of a replica that is meant to run and knows no leader.
func (h *Host) FindLeaderlessCell() (_ routing.CellID, found bool) {
	for _, r := range h.listReplicas() {
		if r.isLeaderless() {
			return r.name.Cell, true
		}
	}
	return 0, false
}

// isOpenOnlyForExports reports a removed replica whose store is not yet closed.
func (r *hostedReplica) isOpenOnlyForExports() bool {
	select {
	case <-r.stopped:
		return false
	default:
		return r.runContext.Err() != nil && r.exportContext.Err() == nil
	}
}

// isLeaderless reports a replica that is meant to run and knows no leader.
func (r *hostedReplica) isLeaderless() bool {
	running := r.getInstance()
	return r.runContext.Err() == nil && (running == nil || running.replica.TermState().Leader == nil)
}

// describe performs no I/O, so it also answers while the disk is stalled.
func (r *hostedReplica) describe() *peerpb.ReplicaReport {
	r.mutex.Lock()
	manifest, running, failure := r.manifest, r.instance, r.failure
	report := &peerpb.ReplicaReport{
		CellId:       uint32(r.name.Cell),
		Incarnation:  manifest.Cell.GetIncarnation(),
		ReplicaId:    manifest.ReplicaId,
		FailureCount: r.failureCount,
		Scrub:        r.scrubReport,

		IsUnverifiedCopy: r.isUnverifiedCopy.Load(),
	}
	r.mutex.Unlock()

	switch {
	case manifest.Suspicion != nil:
		report.State, report.Detail = peerpb.ReplicaReport_SUSPECT, manifest.Suspicion.Reason
	case running != nil:
		report.State, report.Status = peerpb.ReplicaReport_RUNNING, running.replica.Status()
		report.DiskBytes, report.UnflushedBytes = r.diskBytes.Load(), running.store.UnflushedSize()
		report.Status.Counters.SnapshotsInstalled = r.replacementCount.Load()
		report.Status.Counters.SnapshotBytesReceived = running.snapshots.receivedBytes.Load()
		report.IntendsToStop = running.damage.intendsToStop.Load()
		if report.IsUnverifiedCopy {
			report.Detail = unverifiedCopyDetail
		}
	case failure != nil && !errors.Is(failure, storage.ErrReplaced):
		report.State, report.Detail = peerpb.ReplicaReport_QUARANTINED, failure.Error()
	default:
		report.State, report.Detail = peerpb.ReplicaReport_STARTING, r.describeStartup()
	}
	return report
}

func (r *hostedReplica) describeStartup() string {
	if r.isReplayed() {
		return "waiting for witnesses"
	}
	return "replaying its log"
}

func (r *hostedReplica) isReplayed() bool {
	select {
	case <-r.replayed:
		return true
	default:
		return false
	}
}

// monitorDiskUsage runs on its own goroutine, because the store answers only
// between writes of its metadata.
func (i *instance) monitorDiskUsage() {
	for lastTerm := uint64(0); i.ctx.Err() == nil; concurrent.SleepUntilTick(i.ctx, diskUsageInterval) {
		// An empty replica needs a snapshot in any term, so it keeps what it has received.
		if term := i.replica.TermState().Term; term != lastTerm && i.replica.Status().AppliedIndex > 0 {
			lastTerm = term
			_ = i.store.DiscardIncomingCheckpoints(term) // The next term or snapshot removes what remains.
		}
		i.diskBytes.Store(i.store.MeasureStats().DiskBytes)
	}
}
