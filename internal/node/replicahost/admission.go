package replicahost

import (
	"cmp"
	"slices"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/replica"
)

// AdmitReplicas lets all present and future replicas run. Call it once, when enough
// witnesses have accepted the data directory.
func (h *Host) AdmitReplicas() { h.admitAll() }

// AdmitCells lets the current replicas of cells run.
func (h *Host) AdmitCells(cells []routing.CellID) {
	for _, cell := range cells {
		if current := h.findCurrentReplica(cell); current != nil {
			current.admit()
		}
	}
}

// FindCellsByPeers returns the cells of the replicas that are not suspect, and whose other nodes satisfy matches.
func (h *Host) FindCellsByPeers(matches func(peers []routing.Node) bool) (cells []routing.CellID) {
	for _, r := range h.listReplicas() {
		if !r.isSuspect() && matches(r.listPeers()) {
			cells = append(cells, r.name.Cell)
		}
	}
	return cells
}

// HasStoredReplicas reports whether the process started with a replica that is not suspect.
func (h *Host) HasStoredReplicas() bool {
	return slices.ContainsFunc(h.listReplicas(), func(r *hostedReplica) bool { return r.isStored && !r.isSuspect() })
}

// SuspectReplicas durably marks every replica as outdated. That includes those which
// this process has created, because a machine snapshot can revert a running process.
func (h *Host) SuspectReplicas(reason string) (firstErr error) {
	replicas := h.listReplicas()
	for _, r := range replicas {
		r.stopRunning()
	}
	for _, r := range replicas {
		firstErr = cmp.Or(firstErr, r.markSuspect(&peerpb.Suspicion{Reason: reason}))
	}
	return firstErr
}

// waitForAdmission returns false if the run ends first.
func (r *hostedReplica) waitForAdmission(started *replica.Replica) bool {
	for {
		select {
		case <-r.admitted.Done():
			return true
		case task := <-r.waitingTasks:
			task(started)
		case <-started.Done():
			return false
		case <-r.runContext.Done():
			return false
		}
	}
}
