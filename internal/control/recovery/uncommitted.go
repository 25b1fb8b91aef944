package recovery

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// The entries above a replica's commit index can have been acknowledged, or discarded by a later leader of which
// no record survives. Keeping them can commit a failed write, and discarding them can lose an acknowledged one.

// NewTruncation returns the term start that discards the entries above the commit index of inspection.
func NewTruncation(inspection *peerpb.ReplicaInspection) *peerpb.TermStart {
	return &peerpb.TermStart{
		Incarnation: inspection.Manifest.GetCell().GetIncarnation(), Term: math.MaxUint64,
		FirstIndex: inspection.CommitIndex + 1,
	}
}

// CheckUncommittedAction fails if writes is not nil, unless action says what to do with them.
func CheckUncommittedAction(writes *cellindexv1.UncommittedWrites, action cellindexv1.UncommittedWrites_Action) error {
	isDecided := action == cellindexv1.UncommittedWrites_KEEP || action == cellindexv1.UncommittedWrites_DISCARD
	if writes == nil || isDecided {
		return nil
	}
	return errors.New("the log ends with writes that are not known to be committed. Pass --keep-uncommitted, " +
		"which can commit a write that has failed, or --discard-uncommitted, which can lose an acknowledged one")
}

// discardUncommitted inspects source again, without the entries that are not known to be committed.
func (r Region) discardUncommitted(ctx context.Context, s cellInventory, source replicaCopy) (replicaCopy, error) {
	inspect := peerpb.HostServiceClient.InspectReplicas
	if source.Archive != "" {
		inspect = peerpb.HostServiceClient.InspectArchives
	}
	end, _ := r.findBackupEnd(ctx, s) // The plan reports an unreadable backup.
	truncation, lastIndex := NewTruncation(source.ReplicaInspection), source.findLastCommittedIndex(end.Point)
	truncation.FirstIndex = lastIndex + 1
	termStarts := append(slices.Clip(source.termStarts), truncation)
	response := r.callInspectors(ctx, s.cell, []routing.Node{source.node}, inspect, termStarts)[source.node.Name]
	for _, inspection := range response.GetReplicas() {
		if inspection.Sequence == source.Sequence && inspection.LastIndex == lastIndex {
			inspection.UncommittedWrites = nil
			return replicaCopy{inspection, source.node, termStarts}, nil
		}
	}
	return source, fmt.Errorf("the replica of %s on %s has changed since it was inspected: repeat the command",
		s.cell, source.node.Name)
}
