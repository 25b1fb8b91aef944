package control

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

const (
	// leaderSearchTimeout outlasts an election of the control cell.
	leaderSearchTimeout = 10 * time.Second
	// quorumTimeout outlasts a lost push of the routing map.
	quorumTimeout = 10 * time.Second
	// commitTimeout covers the waits of an update for the backup stores, the quorum and the cells.
	commitTimeout = 3 * time.Minute
)

// UpdateRetention implements cellindexv1.BackupServiceServer.
func (s BackupService) UpdateRetention(
	ctx context.Context, request *cellindexv1.UpdateRetentionRequest,
) (*cellindexv1.UpdateRetentionResponse, error) {
	if err := backup.ValidateUpdate(request); err != nil {
		return nil, grpcstatus.Error(codes.InvalidArgument, err.Error())
	}
	r, err := s.observeRegion(ctx)
	if err != nil {
		return nil, err
	}
	if needsControlCell(request) {
		return r.forwardUpdate(ctx, request)
	}
	if err := r.checkServingCell(); err != nil {
		return nil, err
	}
	settings, known := cmp.Or(r.findAppliedRetention(), r.newInitialRetention()), r.findRetention()
	for {
		if request.GetGarbagePaused() {
			settings = cell.PauseGarbage(settings, known, s.WallClock())
		}
		response := r.applyRetention(ctx, settings)
		// A cell that has sent no report can have a later resume.
		if known = response.Settings; known.GarbagePaused || !request.GetGarbagePaused() {
			return response, nil
		}
	}
}

// needsControlCell is false for a pause, and for a request that only spreads the settings.
func needsControlCell(request *cellindexv1.UpdateRetentionRequest) bool {
	isResume := request.GarbagePaused != nil && !*request.GarbagePaused
	return isResume || request.AbandonStore || request.BackupUrl != nil ||
		cmp.Or(request.RestoreWindow, request.GarbageGracePeriod, request.UploadInterval) != nil
}

func (r *region) checkServingCell() error {
	if !slices.ContainsFunc(r.cells, func(observed *status.CellView) bool { return observed.Status.Serving }) {
		return newRefusal("no data cell is serving", nil)
	}
	return nil
}

func (r *region) applyRetention(
	ctx context.Context, settings *cellindexv1.RetentionSettings,
) *cellindexv1.UpdateRetentionResponse {
	ctx, cancel := context.WithTimeout(ctx, retentionTimeout)
	defer cancel()
	response := r.pushRetention(ctx, r.cells, settings)
	response.Settings = backup.RedactSettings(response.Settings)
	return response
}

// forwardUpdate repeats request only after NOT_LEADER, which precedes every change. After a commit, the same
// confirmation would no longer have a loss, and so would let a copy of the region write the backup.
func (r *region) forwardUpdate(
	ctx context.Context, request *cellindexv1.UpdateRetentionRequest,
) (*cellindexv1.UpdateRetentionResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	for {
		leader, err := r.findControlLeader(ctx)
		if err != nil {
			return nil, err
		}
		response, err := leader.CommitRetention(ctx, request)
		if cellindexv1.AsError(err).GetReason() != cellindexv1.Error_NOT_LEADER {
			return response, err
		}
	}
}

func (r *region) findControlLeader(ctx context.Context) (peerpb.ControlServiceClient, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderSearchTimeout)
	defer cancel()
	isOutdated := false
	probe := func(ctx context.Context, connection *grpc.ClientConn) (peerpb.ControlServiceClient, error) {
		client := peerpb.NewControlServiceClient(connection)
		_, err := client.CloseReleaseLimit(ctx, &peerpb.CloseReleaseLimitRequest{}) // It only reads.
		if grpcstatus.Code(err) == codes.Unimplemented {
			isOutdated, err = true, newNotLeaderError()
		}
		return client, err
	}
	leader, err := peer.CallLeader(ctx, r.caller, peer.TargetIn(r.routingMap, routing.ControlCell), probe)
	switch {
	case err == nil:
		return leader, nil
	case isOutdated:
		return nil, newRefusal("the control cell has no leader that runs this release; upgrade its nodes", nil)
	default:
		return nil, newRefusal("the control cell is not serving, and only 'cellindex garbage pause' works without it: "+
			err.Error(), nil)
	}
}

