package backup

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/protostring"
	"github.com/vokara/cellindex/internal/base/routing"
	cellbackup "github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/rpc/fence"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/transport"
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

// Config holds the parts of a node that a Service uses.
type Config struct {
	Maps      *mapstore.Store
	Fences    *fence.Store
	Pool      *transport.Pool
	WallClock func() time.Time
	// GetLeadership fails with NOT_LEADER unless the node leads the control cell.
	GetLeadership func() (Leadership, error)
}

// Service implements cellindexv1.BackupServiceServer, except for RestoreCell. It is safe for concurrent use.
type Service struct {
	cellindexv1.UnimplementedBackupServiceServer

	config Config
	// commitSlot serializes CommitRetention, so that a backup store gets its records in the order of the changes.
	commitSlot *semaphore.Weighted
	// durableHandovers is nil, or has been stored by most nodes and the backup store.
	durableHandovers atomic.Pointer[cellindexv1.Handovers]
	running          runningRestores
}

// NewService starts no goroutine.
func NewService(config Config) *Service {
	return &Service{config: config, commitSlot: semaphore.NewWeighted(1)}
}

// observeRegion needs no control cell.
func (s *Service) observeRegion(ctx context.Context) (o Observation, err error) {
	o.Map, o.Reports, err = status.CollectWithNewestMap(ctx, s.config.Pool, s.config.Maps, s.config.Fences)
	if err != nil {
		return o, err
	}
	o.Cells = slices.DeleteFunc(status.ObserveCells(o.Map, o.Reports), func(observed *status.CellView) bool {
		return observed.ID == routing.ControlCell
	})
	o.State, o.PauseRevision = &peerpb.ControlState{}, s.config.Fences.GetPauseRevision()
	return o, o.State.UnmarshalVT(o.Map.ControlBackup())
}

func newRefusal(message string) error { return grpcstatus.Error(codes.FailedPrecondition, message) }

// GetBackupStatus implements cellindexv1.BackupServiceServer.
func (s *Service) GetBackupStatus(
	ctx context.Context, _ *cellindexv1.GetBackupStatusRequest,
) (*cellindexv1.BackupStatus, error) {
	o, err := s.observeRegion(ctx)
	if err != nil {
		return nil, err
	}
	response := &cellindexv1.BackupStatus{
		RegionId: o.Map.RegionID(), Settings: cellbackup.RedactSettings(o.describeRetention()),
	}
	if response.Settings.BackupUrl == "" {
		return response, nil
	}
	stored, err := cellbackup.OpenRegion(response.Settings.BackupUrl, response.RegionId)
	if err != nil {
		return nil, err
	}
	defer stored.Close()
	response.RoutingMapProblem = o.describeMapProblem(ctx, stored, response.Settings)
	ctx, cancel := context.WithTimeout(ctx, storeCheckTimeout)
	defer cancel()
	response.Cells = make([]*cellindexv1.CellBackupStatus, len(o.Cells))
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentCellCalls)
	for i, observed := range o.Cells {
		reads.Go(func() error {
			described := observed.Leader.GetCell().GetBackup()
			if described == nil {
				described = stored.DescribeLeaderlessCell(ctx, observed.ID, response.Settings, s.config.WallClock())
			}
			described.Cell, response.Cells[i] = observed.ID.String(), described
			return nil
		})
	}
	err = reads.Wait()
	return protostring.ReplaceInvalidUTF8(response), err
}

// describeMapProblem corrects the report of the control cell, which checks stored only after a delay.
func (o Observation) describeMapProblem(
	ctx context.Context, stored *cellbackup.Region, settings *cellindexv1.RetentionSettings,
) (problem string) {
	for _, report := range o.Reports {
		problem = max(problem, report.MapBackupFailure)
	}
	ctx, cancel := context.WithTimeout(ctx, quickCheckTimeout)
	defer cancel()
	if problem == cellbackup.ErrInactive.Error() && stored.CheckActive(ctx, settings) == nil {
		return ""
	}
	return problem
}
