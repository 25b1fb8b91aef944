package replicahost

import (
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// StopFencedReplicas stops each replica whose incarnation is below its cell's fence. It performs no I/O.
func (h *Host) StopFencedReplicas() {
	for _, r := range h.listReplicas() {
		if r.isFenced() {
			r.stopRunning()
			r.requestInspection()
		}
	}
}

// checkFence precedes the start of a new replica. It requires directorySlot, so an inspection
// that follows a fence sees every replica that can have run below it.
func (h *Host) checkFence(descriptor *peerpb.CellDescriptor) error {
	cell := routing.CellID(descriptor.GetCellId())
	if fence := h.config.Fences.GetIncarnation(cell); descriptor.GetIncarnation() < fence {
		return status.Errorf(codes.Aborted, "incarnation %d of %s is below its fence %d: a later recovery has begun",
			descriptor.GetIncarnation(), cell, fence)
	}
	return nil
}

func (r *hostedReplica) isFenced() bool {
	return r.getManifest().Cell.GetIncarnation() < r.host.config.Fences.GetIncarnation(r.name.Cell)
}

// suspectIfFenced leaves the files in place, because the recovery that has raised the fence
// can start from them. They are archived once a replica of the later incarnation runs.
func (r *hostedReplica) suspectIfFenced() {
	if r.isFenced() && !r.isSuspect() {
		reason := fmt.Sprintf("a recovery has replaced its incarnation %d by %d",
			r.getManifest().Cell.GetIncarnation(), r.host.config.Fences.GetIncarnation(r.name.Cell))
		r.markSuspectOrLog(&peerpb.Suspicion{Reason: reason, Conflicting: true})
	}
}

// recordFence runs on a serving leader. It supplies the fence of an incarnation that
// predates protocol version 4.
func (i *instance) recordFence(descriptor *peerpb.CellDescriptor) {
	if fences := i.host.config.Fences; descriptor.Incarnation > max(fences.GetIncarnation(i.name.Cell), 1) {
		fences.Merge(i.ctx, &peerpb.Fence{CellId: descriptor.CellId, Incarnation: descriptor.Incarnation})
	}
}
