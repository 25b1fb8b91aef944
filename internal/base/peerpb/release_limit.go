package peerpb

import "github.com/vokara/cellindex/internal/base/routing"

// GetEffectiveControlEpoch returns ControlEpoch, or that of a new region before the first grant. l may be nil.
func (l *ReleaseLimit) GetEffectiveControlEpoch() uint64 {
	return max(l.GetControlEpoch(), routing.FirstControlEpoch)
}
