package control

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	cellbackup "github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/control/backup"
	"github.com/vokara/cellindex/internal/control/recovery"
)

const maxPlacementAttemptCount = 3

// BackupService implements cellindexv1.BackupServiceServer. It adds RestoreCell, which restarts a cell.
type BackupService struct {
	*backup.Service
	Controller *Controller
	Backups    cellbackup.Reader
	// NodeContext ends when the node stops. RestoreCell uses it to outlive its caller.
	NodeContext context.Context
}

// cellRestoration is the state of one RestoreCell. Its reads of the backup run between
// commands, so that they delay no repair.
type cellRestoration struct {
	BackupService
	request  *cellindexv1.RestoreCellRequest
	id       routing.CellID
	settings *cellindexv1.RetentionSettings
	// reportedEnd is nil unless the control cell has recorded one.
	reportedEnd *peerpb.BackupEnd
	// point is that of the last state that was read, or nil.
	point    *peerpb.RestorePoint
	isStaged bool
}

// RestoreCell implements cellindexv1.BackupServiceServer.
func (s BackupService) RestoreCell(
	_ context.Context, request *cellindexv1.RestoreCellRequest,
) (*cellindexv1.CellRecoveryPlan, error) {
	ctx, cancel := context.WithTimeout(s.NodeContext, backup.RestoreTimeout)
	defer cancel()
	c := &cellRestoration{BackupService: s, request: request}
	stored, err := runCommand(ctx, s.Controller, c.openBackup)
	if err != nil {
		return nil, err
	}
	defer stored.Close()
	plan, err := c.restoreFrom(ctx, stored)
	if grpcstatus.Code(err) == codes.Unknown && !c.isStaged {
		switch end, hasChanged := stored.AvoidDamage(ctx, c.id, c.point); {
		case hasChanged && end.Point == nil:
			return nil, newUnrestorableRefusal(c.id, end.Loss.Description)
		case hasChanged:
			return c.restoreFrom(ctx, stored)
		}
	}
	return plan, err
}

func newUnrestorableRefusal(id routing.CellID, reason string) error {
	return newRefusal(fmt.Sprintf("%s; 'cellindex cell recreate' starts %v without its data", reason, id), nil)
}

func (c *cellRestoration) openBackup(ctx context.Context, l *leader) (*cellbackup.Region, error) {
	lost, err := l.findDataCell(c.request.Cell)
	if err != nil {
		return nil, err
	}
	c.id, c.settings = lost.ID, l.findRetention()
	if c.reportedEnd, err = l.readBackupEnd(ctx, c.id, c.settings.GetBackupEnableTime().AsTime()); err != nil {
		return nil, err
	}
	switch {
	case lost.Status.Serving:
		return nil, newRefusal(fmt.Sprintf("%v is serving", c.id), nil)
	case c.settings.GetBackupUrl() == "":
		return nil, newRefusal("backup is disabled", nil)
	case l.observeForBackup().HasDivergedBackup():
		return nil, newRefusal("the backup belongs to another copy of the region; run 'cellindex backup status'", nil)
	default:
		return cellbackup.OpenRegion(c.settings.BackupUrl, l.routingMap.RegionID())
	}
}

func (c *cellRestoration) restoreFrom(
	ctx context.Context, stored *cellbackup.Region,
) (*cellindexv1.CellRecoveryPlan, error) {
	state, err := c.Backups.ReadLastState(ctx, stored, c.id)
	if errors.Is(err, cellbackup.ErrNotRestorable) {
		return nil, newUnrestorableRefusal(c.id, err.Error())
	}
	if err != nil {
		return nil, grpcstatus.Error(codes.Unknown, err.Error())
	}
	defer state.Close()
	c.point = state.Point
	if err := c.checkLosses(ctx, stored, state); err != nil {
		return nil, err
	}
	source := recovery.BackupSource{RestoreCellRequest: c.request, State: state}
	if source.Writes, err = kv.ReadKeyspaces(state, cell.OwnershipKeyspaces); err != nil {
		return nil, err
	}
	source.Release = state.FindRelease(source.Writes)
	if enableTime := cellbackup.GetEnableTime(c.settings).AsTime(); state.Time.Before(enableTime) {
		source.Release = fmt.Errorf("the backup of %v ends before it was last enabled, at %s",
			c.id, enableTime.Format(time.RFC3339))
	}
	for attemptCount := 1; ; attemptCount++ {
		plan, err := c.placeAndStartCell(ctx, source)
		if !errors.Is(err, errPlacementOutdated) || attemptCount == maxPlacementAttemptCount {
			return plan, err
		}
	}
}

// checkLosses refuses a state that lacks more than the request accepts.
func (c *cellRestoration) checkLosses(
	ctx context.Context, stored *cellbackup.Region, state *cellbackup.PastState,
) error {
	state.AddRollbackLoss(c.reportedEnd)
	fork, err := stored.FindForkLoss(ctx)
	if err != nil {
		return grpcstatus.Error(codes.Unknown, err.Error())
	}
	// The plan, which names the end of the restored state, suffices for the loss of one last segment.
	if _, err := cellbackup.CheckLosses(c.request.AcceptedLosses, state.Loss, fork); err != nil {
		return newRefusal(err.Error(), nil)
	}
	if actual, expected := state.Time, c.request.MinBackupTime.AsTime(); actual.Before(expected) {
		return newRefusal(fmt.Sprintf("the backup of %v is intact only until %s, and the plan named %s; "+
			"put any damaged file back, or confirm a new plan", c.id,
			actual.UTC().Format(time.RFC3339Nano), expected.Format(time.RFC3339Nano)), nil)
	}
	return nil
}

func (c *cellRestoration) placeAndStartCell(
	ctx context.Context, source recovery.BackupSource,
) (*cellindexv1.CellRecoveryPlan, error) {
	planned, err := runCommand(ctx, c.Controller, func(ctx context.Context, l *leader) (*recovery.Restart, error) {
		return l.planRestart(ctx, c.id, source)
	})
	if err != nil {
		return nil, err
	}
	if c.request.DryRun {
		return planned.Summary, nil
	}
	if err := planned.CheckConfirmation(); err != nil {
		return nil, err
	}
	if err := c.stageStores(ctx, planned.Summary.Voters); err != nil {
		return nil, grpcstatus.Error(codes.Unknown, err.Error())
	}
	c.isStaged = true
	// Replicas can return and moves can end while the stores are staged.
	return runCommand(ctx, c.Controller, func(ctx context.Context, l *leader) (*cellindexv1.CellRecoveryPlan, error) {
		restart, err := l.newRecoveryRegion().PlanRestart(ctx, c.id, source)
		if err != nil {
			return nil, err
		}
		restart.Summary.Voters = planned.Summary.Voters
		return restart.Summary, l.startIncarnation(ctx, c.id, restart, c.point)
	})
}

// stageStores has each voter read the backup, so that the cell starts fully replicated.
func (c *cellRestoration) stageStores(ctx context.Context, voters []string) error {
	config := c.Controller.config
	return concurrent.ForEach(ctx, len(voters), voters, func(ctx context.Context, _ int, name string) error {
		node, _ := config.Maps.Current().Node(name)
		connection, err := config.Pool.Get(node.Address)
		if err == nil {
			_, err = peerpb.NewCellBackupServiceClient(connection).StageRestore(ctx, c.point)
		}
		if err != nil {
			return fmt.Errorf("restore %v on %s: %s", c.id, name, grpcstatus.Convert(err).Message())
		}
		return nil
	})
}
