package control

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
)

const maxConcurrentCellCalls = 128

// findRetention returns the newest settings, or nil if they were never changed. Only the cells can have a pause.
func (r *region) findRetention() *cellindexv1.RetentionSettings {
	return status.FindNewestRetention(r.state.Retention, r.cells)
}

// findAppliedRetention is findRetention without a change that no cell has yet.
func (r *region) findAppliedRetention() *cellindexv1.RetentionSettings {
	return status.FindNewestRetention(nil, r.cells)
}

// spreadRetention records the newest settings, and gives them to the cells that have missed them.
//
// Invariant: no change is sent to the cells before most nodes have stored it in the routing map. Each recovery
// of the control cell therefore continues from it, and a discarded control cell changes nothing.
func (r *region) spreadRetention(ctx context.Context) error {
	newest := r.findRetention()
	if newest == nil {
		return nil
	}
	spread := newest
	if r.mapQuorumErr != nil {
		spread = r.findAppliedRetention()
	}
	outdated := slices.DeleteFunc(slices.Clone(r.cells), func(observed *status.CellView) bool {
		report := observed.Leader.GetCell()
		return !report.GetIsLeader() || report.Retention.EqualVT(spread)
	})
	pushContext, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	r.pushRetention(pushContext, outdated, spread)
	return r.updateState(ctx, func(state *peerpb.ControlState, _ *routing.Change) { state.Retention = newest })
}

// pushRetention returns settings merged with those of the cells, and the cells that have not answered when ctx ends.
func (r *region) pushRetention(
	ctx context.Context, cells []*status.CellView, settings *cellindexv1.RetentionSettings,
) *cellindexv1.UpdateRetentionResponse {
	responses := make([]*peerpb.SetRetentionResponse, len(cells))
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCellCalls)
	for i, observed := range cells {
		calls.Go(func() error {
			responses[i], _ = r.setRetention(ctx, observed.ID, settings) // A later round repeats it.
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

func (r *region) setRetention(
	ctx context.Context, id routing.CellID, settings *cellindexv1.RetentionSettings,
) (*peerpb.SetRetentionResponse, error) {
	request := &peerpb.SetRetentionRequest{
		RegionId: r.routingMap.RegionID(), CellId: uint32(id), Settings: settings, BaseRevision: math.MaxUint64,
	}
	call := func(ctx context.Context, connection *grpc.ClientConn) (*peerpb.SetRetentionResponse, error) {
		return peerpb.NewCellBackupServiceClient(connection).SetRetention(ctx, request)
	}
	return peer.CallLeader(ctx, peer.NewCaller(r.Pool), peer.TargetIn(r.routingMap, id), call)
}
