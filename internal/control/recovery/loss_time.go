package recovery

import (
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/cell"
)

func (c replicaCopy) getCommittedState() kv.Batch { return c.State[:c.CommittedStateSize] }

// describeAffectedBuckets dates the loss by the last committed entry of source. A replaced
// leader can append an uncommitted one after its successor has acknowledged writes.
func (s cellInventory) describeAffectedBuckets(source replicaCopy) *cellindexv1.AffectedBuckets {
	if source.Content == nil {
		return nil
	}
	affected := source.Content.CloneVT()
	affected.Since = nil
	lastEntry, err := cell.ParseLastEntryTime(source.getCommittedState())
	if err == nil && !lastEntry.Wall.IsZero() && !s.isSuperseded(source.Manifest.Cell.GetIncarnation()) {
		affected.Since = timestamppb.New(lastEntry.Wall)
	}
	return affected
}

// isSuperseded reports whether a later incarnation can have served. No entry of incarnation then
// dates the loss, because a discarded majority can commit after the later one has started.
func (s cellInventory) isSuperseded(incarnation uint64) bool {
	return incarnation < max(s.fence.GetIncarnation(), s.findNewestDescriptor().GetIncarnation())
}
