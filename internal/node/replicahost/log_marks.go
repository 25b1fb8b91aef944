package replicahost

import (
	"fmt"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/node/markwitness"
	"github.com/vokara/cellindex/internal/node/witness"
	"github.com/vokara/cellindex/internal/replica"
)

// The generation belongs to the whole data directory. Log marks are stored with it, and
// reveal an old copy of a single replica's directory, or a log that has lost its end.
//
// Invariant: a replica runs only if it has a mark. It gets one durably before its directory gets
// its name, and loses it when it becomes suspect or is removed. No copy of its files revives it.

// ExpectLogMarks sets the ledger whose marks the replicas must reach. Call it before Start.
func (h *Host) ExpectLogMarks(ledger *witness.Ledger) {
	h.ledger = ledger
	for _, r := range h.listReplicas() {
		if manifest := r.getManifest(); r.isSuspect() {
			r.deleteLogMark()
		} else if !hasComputedStorageID(manifest) {
			ledger.ImportLogMark(newLogMark(manifest.Cell, manifest.ReplicaId, 0))
		}
	}
}

// UpdateLogMarks advances the marks of the running replicas.
func (h *Host) UpdateLogMarks() {
	for _, r := range h.listReplicas() {
		if running := r.getInstance(); running != nil {
			status := running.replica.Status()
			index := min(status.CommitIndex, status.LastIndex)
			h.ledger.AdvanceLogMark(newLogMark(status.Cell, status.ReplicaId, index))
		}
	}
}

func newLogMark(descriptor *peerpb.CellDescriptor, replicaID, index uint64) witness.LogMark {
	return witness.LogMark{
		Cell:        uint64(descriptor.GetCellId()),
		Incarnation: descriptor.GetIncarnation(),
		ReplicaID:   replicaID,
		Index:       index,
	}
}

// deleteLogMark does nothing during Open. ExpectLogMarks then deletes the marks of suspect replicas.
func (r *hostedReplica) deleteLogMark() {
	if manifest := r.getManifest(); r.host.ledger != nil {
		r.host.ledger.DeleteLogMark(newLogMark(manifest.Cell, manifest.ReplicaId, 0))
	}
}

func (r *hostedReplica) checkLogMark(status *peerpb.ReplicaStatus) error {
	actual := newLogMark(status.Cell, status.ReplicaId, status.LastIndex)
	expected, found := r.host.ledger.GetLogMark(actual.Cell)
	if actual.Compare(expected) < 0 {
		return fmt.Errorf("%w: it ends at %+v, expected at least %+v", replica.ErrLogBehind, actual, expected)
	}
	if !found || actual.ReplicaID != expected.ReplicaID {
		return fmt.Errorf("%w: replica %d has no log mark, so this data directory has discarded it or never had it",
			replica.ErrLogBehind, actual.ReplicaID)
	}
	return nil
}

func (h *Host) newMarkClient(cell routing.CellID) *markwitness.Client {
	return &markwitness.Client{
		Cell: cell, Directory: h.config.Directory, Maps: h.config.Maps, Pool: h.config.Pool, StartMap: h.startMap,
	}
}

// reportMarks sends marks to the cell's witnesses in the background.
func (r *hostedReplica) reportMarks(marks []*peerpb.LogMark) {
	r.host.goroutines.Go(func() { r.markWitnesses.ReportMarks(r.host.ctx, marks) })
}
