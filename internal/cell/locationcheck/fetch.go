package locationcheck

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/peer"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// fetchTimeout outlasts an election of the control cell.
const fetchTimeout = 5 * time.Second

// FetchLimit returns the Evidence.Limit of cell id, or nil if the control cell of routingMap does not answer.
// It does not wait for a round of the control leader, so a command of that leader can call it.
//
// The control cell first commits that the incarnations below fence get no further limit. That cannot be
// undone, so fence is 0 until most nodes have stored it.
func FetchLimit(
	ctx context.Context, pool *transport.Pool, routingMap *routing.Map, id routing.CellID, fence uint64,
) *peerpb.ReleaseRecord {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	request := &peerpb.CloseReleaseLimitRequest{CellId: uint32(id), MinIncarnation: fence}
	record, err := peer.CallLeader(ctx, peer.NewCaller(pool), peer.TargetIn(routingMap, routing.ControlCell),
		func(ctx context.Context, connection *grpc.ClientConn) (*peerpb.ReleaseRecord, error) {
			return peerpb.NewControlServiceClient(connection).CloseReleaseLimit(ctx, request)
		})
	if err != nil || record.ControlEpoch < routingMap.Version().ControlEpoch {
		return nil
	}
	return record
}
