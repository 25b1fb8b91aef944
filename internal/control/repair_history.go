package control

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/status"
)

// repairHistory follows the repairs that one leader observes, for ListOperations.
type repairHistory struct {
	running map[repairKey]*cellindexv1.Repair
	// ended holds the latest maxFinishedOperationCount repairs, oldest first.
	ended []*cellindexv1.Repair
}

// repairKey has replicaID 0 for a cell with too few members.
type repairKey struct {
	cell      routing.CellID
	replicaID uint64
}

func newRepairKey(next pendingReplacement) repairKey {
	return repairKey{next.cell.ID, next.old.GetId()}
}

// recordPending starts the repairs that are new in pending, and ends those that it lacks.
func (h *repairHistory) recordPending(pending []pendingReplacement, findCell func(routing.CellID) *status.CellView) {
	previous := h.running
	h.running = map[repairKey]*cellindexv1.Repair{}
	for _, next := range pending {
		if key := newRepairKey(next); next.isRepair() {
			h.running[key] = &cellindexv1.Repair{
				Cell:      next.cell.Status.Id,
				Node:      next.old.GetNode(),
				State:     cellindexv1.Operation_RUNNING,
				StartTime: cmp.Or(previous[key].GetStartTime(), timestamppb.Now()),
			}
			delete(previous, key)
		}
	}
	for key, repair := range previous {
		repair.State, repair.EndTime, repair.WaitReason = cellindexv1.Operation_CANCELED, timestamppb.Now(), ""
		cell := findCell(key.cell)
		if cell != nil && cell.Status.Serving && cell.Descriptor.FindMember(key.replicaID) == nil {
			repair.State = cellindexv1.Operation_SUCCEEDED
		}
		h.ended = append(h.ended, repair)
	}
	h.ended = h.ended[max(len(h.ended)-maxFinishedOperationCount, 0):]
}

// recordWait does nothing unless next is a repair.
func (h *repairHistory) recordWait(next pendingReplacement, reason string) {
	if repair := h.running[newRepairKey(next)]; repair != nil {
		repair.WaitReason = reason
	}
}

// copyRepairs returns the running and the ended repairs, oldest first.
func (h *repairHistory) copyRepairs() (repairs []*cellindexv1.Repair) {
	for _, repair := range slices.AppendSeq(slices.Clone(h.ended), maps.Values(h.running)) {
		repairs = append(repairs, repair.CloneVT())
	}
	slices.SortFunc(repairs, func(a, b *cellindexv1.Repair) int {
		return cmp.Or(a.StartTime.AsTime().Compare(b.StartTime.AsTime()), cmp.Compare(a.Cell, b.Cell))
	})
	return repairs
}
