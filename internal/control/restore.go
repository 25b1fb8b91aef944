package control

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/control/recovery"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// restoreTimeout is many times what the largest cell or bucket takes.
const restoreTimeout = 2 * time.Hour

const maxPlacementAttemptCount = 3

// cellRestoration is the state of one RestoreCell. Its reads of the backup run between
// commands, so that they delay no repair.
type cellRestoration struct {
	request   *cellindexv1.RestoreCellRequest
	id        routing.CellID
	settings  *cellindexv1.RetentionSettings
	wallClock func() time.Time
	source    *backup.PastState
	// point is that of source, or nil if reading it has failed.
	point *peerpb.RestorePoint
	// reportedEnd is nil unless the control cell has recorded one. recordedEnd adds the records of the nodes.
	reportedEnd *peerpb.BackupEnd
	recordedEnd backup.RecordedEnd
	voters      []string
	isStaged    bool
	// provisionalErr is nil if the backup was not provisional before source was read.
	provisionalErr error
}

// RestoreCell implements cellindexv1.BackupServiceServer.
func (s BackupService) RestoreCell(
	_ context.Context, request *cellindexv1.RestoreCellRequest,
) (*cellindexv1.CellRecoveryPlan, error) {
	ctx, cancel := context.WithTimeout(s.NodeContext, restoreTimeout)
	defer cancel()
	restoration := &cellRestoration{request: request, wallClock: s.WallClock}
	stored, err := runCommand(ctx, s.Controller, restoration.openBackup)
	if err != nil {
		return nil, err
	}
	defer stored.Close()
	restoration.recordedEnd = backup.FetchRecordedEnd(ctx, s.Controller.config.Pool,
		s.Controller.config.Maps.Current(), restoration.id, restoration.settings, restoration.reportedEnd)
	plan, err := s.restoreCellFrom(ctx, stored, restoration)
	if grpcstatus.Code(err) == codes.Unknown && !restoration.isStaged {
		switch end, hasChanged := stored.AvoidDamage(ctx, restoration.id, restoration.point); {
		case hasChanged && end.Point == nil:
			return nil, newUnrestorableRefusal(restoration.id, end.Loss.Description)
		case hasChanged:
			return s.restoreCellFrom(ctx, stored, restoration)
		}
	}
	return plan, err
}

func newUnrestorableRefusal(id routing.CellID, reason string) error {
	return newRefusal(fmt.Sprintf("%s; 'cellindex cell recreate %v' starts it without its data", reason, id), nil)
}

func (s BackupService) restoreCellFrom(
	ctx context.Context, stored *backup.Region, restoration *cellRestoration,
) (_ *cellindexv1.CellRecoveryPlan, err error) {
	request := restoration.request
	restoration.provisionalErr = stored.CheckNotProvisional(ctx)
	restoration.source, err = s.Backups.ReadLastState(ctx, stored, restoration.id)
	if errors.Is(err, backup.ErrNotRestorable) {
		return nil, newUnrestorableRefusal(restoration.id, err.Error())
	}
	if err != nil {
		return nil, grpcstatus.Error(codes.Unknown, err.Error())
	}
	defer restoration.source.Close()
	restoration.point = restoration.source.Point
	restoration.source.AddRollbackLoss(restoration.recordedEnd)
	fork, err := stored.FindForkLoss(ctx)
	if err != nil {
		return nil, grpcstatus.Error(codes.Unknown, err.Error())
	}
	// The plan, which names the end of the restored state, suffices for the loss of one last segment.
	if _, err := backup.CheckLosses(request.AcceptedLosses, restoration.source.Loss, fork); err != nil {
		return nil, newRefusal(err.Error(), nil)
	}
	if actual, expected := restoration.source.Time, request.MinBackupTime.AsTime(); actual.Before(expected) {
		return nil, newRefusal(fmt.Sprintf("the backup of %v is intact only until %s, and the plan named %s; "+
			"put any damaged file back, or confirm a new plan", restoration.id,
			actual.UTC().Format(time.RFC3339Nano), expected.Format(time.RFC3339Nano)), nil)
	}
	reconnectToCell(ctx, s.Controller.config, restoration.id)
	for attemptCount := 1; ; attemptCount++ {
		plan, err := s.placeAndStartCell(ctx, restoration)
		if !errors.Is(err, errPlacementOutdated) || attemptCount == maxPlacementAttemptCount {
			return plan, err
		}
	}
}

func (s BackupService) placeAndStartCell(
	ctx context.Context, restoration *cellRestoration,
) (*cellindexv1.CellRecoveryPlan, error) {
	plan, err := runCommand(ctx, s.Controller, restoration.planPlacement)
	if err != nil || restoration.request.DryRun {
		return plan, err
	}
	if err := restoration.stageStores(ctx, s.Controller.config); err != nil {
		return nil, grpcstatus.Error(codes.Unknown, err.Error())
	}
	restoration.isStaged = true
	return runCommand(ctx, s.Controller, restoration.startCell)
}

