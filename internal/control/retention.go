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
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

const maxConcurrentCellCalls = 128

// findRetention returns the newest value of each setting, or nil if they were never
// changed. Commands write them to the data cells, so that they work without the control cell.
func (r *region) findRetention() *cellindexv1.RetentionSettings {
	return status.FindNewestRetention(r.state.Retention, r.cells)
}

// spreadRetention records the newest settings, and gives them to the cells that have missed them.
func (r *region) spreadRetention(ctx context.Context) error {
	newest := r.findRetention()
	if newest == nil {
		return nil
	}
	outdated := slices.DeleteFunc(slices.Clone(r.cells), func(observed *status.CellView) bool {
		report := observed.Leader.GetCell()
		return !report.GetIsLeader() || report.Retention.EqualVT(newest)
	})
	pushContext, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	r.pushRetention(pushContext, outdated, newest)
	return r.updateState(ctx, func(state *peerpb.ControlState, _ *routing.Change) { state.Retention = newest })
}

// pushRetention returns the names of the cells that have not confirmed settings when ctx ends.
func (r *region) pushRetention(
	ctx context.Context, cells []*status.CellView, settings *cellindexv1.RetentionSettings,
) []string {
	pending := make([]string, len(cells))
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCellCalls)
	for i, observed := range cells {
		calls.Go(func() error {
			if r.setRetention(ctx, observed.ID, settings, math.MaxUint64) != nil {
				pending[i] = observed.ID.String()
			}
			return nil
		})
	}
	_ = calls.Wait()
	return slices.DeleteFunc(pending, func(name string) bool { return name == "" })
}

func (r *region) setRetention(
	ctx context.Context, id routing.CellID, settings *cellindexv1.RetentionSettings, baseRevision uint64,
) error {
	request := &peerpb.SetRetentionRequest{
		RegionId: r.routingMap.RegionID(), CellId: uint32(id), Settings: settings, BaseRevision: baseRevision,
	}
	call := func(ctx context.Context, connection *grpc.ClientConn) (*peerpb.SetRetentionResponse, error) {
		return peerpb.NewCellBackupServiceClient(connection).SetRetention(ctx, request)
	}
	_, err := peer.CallLeader(ctx, peer.NewCaller(r.Pool), peer.TargetIn(r.routingMap, id), call)
	return err
}
