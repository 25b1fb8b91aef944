package control

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/protostring"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/storage/blob"
)

const (
	// retentionTimeout outlasts an election and a silent node.
	retentionTimeout = 5 * time.Second
	// storeCheckTimeout limits a command's wait for the backup store.
	storeCheckTimeout = 10 * time.Second
	// sourceCheckTimeout covers one listing for each cell of the largest region.
	sourceCheckTimeout = 2 * storeCheckTimeout
)

// BackupService implements cellindexv1.BackupServiceServer.
type BackupService struct {
	cellindexv1.UnimplementedBackupServiceServer

	Controller *Controller
	Backups    backup.Reader
	WallClock  func() time.Time
	// NodeContext ends when the node stops. RestoreCell uses it to outlive its caller.
	NodeContext context.Context
}

// observeRegion needs no control cell. The result cannot update its state.
func (s BackupService) observeRegion(ctx context.Context) (r *region, err error) {
	r = newRegion(s.Controller.config, nil)
	if err := r.observeWithNewestMap(ctx); err != nil {
		return nil, err
	}
	r.cells = slices.DeleteFunc(r.cells, func(observed *status.CellView) bool {
		return observed.ID == routing.ControlCell
	})
	r.state, err = restoreBackup(r.routingMap)
	return r, err
}

// describeRetention is like findRetention, but returns the initial settings instead of nil.
func (r *region) describeRetention() *cellindexv1.RetentionSettings {
	if newest := r.findRetention(); newest != nil {
		return newest
	}
	gracePeriod := r.state.GetGarbageGracePeriod()
	for _, observed := range r.cells {
		gracePeriod = max(gracePeriod, observed.Leader.GetCell().GetGarbageGracePeriod())
	}
	return &cellindexv1.RetentionSettings{GarbageGracePeriod: durationpb.New(time.Duration(gracePeriod))}
}

// GetBackupStatus implements cellindexv1.BackupServiceServer.
func (s BackupService) GetBackupStatus(
	ctx context.Context, _ *cellindexv1.GetBackupStatusRequest,
) (*cellindexv1.BackupStatus, error) {
	r, err := s.observeRegion(ctx)
	if err != nil {
		return nil, err
	}
	response := &cellindexv1.BackupStatus{
		RegionId: r.routingMap.RegionID(), Settings: backup.RedactSettings(r.describeRetention()),
	}
	if response.Settings.BackupUrl == "" {
		return response, nil
	}
	stored, err := backup.OpenRegion(response.Settings.BackupUrl, response.RegionId)
	if err != nil {
		return nil, err
	}
	defer stored.Close()
	response.RoutingMapProblem = r.describeMapProblem(ctx, stored, response.Settings)
	ctx, cancel := context.WithTimeout(ctx, storeCheckTimeout)
	defer cancel()
	response.Cells = make([]*cellindexv1.CellBackupStatus, len(r.cells))
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentCellCalls)
	for i, observed := range r.cells {
		reads.Go(func() error {
			described := observed.Leader.GetCell().GetBackup()
			if described == nil {
				described = stored.DescribeLeaderlessCell(ctx, observed.ID, response.Settings, s.WallClock())
			}
			described.Cell, response.Cells[i] = observed.ID.String(), described
			return nil
		})
	}
	err = reads.Wait()
	return protostring.ReplaceInvalidUTF8(response), err
}

// UpdateRetention implements cellindexv1.BackupServiceServer.
func (s BackupService) UpdateRetention(
	ctx context.Context, request *cellindexv1.UpdateRetentionRequest,
) (*cellindexv1.UpdateRetentionResponse, error) {
	if err := backup.ValidateUpdate(request); err != nil {
		return nil, grpcstatus.Error(codes.InvalidArgument, err.Error())
	}
	for {
		response, err := s.attemptUpdate(ctx, request)
		if grpcstatus.Code(err) != codes.Aborted {
			return response, err
		}
	}
}

func (s BackupService) attemptUpdate(
	ctx context.Context, request *cellindexv1.UpdateRetentionRequest,
) (*cellindexv1.UpdateRetentionResponse, error) {
	r, err := s.observeRegion(ctx)
	if err != nil {
		return nil, err
	}
	first, err := r.findFirstServingCell()
	if err != nil {
		return nil, err
	}
	previous := r.describeRetention()
	settings, err := backup.UpdateSettings(previous, request, s.WallClock())
	if err != nil {
		return nil, newRefusal(err.Error(), nil)
	}
	losses := backup.ListLosses(previous, settings, s.WallClock())
	losses = append(losses, r.inheritRestores(ctx, previous, settings)...)
	if len(losses) > 0 && !request.Confirmed {
		return nil, newConfirmationRefusal(previous, settings, losses)
	}
	if err := r.checkPromotion(ctx, previous, settings, request); err != nil {
		return nil, err
	}
	if err := s.updateStores(ctx, r, request, previous, settings); err != nil {
		return nil, err
	}
	return r.publishRetention(ctx, first, previous, settings)
}

