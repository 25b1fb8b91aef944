package backup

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
	cellbackup "github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

const (
	// leaderSearchTimeout outlasts an election of the control cell.
	leaderSearchTimeout = 10 * time.Second
	// quorumTimeout outlasts a lost push of the routing map.
	quorumTimeout      = 10 * time.Second
	quorumPollInterval = 500 * time.Millisecond
	// commitTimeout covers the waits of an update for the backup stores, the quorum and the cells.
	commitTimeout = 3 * time.Minute
)

// UpdateRetention implements cellindexv1.BackupServiceServer.
func (s *Service) UpdateRetention(
	ctx context.Context, request *cellindexv1.UpdateRetentionRequest,
) (*cellindexv1.UpdateRetentionResponse, error) {
	if err := cellbackup.ValidateUpdate(request); err != nil {
		return nil, grpcstatus.Error(codes.InvalidArgument, err.Error())
	}
	o, err := s.observeRegion(ctx)
	if err != nil {
		return nil, err
	}
	if needsControlCell(request) {
		return s.forwardUpdate(ctx, o.Map, request)
	}
	if err := o.checkServingCell(); err != nil {
		return nil, err
	}
	settings, known := cmp.Or(o.findAppliedRetention(), o.newInitialRetention()), o.FindRetention()
	for {
		if request.GetGarbagePaused() {
			settings = cell.PauseGarbage(settings, known, s.config.WallClock())
		}
		response := s.applyRetention(ctx, o, settings)
		if !request.GetGarbagePaused() {
			return response, nil
		}
		// A cell that has sent no report can have a later resume.
		if known = response.Settings; known.GarbagePaused {
			response.PauseLacksQuorum = !s.storePause(ctx, o, cell.GetPauseRevision(known))
			return response, nil
		}
	}
}

// storePause reports whether half of the nodes have stored revision. Every recovery hears from one of those.
func (s *Service) storePause(ctx context.Context, o Observation, revision uint64) bool {
	count := s.config.Fences.StorePause(ctx, s.config.Pool, o.Map.RegionID(), o.listReportingNodes(), revision)
	return 2*count >= o.Map.NodeCount()
}

func (o Observation) listReportingNodes() []routing.Node {
	return slices.DeleteFunc(o.Map.Nodes(), func(node routing.Node) bool { return o.Reports[node.Name] == nil })
}

// needsControlCell is false for a pause, and for a request that only spreads the settings.
func needsControlCell(request *cellindexv1.UpdateRetentionRequest) bool {
	isResume := request.GarbagePaused != nil && !*request.GarbagePaused
	return isResume || request.AbandonStore || request.ConfirmOwners ||
		request.BackupUrl != nil || request.ChangeFeed != nil ||
		cmp.Or(request.RestoreWindow, request.GarbageGracePeriod, request.UploadInterval) != nil
}

func (s *Service) applyRetention(
	ctx context.Context, o Observation, settings *cellindexv1.RetentionSettings,
) *cellindexv1.UpdateRetentionResponse {
	ctx, cancel := context.WithTimeout(ctx, retentionTimeout)
	defer cancel()
	response := o.pushRetention(ctx, s.config.Pool, o.Cells, settings)
	response.Settings = cellbackup.RedactSettings(response.Settings)
	return response
}

// forwardUpdate repeats request only after NOT_LEADER, which precedes every change. After a commit, the same
// confirmation would no longer have a loss, and so would let a copy of the region write the backup.
func (s *Service) forwardUpdate(
	ctx context.Context, routingMap *routing.Map, request *cellindexv1.UpdateRetentionRequest,
) (*cellindexv1.UpdateRetentionResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	for {
		leader, err := s.findControlLeader(ctx, routingMap)
		if err != nil {
			return nil, err
		}
		response, err := leader.CommitRetention(ctx, request)
		if cellindexv1.AsError(err).GetReason() != cellindexv1.Error_NOT_LEADER {
			return response, err
		}
	}
}

func (s *Service) findControlLeader(ctx context.Context, routingMap *routing.Map) (peerpb.ControlServiceClient, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderSearchTimeout)
	defer cancel()
	probe := func(ctx context.Context, connection *grpc.ClientConn) (peerpb.ControlServiceClient, error) {
		client := peerpb.NewControlServiceClient(connection)
		_, err := client.CloseReleaseLimit(ctx, &peerpb.CloseReleaseLimitRequest{}) // It only reads.
		return client, err
	}
	target := peer.TargetIn(routingMap, routing.ControlCell)
	leader, err := peer.CallLeader(ctx, peer.NewCaller(s.config.Pool), target, probe)
	if err != nil {
		return nil, newRefusal("the control cell is not serving, and only 'cellindex garbage pause' works " +
			"without it: " + err.Error())
	}
	return leader, nil
}

