package replica

import (
	"context"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// RaiseProtocol commits the highest protocol version that the nodes of all members
// understand. It returns at once, on any replica, if the cell has that version.
func (r *Replica) RaiseProtocol(ctx context.Context, getNodeVersion func(node string) uint32) error {
	if current := r.Descriptor(); current.SupportsProtocol(current.FindCommonProtocol(getNodeVersion)) {
		return nil
	}
	_, err := r.changeDescriptor(ctx, NoControlEpoch, func(_ *leadership, descriptor *peerpb.CellDescriptor) error {
		descriptor.ProtocolVersion = max(descriptor.ProtocolVersion, descriptor.FindCommonProtocol(getNodeVersion))
		return nil
	})
	return err
}
