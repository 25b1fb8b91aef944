package backup

import (
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/rpc/peer"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const maxConcurrentCellCalls = 128

// SpreadRetention gives the newest settings to the cells that have missed them. o is from a Leadership.
//
// Invariant: no change is sent to the cells before most nodes have stored it in the routing map. Each recovery
// of the control cell therefore continues from it, and a discarded control cell changes nothing.
func (o Observation) SpreadRetention(ctx context.Context, pool *transport.Pool) {
	spread := o.FindRetention()
	if o.QuorumErr != nil {
		spread = o.findAppliedRetention()
	}
	outdated := slices.DeleteFunc(slices.Clone(o.Cells), func(observed *status.CellView) bool {
		report := observed.Leader.GetCell()
		return !report.GetIsLeader() || report.Retention.EqualVT(spread)
	})
	o.pushRetention(ctx, pool, outdated, spread)
}

// pushRetention returns settings merged with those of the cells, and the cells that have not answered when ctx ends.
func (o Observation) pushRetention(
	ctx context.Context, pool *transport.Pool, cells []*status.CellView, settings *cellindexv1.RetentionSettings,
) *cellindexv1.UpdateRetentionResponse {
	responses := make([]*peerpb.SetRetentionResponse, len(cells))
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCellCalls)
	for i, observed := range cells {
		calls.Go(func() error {
			responses[i], _ = o.setRetention(ctx, pool, observed.ID, settings) // A later round repeats it.
			return nil
		})
	}
	_ = calls.Wait()
	result := &cellindexv1.UpdateRetentionResponse{Settings: settings}
	for i, response := range responses {
		if result.Settings = cell.MergeRetention(result.Settings, response.GetSettings()); response == nil {
			result.PendingCells = append(result.PendingCells, cells[i].ID.String())
		}
	}
	return result
}

func (o Observation) setRetention(
	ctx context.Context, pool *transport.Pool, id routing.CellID, settings *cellindexv1.RetentionSettings,
) (*peerpb.SetRetentionResponse, error) {
	request := &peerpb.SetRetentionRequest{
		RegionId: o.Map.RegionID(), CellId: uint32(id), Settings: settings, BaseRevision: math.MaxUint64,
	}
	call := func(ctx context.Context, connection *grpc.ClientConn) (*peerpb.SetRetentionResponse, error) {
		return peerpb.NewCellBackupServiceClient(connection).SetRetention(ctx, request)
	}
	return peer.CallLeader(ctx, peer.NewCaller(pool), peer.TargetIn(o.Map, id), call)
}