// reconnectToCell keeps a node that has just restarted from counting as unreachable
// while its connection waits for the next attempt.
func reconnectToCell(ctx context.Context, config Config, id routing.CellID) {
	peer.CallAll(ctx, config.Pool, config.Maps.Current().CellNodes(id), orderTimeout,
		func(ctx context.Context, _ routing.Node, connection *grpc.ClientConn) (*peerpb.NodeReport, error) {
			nodes := peerpb.NewNodeServiceClient(connection)
			return nodes.GetNodeReport(ctx, &peerpb.GetNodeReportRequest{}, grpc.WaitForReady(true))
		})
}

func (c *cellRestoration) openBackup(ctx context.Context, l *leader) (*backup.Region, error) {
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
	case l.hasDivergedBackup():
		return nil, newRefusal("the backup belongs to another copy of the region; run 'cellindex backup status'", nil)
	default:
		return backup.OpenRegion(c.settings.BackupUrl, l.routingMap.RegionID())
	}
}

func (c *cellRestoration) planPlacement(ctx context.Context, l *leader) (*cellindexv1.CellRecoveryPlan, error) {
	enableTime := backup.GetEnableTime(c.settings).AsTime()
	if c.source.Time.Before(enableTime) && !c.request.AcceptFreedLocations {
		return nil, newRefusal(fmt.Sprintf("the backup of %v ends before it was last enabled, at %s, and %v",
			c.id, enableTime.Format(time.RFC3339), backup.ErrRetired), nil)
	}
	state, err := kv.ReadKeyspaces(c.source, cell.OwnershipKeyspaces)
	if err != nil {
		return nil, err
	}
	risk := c.source.CheckGarbage(state, c.settings)
	if risk != nil && !c.request.AcceptFreedLocations {
		return nil, newRefusal(risk.Error(), nil)
	}
	restart, err := c.planRestart(ctx, l)
	if err != nil {
		return nil, err
	}
	if c.voters, err = l.placeLostCell(ctx, c.id); err != nil {
		return nil, newRefusal(err.Error(), nil)
	}
	restart.Summary.Voters = c.voters
	return restart.Summary, nil
}

func (c *cellRestoration) planRestart(ctx context.Context, l *leader) (recovery.Restart, error) {
	restart, err := l.newRecoveryRegion().PlanRestoration(ctx, c.source)
	if err != nil {
		return restart, err
	}
	if restart.IsSuperseded && c.provisionalErr != nil {
		if !errors.Is(c.provisionalErr, backup.ErrProvisional) {
			return restart, grpcstatus.Error(codes.Unknown, c.provisionalErr.Error())
		}
		restart.Summary.FreedLocationRisk = fmt.Sprintf("%v, and a recovery has replaced its incarnation %d of %v",
			backup.ErrProvisional, c.source.Point.GetIncarnation(), c.id)
	}
	if err := recovery.CheckStoppedNodes(restart.Summary.UnreachableNodes, c.request.StoppedNodes); err != nil && !c.request.DryRun {
		return restart, newRefusal(err.Error(), nil)
	}
	return restart, recovery.CheckAcceptance(restart.Summary, c.request.AcceptFreedLocations)
}

// stageStores has each voter read the backup, so that the cell starts fully replicated.
func (c *cellRestoration) stageStores(ctx context.Context, config Config) error {
	stagings, ctx := errgroup.WithContext(ctx)
	for _, name := range c.voters {
		stagings.Go(func() error {
			node, _ := config.Maps.Current().Node(name)
			connection, err := config.Pool.Get(node.Address)
			if err == nil {
				_, err = peerpb.NewCellBackupServiceClient(connection).StageRestore(ctx, c.source.Point)
			}
			if err != nil {
				return fmt.Errorf("restore %v on %s: %s", c.id, name, grpcstatus.Convert(err).Message())
			}
			return nil
		})
	}
	return stagings.Wait()
}

// startCell plans again, because replicas can return and moves can end while the stores are staged.
func (c *cellRestoration) startCell(ctx context.Context, l *leader) (*cellindexv1.CellRecoveryPlan, error) {
	restart, err := c.planRestart(ctx, l)
	if err != nil {
		return nil, err
	}
	plan, effects := restart.Summary, restart.Effects
	if err := cell.WriteRecoveredRetention(&effects, l.findRetention(), c.wallClock()); err != nil {
		return nil, err
	}
	plan.Voters, plan.Applied = c.voters, true
	placed := routing.Cell{ID: c.id, Nodes: c.voters}
	plan.Incarnation, err = l.startIncarnation(ctx, restart, placed, c.source.Point, effects)
	return plan, err
}