func (r *region) publishRetention(
	ctx context.Context, first routing.CellID, previous, settings *cellindexv1.RetentionSettings,
) (*cellindexv1.UpdateRetentionResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, retentionTimeout)
	defer cancel()
	// One cell orders concurrent updates, of which the later would otherwise undo the earlier.
	if err := r.setRetention(ctx, first, settings, previous.Revision); err != nil {
		return nil, err
	}
	pending := r.pushRetention(ctx, r.cells, settings)
	return &cellindexv1.UpdateRetentionResponse{Settings: backup.RedactSettings(settings), PendingCells: pending}, nil
}

func (r *region) findFirstServingCell() (routing.CellID, error) {
	index := slices.IndexFunc(r.cells, func(observed *status.CellView) bool { return observed.Status.Serving })
	if index < 0 {
		return 0, newRefusal("no data cell is serving", nil)
	}
	return r.cells[index].ID, nil
}

// updateStores activates a backup last, because a refused request must leave a retired one retired.
func (s BackupService) updateStores(
	ctx context.Context,
	r *region,
	request *cellindexv1.UpdateRetentionRequest,
	previous, settings *cellindexv1.RetentionSettings,
) error {
	const unwritableFormat = "the backup store is not writable: %v"
	lastURL := cmp.Or(previous.BackupUrl, previous.DisabledBackupUrl)
	// A successor that has uploaded no segment causes no divergence. The steps below handle a failure of the store.
	if request.GetBackupUrl() != "" && lastURL != "" && !request.AbandonStore && !r.hasDivergedBackup() {
		checkStore := func(ctx context.Context, stored *backup.Region) error {
			if settings.BackupUrl == previous.BackupUrl && stored.CheckActive(ctx, previous) == nil {
				return nil // This keeps an active backup after a recovery in a copy of the region.
			}
			return r.checkNotSuperseded(ctx, stored)
		}
		if err := updateStore(ctx, lastURL, r.routingMap.RegionID(), checkStore); errors.Is(err, backup.ErrSuperseded) {
			return newRefusal(err.Error()+"; run the command on the recovered side, "+
				"or pass --abandon-store if that is only a copy of the region", nil)
		}
	}
	// An absent backup at the current URL is more likely unmounted than deleted.
	if request.GetBackupUrl() != "" && settings.BackupUrl != previous.BackupUrl {
		initialize := func(ctx context.Context, stored *backup.Region) error {
			return stored.Initialize(ctx, r.routingMap, s.WallClock())
		}
		if err := updateStore(ctx, settings.BackupUrl, r.routingMap.RegionID(), initialize); err != nil {
			return grpcstatus.Errorf(codes.Unknown, unwritableFormat, err)
		}
	}
	err := r.retireBackups(ctx, previous, settings)
	// The activation would hide a retirement by a command that previous has missed, and the backup that it names.
	if request.GetBackupUrl() != "" && blob.IsSameURL(settings.BackupUrl, lastURL) {
		successors, listErr := r.listSuccessorURLs(ctx, settings.BackupUrl, r.routingMap.RegionID(), settings)
		if listErr != nil && !errors.Is(listErr, errUnknownOwner) && !request.AbandonStore {
			return grpcstatus.Errorf(codes.Unknown, unwritableFormat, listErr)
		}
		err = errors.Join(err, listErr, r.retireSuccessors(ctx, successors, settings))
	}
	if err != nil && !request.AbandonStore {
		return newRefusal(err.Error()+"; repair the store, or pass --abandon-store and never restore from it", nil)
	}
	if request.GetBackupUrl() == "" {
		return nil
	}
	if err = r.markIfProvisional(ctx, previous, settings, err != nil); err == nil {
		err = r.activateStore(ctx, previous, settings)
	}
	if err != nil {
		return grpcstatus.Errorf(codes.Unknown, unwritableFormat, err)
	}
	return nil
}

func (r *region) activateStore(ctx context.Context, previous, settings *cellindexv1.RetentionSettings) error {
	activate := func(ctx context.Context, stored *backup.Region) error {
		if settings.ConfirmedRevision == settings.Revision && r.isWritingEveryBackup() {
			if err := stored.DeleteForks(ctx); err != nil {
				return err
			}
		}
		err := stored.RecordActivation(ctx, settings)
		// A shorter window makes room in a full store, and an active backup needs no further record.
		isShorter := settings.RestoreWindow.AsDuration() < previous.RestoreWindow.AsDuration()
		if err != nil && isShorter && settings.BackupUrl == previous.BackupUrl {
			return stored.CheckActive(ctx, settings)
		}
		return err
	}
	return updateStore(ctx, settings.BackupUrl, r.routingMap.RegionID(), activate)
}