// CommitRetention implements peerpb.ControlServiceServer. It uses the backup stores and the cells between
// the commands of the leader, so that they delay no repair.
func (c *Controller) CommitRetention(
	ctx context.Context, request *cellindexv1.UpdateRetentionRequest,
) (*cellindexv1.UpdateRetentionResponse, error) {
	if err := c.retentionSlot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.retentionSlot.Release(1)
	r, err := c.waitForQuorum(ctx)
	if err != nil {
		return nil, err
	}
	previous := r.describeRetention()
	settings, err := r.prepareUpdate(ctx, request, previous)
	if err != nil {
		return nil, err
	}
	_, err = runCommand(ctx, c, func(ctx context.Context, l *leader) (*struct{}, error) {
		return nil, l.commitRetention(ctx, previous, settings)
	})
	if err != nil {
		return nil, grpcstatus.Errorf(codes.Aborted, "the change may not be committed; repeat the command: %s",
			grpcstatus.Convert(err).Message())
	}
	if r, err = c.waitForQuorum(ctx); err != nil {
		return nil, grpcstatus.Errorf(codes.Unavailable, "the change is committed, and takes effect once the control "+
			"cell has reached most nodes: %s", grpcstatus.Convert(err).Message())
	}
	return r.applyRetention(ctx, r.findRetention()), nil
}

// waitForQuorum returns the leader's view of the data cells, once most nodes have stored its routing map.
func (c *Controller) waitForQuorum(ctx context.Context) (*region, error) {
	copyView := func(_ context.Context, l *leader) (*region, error) {
		r := newRegion(l.Config, nil)
		r.state, r.routingMap, r.observation = l.state, l.routingMap, l.observation
		r.cells = l.listDataCells()
		return r, nil
	}
	for startTime := time.Now(); ; time.Sleep(minRoundInterval) {
		r, err := runCommand(ctx, c, copyView)
		if err != nil || r.mapQuorumErr == nil {
			return r, err
		}
		if time.Since(startTime) >= quorumTimeout {
			return nil, newRefusal(r.mapQuorumErr.Error(), nil)
		}
	}
}

// prepareUpdate checks request, and records the resulting settings in the backup stores.
func (r *region) prepareUpdate(
	ctx context.Context, request *cellindexv1.UpdateRetentionRequest, previous *cellindexv1.RetentionSettings,
) (*cellindexv1.RetentionSettings, error) {
	// Only a cell can tell that this region is a copy, which must not retire the backup of its original.
	if err := r.checkServingCell(); err != nil {
		return nil, err
	}
	settings, err := backup.UpdateSettings(previous, request, r.WallClock())
	if err != nil {
		return nil, newRefusal(err.Error(), nil)
	}
	settings.ControlEpoch = r.controlEpoch()
	losses := backup.ListLosses(previous, settings, r.WallClock())
	losses = append(losses, r.inheritRestores(ctx, previous, settings)...)
	if len(losses) > 0 && !request.Confirmed {
		return nil, newConfirmationRefusal(previous, settings, losses)
	}
	if err := r.checkPromotion(ctx, previous, settings, request); err != nil {
		return nil, err
	}
	return settings, r.updateStores(ctx, request, previous, settings, r.WallClock())
}

// commitRetention keeps a pause that has followed previous.
func (r *region) commitRetention(ctx context.Context, previous, settings *cellindexv1.RetentionSettings) error {
	current := r.findRetention()
	if cell.CompareRetention(current, previous) > 0 {
		return cell.ErrRetentionChanged
	}
	return r.updateState(ctx, func(state *peerpb.ControlState, _ *routing.Change) {
		state.Retention = cell.MergeRetention(settings, current)
	})
}
