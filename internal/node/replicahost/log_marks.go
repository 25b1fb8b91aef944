package replicahost

import (
	"fmt"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/node/witness"
	"github.com/vokara/cellindex/internal/replica"
)

// The generation belongs to the whole data directory. Log marks are stored with it, and
// reveal an old copy of a single replica's directory, or a log that has lost its end.

// ExpectLogMarks sets the marks that the stored replicas must reach. Call it before Start.
func (h *Host) ExpectLogMarks(marks []witness.LogMark) {
	for _, mark := range marks {
		if stored := h.findCurrentReplica(routing.CellID(mark.Cell)); stored != nil {
			stored.logMark.Store(&mark)
		}
	}
}

// UpdateLogMarks returns a mark for each cell. That of a replica which does not run is unchanged.
func (h *Host) UpdateLogMarks() (marks []witness.LogMark) {
	for _, r := range h.listReplicas() {
		if running := r.getInstance(); running != nil {
			status := running.replica.Status()
			r.logMark.Store(newLogMark(status, min(status.CommitIndex, status.LastIndex)))
		}
		if mark := r.logMark.Load(); mark != nil && !r.isSuspect() {
			marks = append(marks, *mark)
		}
	}
	return marks
}

func newLogMark(status *peerpb.ReplicaStatus, index uint64) *witness.LogMark {
	return &witness.LogMark{
		Cell:        uint64(status.Cell.CellId),
		Incarnation: status.Cell.Incarnation,
		ReplicaID:   status.ReplicaId,
		Index:       index,
	}
}

func (r *hostedReplica) checkLogMark(status *peerpb.ReplicaStatus) error {
	actual, expected := newLogMark(status, status.LastIndex), r.logMark.Load()
	if expected != nil && actual.Compare(*expected) < 0 {
		return fmt.Errorf("%w: it ends at %+v, expected at least %+v", replica.ErrLogBehind, *actual, *expected)
	}
	return nil
}
