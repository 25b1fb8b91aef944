package recovery

import (
	"slices"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// appendV3Recoveries returns peerpb.Fence.V3Recoveries for an incarnation that starts with state.
func (r Region) appendV3Recoveries(s cellInventory, state *ownership.State) []*peerpb.SpanRecord {
	recoveries, descriptor := s.fence.GetV3Recoveries(), s.findNewestDescriptor()
	if !s.isBackupV3 && (descriptor == nil || descriptor.SupportsProtocol(peerpb.ProtocolV4)) {
		return recoveries
	}
	return slices.Concat(recoveries, ownership.EncodeRecords(state.MarkV3Recovery(r.WallClock()).ListHeldRecords()))
}
