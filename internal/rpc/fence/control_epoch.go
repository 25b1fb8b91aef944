package fence

import (
	"context"
	"strconv"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/routing"
)

const controlEpochKey = "cellindex-control-epoch"

// WithControlEpoch marks every gRPC call under the result as an order of the control cell with epoch.
func WithControlEpoch(ctx context.Context, epoch uint64) context.Context {
	return metadata.AppendToOutgoingContext(ctx, controlEpochKey, strconv.FormatUint(epoch, 10))
}

// CheckControlEpoch fails if the incoming call of ctx is an order of a fenced control cell.
func (s *Store) CheckControlEpoch(ctx context.Context) error {
	for _, value := range metadata.ValueFromIncomingContext(ctx, controlEpochKey) {
		minEpoch := s.GetIncarnation(routing.ControlCell)
		if epoch, err := strconv.ParseUint(value, 10, 64); err != nil || epoch < minEpoch {
			return status.Errorf(codes.PermissionDenied, "control epoch is %s, expected at least %d", value, minEpoch)
		}
	}
	return nil
}
