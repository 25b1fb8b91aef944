package control

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/protostring"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/control/status"
)

const (
	// retentionTimeout outlasts an election and a silent node.
	retentionTimeout = 5 * time.Second
	// storeCheckTimeout limits a command's wait for the backup store.
	storeCheckTimeout = 10 * time.Second
	// quickCheckTimeout keeps a store that does not answer from delaying the status, or its own replacement.
	quickCheckTimeout = 2 * time.Second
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
	return cmp.Or(r.findRetention(), r.newInitialRetention())
}

func (r *region) newInitialRetention() *cellindexv1.RetentionSettings {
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

// describeMapProblem corrects the report of the control cell, which checks stored only after a delay.
func (r *region) describeMapProblem(
	ctx context.Context, stored *backup.Region, settings *cellindexv1.RetentionSettings,
) (problem string) {
	for _, report := range r.reports {
		problem = max(problem, report.MapBackupFailure)
	}
	ctx, cancel := context.WithTimeout(ctx, quickCheckTimeout)
	defer cancel()
	if problem == backup.ErrInactive.Error() && stored.CheckActive(ctx, settings) == nil {
		return ""
	}
	return problem
}
