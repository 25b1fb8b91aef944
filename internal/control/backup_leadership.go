package control

import (
	"cmp"
	"context"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/control/backup"
)

// observeForBackup shares the reports and the state, which r replaces and never modifies.
func (r *region) observeForBackup() backup.Observation {
	return backup.Observation{
		Map: r.routingMap, State: r.state, Reports: r.reports, Cells: r.listDataCells(), QuorumErr: r.mapQuorumErr,
		PauseRevision: r.Fences.GetPauseRevision(),
	}
}

func (r *region) findRetention() *cellindexv1.RetentionSettings {
	return r.observeForBackup().FindRetention()
}

// spreadRetention also records the settings that only cells have, such as a pause.
func (r *region) spreadRetention(ctx context.Context) error {
	newest := r.findRetention()
	if newest == nil {
		return nil
	}
	pushContext, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	r.observeForBackup().SpreadRetention(pushContext, r.Pool)
	return r.recordRetention(ctx, newest)
}

func (r *region) recordRetention(ctx context.Context, settings *cellindexv1.RetentionSettings) error {
	return r.updateState(ctx, func(state *peerpb.ControlState, _ *routing.Change) { state.Retention = settings })
}

// CommitRetention implements peerpb.ControlServiceServer.
func (c *Controller) CommitRetention(
	ctx context.Context, request *cellindexv1.UpdateRetentionRequest,
) (*cellindexv1.UpdateRetentionResponse, error) {
	return c.Backups.CommitRetention(ctx, request)
}

// CommitHandover implements peerpb.ControlServiceServer.
func (c *Controller) CommitHandover(
	ctx context.Context, request *cellindexv1.RecordHandoverRequest,
) (*cellindexv1.RecordHandoverResponse, error) {
	return &cellindexv1.RecordHandoverResponse{}, c.Backups.CommitHandover(ctx, request)
}

func (c *Controller) getLeadership() (backup.Leadership, error) {
	if current := c.leader.Load(); current != nil {
		return backupLeadership{current}, nil
	}
	return nil, newNotLeaderError()
}

// backupLeadership implements backup.Leadership.
type backupLeadership struct {
	leader *leader
}

func (b backupLeadership) Observe(ctx context.Context) (observed backup.Observation, err error) {
	err = b.leader.submitCommand(ctx, func(context.Context) error {
		observed = b.leader.observeForBackup()
		return nil
	})
	return observed, err
}

func (b backupLeadership) GetLastObservation() backup.Observation {
	return cmp.Or(b.leader.published.Load(), &snapshot{}).observation
}

func (b backupLeadership) CommitRetention(
	ctx context.Context, previous, settings *cellindexv1.RetentionSettings,
) error {
	return b.leader.submitCommand(ctx, func(ctx context.Context) error {
		current := b.leader.findRetention()
		if cell.CompareRetention(current, previous) > 0 {
			return cell.ErrRetentionChanged
		}
		return b.leader.recordRetention(ctx, cell.MergeRetention(settings, current))
	})
}

func (b backupLeadership) SetStoredMap(routingMap *routing.Map) {
	b.leader.backedUpMap.Store(routingMap)
}

func (b backupLeadership) GetStoredMap() *routing.Map { return b.leader.backedUpMap.Load() }
