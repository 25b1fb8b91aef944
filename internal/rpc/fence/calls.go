package fence

import (
	"context"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// Each value of these gRPC metadata keys is a cell ID and an incarnation, in valueFormat.
const (
	// senderKey has the incarnation that makes the call.
	senderKey = "cellindex-sender"
	// recipientKey has the earliest incarnation that may answer it.
	recipientKey = "cellindex-recipient"
	valueFormat  = "%d/%d"
)

func appendIncarnation(ctx context.Context, key string, cell routing.CellID, incarnation uint64) context.Context {
	return metadata.AppendToOutgoingContext(ctx, key, fmt.Sprintf(valueFormat, uint32(cell), incarnation))
}

// WithSender marks every gRPC call under the result as one that incarnation of cell makes.
func WithSender(ctx context.Context, cell routing.CellID, incarnation uint64) context.Context {
	return appendIncarnation(ctx, senderKey, cell, incarnation)
}

// WithControlEpoch is WithSender for the control cell.
func WithControlEpoch(ctx context.Context, epoch uint64) context.Context {
	return WithSender(ctx, routing.ControlCell, epoch)
}

// NewDialOption keeps an incarnation below its fence in s from answering a unary call of peer.CallLeader.
func (s *Store) NewDialOption() grpc.DialOption {
	// The interceptor signature requires the type any.
	return grpc.WithChainUnaryInterceptor(func(
		ctx context.Context, method string, request, response any,
		connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		cell, isLeaderCall := peer.GetCalledCell(ctx)
		if !isLeaderCall {
			return invoke(ctx, method, request, response, connection, options...)
		}
		expected := s.GetIncarnation(cell)
		if expected > 0 {
			ctx = appendIncarnation(ctx, recipientKey, cell, expected)
		}
		err := invoke(ctx, method, request, response, connection, options...)
		if actual := s.GetIncarnation(cell); actual != expected {
			return status.Errorf(codes.Unavailable,
				"the fence of %s has risen from %d to %d during the call", cell, expected, actual)
		}
		return err
	})
}

// CheckCall refuses the incoming call of ctx if its sender is below its fence in s, or if the recipient is below
// the fence that the caller knows. getRunningIncarnation returns 0 for a cell of which the node runs no replica.
func (s *Store) CheckCall(ctx context.Context, getRunningIncarnation func(routing.CellID) uint64) error {
	if err := checkIncarnations(ctx, senderKey, s.checkSender); err != nil {
		return err
	}
	return checkIncarnations(ctx, recipientKey, func(cell routing.CellID, expected uint64) error {
		if actual := getRunningIncarnation(cell); actual < expected {
			return cellindexv1.Errorf(cellindexv1.Error_NOT_LEADER,
				"the node runs no replica of %s with incarnation %d or later", cell, expected)
		}
		return nil
	})
}

func (s *Store) checkSender(cell routing.CellID, incarnation uint64) error {
	expected := s.GetIncarnation(cell)
	if incarnation >= expected {
		return nil
	}
	name := fmt.Sprint("the incarnation of ", cell)
	if cell == routing.ControlCell {
		name = "control epoch"
	}
	return status.Errorf(codes.PermissionDenied, "%s is %d, expected at least %d", name, incarnation, expected)
}

func checkIncarnations(ctx context.Context, key string, check func(routing.CellID, uint64) error) error {
	for _, value := range metadata.ValueFromIncomingContext(ctx, key) {
		var cell uint32
		var incarnation uint64
		if _, err := fmt.Sscanf(value, valueFormat, &cell, &incarnation); err != nil {
			return status.Errorf(codes.InvalidArgument, "%s is %q, expected CELL/INCARNATION", key, value)
		}
		if err := check(routing.CellID(cell), incarnation); err != nil {
			return err
		}
	}
	return nil
}