// CommitRetention serves peerpb.ControlService. It uses the backup stores and the cells between
// the commands of the leader, so that they delay no repair.
func (s *Service) CommitRetention(
	ctx context.Context, request *cellindexv1.UpdateRetentionRequest,
) (*cellindexv1.UpdateRetentionResponse, error) {
	leadership, err := s.config.GetLeadership()
	if err != nil {
		return nil, err
	}
	o, err := s.commitSettings(ctx, leadership,
		func(o Observation, previous *cellindexv1.RetentionSettings) (*cellindexv1.RetentionSettings, error) {
			nodes := o.listReportingNodes()
			wallClock := peer.CorrectClock(ctx, s.config.Pool, o.Map.RegionID(), nodes, s.config.WallClock)
			return o.prepareUpdate(ctx, request, previous, wallClock)
		})
	if err != nil {
		return nil, err
	}
	response := s.applyRetention(ctx, o, o.FindRetention())
	// Until the store has the new map, it names the retired source, so a verification or a restore fails.
	if request.SourceRegionRetired {
		if storeErr := o.waitForStoredMap(ctx, leadership); storeErr != nil {
			return nil, grpcstatus.Errorf(codes.Unknown, "the change is committed, but %v", storeErr)
		}
	}
	return response, nil
}

// commitSettings returns an observation in which most nodes have stored the result of prepare.
func (s *Service) commitSettings(
	ctx context.Context, leadership Leadership,
	prepare func(_ Observation, previous *cellindexv1.RetentionSettings) (*cellindexv1.RetentionSettings, error),
) (o Observation, err error) {
	if err := s.commitSlot.Acquire(ctx, 1); err != nil {
		return o, err
	}
	defer s.commitSlot.Release(1)
	if o, err = waitForQuorum(ctx, leadership); err != nil {
		return o, err
	}
	previous := o.describeRetention()
	settings, err := prepare(o, previous)
	if err != nil {
		return o, err
	}
	if err := leadership.CommitRetention(ctx, previous, settings); err != nil {
		return o, grpcstatus.Errorf(codes.Aborted, "the change may not be committed; repeat the command: %s",
			grpcstatus.Convert(err).Message())
	}
	if o, err = waitForQuorum(ctx, leadership); err != nil {
		return o, grpcstatus.Errorf(codes.Unavailable, "the change is committed, and takes effect once the control "+
			"cell has reached most nodes: %s", grpcstatus.Convert(err).Message())
	}
	return o, nil
}

// waitForQuorum returns the first observation without a QuorumErr.
func waitForQuorum(ctx context.Context, leadership Leadership) (Observation, error) {
	for startTime := time.Now(); ; time.Sleep(quorumPollInterval) {
		o, err := leadership.Observe(ctx)
		if err != nil || o.QuorumErr == nil {
			return o, err
		}
		if time.Since(startTime) >= quorumTimeout {
			return o, newRefusal(o.QuorumErr.Error())
		}
	}
}

// prepareUpdate checks request, and records the resulting settings in the backup stores.
func (o Observation) prepareUpdate(
	ctx context.Context, request *cellindexv1.UpdateRetentionRequest, previous *cellindexv1.RetentionSettings,
	wallClock func() time.Time,
) (*cellindexv1.RetentionSettings, error) {
	// Only a cell can tell that this region is a copy, which must not retire the backup of its original.
	if err := o.checkServingCell(); err != nil {
		return nil, err
	}
	settings, err := cellbackup.UpdateSettings(previous, request, wallClock())
	if err != nil {
		return nil, newRefusal(err.Error())
	}
	settings.ControlEpoch = o.Map.Version().ControlEpoch
	losses := cellbackup.ListLosses(previous, settings, wallClock())
	losses = append(losses, o.inheritRestores(ctx, previous, settings)...)
	if len(losses) > 0 && !request.Confirmed {
		return nil, newConfirmationRefusal(previous, settings, losses)
	}
	if err := o.checkPromotion(ctx, previous, settings, request); err != nil {
		return nil, err
	}
	return settings, o.updateStores(ctx, request, previous, settings, wallClock())
}
