package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/protostring"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/placement"
	"github.com/vokara/cellindex/internal/node/resources"
	"github.com/vokara/cellindex/internal/replica"
)

// Report describes the node and its replicas. It performs no I/O.
func (n *Node) Report() *peerpb.NodeReport {
	usage := resources.GetProcessUsage()
	report := &peerpb.NodeReport{
		Name:                   n.self.Name,
		Rack:                   n.self.Rack,
		Zone:                   n.self.Zone,
		Address:                n.self.Address,
		HttpAddress:            n.getHTTPAddress(),
		RegionId:               n.directory.RegionID(),
		ControlOnly:            n.config.ControlOnly,
		RoutingMapVersion:      n.getMapVersion(),
		Disk:                   n.disk.GetReport(),
		DiskFailure:            n.gossip.DescribeDiskFailure(),
		Replicas:               n.host.ReportReplicas(),
		ProtocolVersion:        peerpb.CurrentProtocol,
		Machine:                n.config.Load.Report(),
		ExcessDelayNanoseconds: int64(n.budget.GetExcessDelay()),
		MapBackupFailure:       n.mapBackup.DescribeFailure(),
		RunningRestores:        n.control.Backups.ListRunningRestores(),
		Process: &peerpb.ProcessReport{
			BuildVersion:    n.config.BuildVersion,
			UptimeSeconds:   uint64(time.Since(n.startTime).Seconds()),
			CpuSeconds:      usage.CPUTime.Seconds(),
			PeakMemoryBytes: usage.PeakMemoryBytes,
			BootId:          n.host.GetBootID(),
		},
	}
	report.RoutingMapUnsaved = !n.maps.IsSaved()
	report.FenceDigest = n.fences.GetDigest()
	for _, replicaReport := range report.Replicas {
		dataCell := n.cells.Load(routing.CellID(replicaReport.CellId))
		if dataCell != nil && replicaReport.Status != nil {
			replicaReport.Cell = dataCell.Report()
		}
	}
	// An error text from a disk or the backup store must not make the whole report undeliverable.
	return protostring.ReplaceInvalidUTF8(report)
}

func (n *Node) getMapVersion() *cellindexv1.RoutingMapVersion {
	if routingMap := n.maps.Current(); routingMap != nil {
		return routingMap.Version().Proto()
	}
	return nil
}

// nodeService implements peerpb.NodeServiceServer.
type nodeService struct {
	peerpb.UnimplementedNodeServiceServer
	node *Node
}

func (s *nodeService) GetNodeReport(
	_ context.Context, request *peerpb.GetNodeReportRequest,
) (*peerpb.NodeReport, error) {
	report := s.node.Report()
	if request.IncludeCalls {
		report.Calls = protostring.ReplaceInvalidUTF8(s.node.callStats.Report())
	}
	if request.IncludeInitialPlacement {
		report.InitialPlacement = s.node.readInitialPlacement()
	}
	return report, nil
}

func (s *nodeService) PushRoutingMap(
	ctx context.Context,
	update *cellindexv1.RoutingMapUpdate,
) (*peerpb.PushRoutingMapResponse, error) {
	if err := s.applyMapUpdate(ctx, update); err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	return &peerpb.PushRoutingMapResponse{Version: s.node.getMapVersion()}, nil
}

func (s *nodeService) applyMapUpdate(ctx context.Context, update *cellindexv1.RoutingMapUpdate) error {
	if update.Full == nil {
		return s.node.maps.Apply(update)
	}
	routingMap, err := routing.ParseMap(update.Full)
	if err != nil {
		return err
	}
	if err := s.node.directory.BindRegion(ctx, routingMap.RegionID()); err != nil {
		return err
	}
	return s.node.maps.Set(routingMap)
}

func (s *nodeService) ExchangeFences(
	ctx context.Context, request *peerpb.ExchangeFencesRequest,
) (*peerpb.ExchangeFencesResponse, error) {
	if request.Node != s.node.self.Name {
		return nil, status.Errorf(codes.FailedPrecondition, "node is %q, expected %q", request.Node, s.node.self.Name)
	}
	if err := s.node.directory.BindRegion(ctx, request.RegionId); err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	response := s.node.fences.Merge(ctx, request.Fences...)
	response.RoutingMapVersion = s.node.getMapVersion()
	return response, nil
}

func (s *nodeService) BootstrapReplica(
	ctx context.Context,
	request *peerpb.BootstrapReplicaRequest,
) (*peerpb.BootstrapReplicaResponse, error) {
	if request.BootId != 0 {
		if err := s.node.host.CheckBootID(request.BootId); err != nil {
			return nil, err
		}
	}
	if err := s.node.directory.BindRegion(ctx, request.RegionId); err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	if err := s.node.writeInitialPlacement(request.InitialPlacement); err != nil {
		return nil, fmt.Errorf("store the initial placement: %w", err)
	}
	if request.StagedStore != nil {
		path := s.node.backups.GetStagedPath(request.StagedStore)
		return &peerpb.BootstrapReplicaResponse{}, s.node.host.RestoreReplica(
			ctx,
			request.Cell,
			path,
			request.InitialEffects,
		)
	}
	return &peerpb.BootstrapReplicaResponse{}, s.node.host.BootstrapReplica(ctx, request.Cell, request.InitialEffects)
}

func (s *nodeService) ChangeCell(
	ctx context.Context,
	request *peerpb.ChangeCellRequest,
) (*peerpb.CellDescriptor, error) {
	if err := s.checkRegion(request.RegionId); err != nil {
		return nil, err
	}
	cell := routing.CellID(request.CellId)
	leader := s.node.host.FindReplica(cell)
	if leader == nil {
		return nil, convertReplicaError(cell, &replica.NotLeaderError{})
	}
	if replacement := request.GetReplaceMember(); replacement != nil {
		old := leader.Descriptor().FindMember(replacement.OldReplicaId)
		if err := s.checkRacks(leader.Descriptor(), old, replacement.Target); err != nil {
			return nil, convertReplicaError(cell, err)
		}
		if err := s.node.backups.CheckReplacement(ctx, cell, old); err != nil {
			return nil, convertReplicaError(cell, err)
		}
	}
	if err := applyChange(ctx, leader, request); err != nil {
		return nil, convertReplicaError(cell, err)
	}
	return leader.Descriptor(), nil
}

// checkRacks refuses to replace old, which may be nil, if that gives the rack of target a majority.
func (s *nodeService) checkRacks(descriptor *peerpb.CellDescriptor, old, target *peerpb.Member) error {
	if old != nil && old.ReplicaId == descriptor.Replacement.GetNewReplicaId() {
		old = descriptor.FindMember(descriptor.Replacement.OldReplicaId)
	}
	routingMap := s.node.maps.Current()
	if old == nil || routingMap == nil {
		return nil
	}
	var members []string
	for _, member := range descriptor.Members {
		if member.ReplicaId != descriptor.Replacement.GetNewReplicaId() {
			members = append(members, member.Node)
		}
	}
	topology := routing.NewTopology(routingMap.Nodes(), routing.NodeRoles{})
	if err := placement.CheckReplacement(topology, members, old.Node, target.GetNode()); err != nil {
		return fmt.Errorf("%w: %w", replica.ErrRefused, err)
	}
	return nil
}

func applyChange(ctx context.Context, leader *replica.Replica, request *peerpb.ChangeCellRequest) error {
	epoch := request.ControlEpoch
	// A leadership transfer commits nothing, so this is its only check of the epoch.
	if minEpoch := max(leader.Descriptor().ControlEpoch, replica.NoControlEpoch+1); epoch < minEpoch {
		return fmt.Errorf(
			"%w: control_epoch is %d, expected at least %d",
			replica.ErrStaleControlEpoch,
			epoch,
			minEpoch,
		)
	}
	ctx = replica.WithExpectedDescriptor(ctx, request.ExpectedDescriptor)
	switch change := request.Change.(type) {
	case *peerpb.ChangeCellRequest_ReplaceMember_:
		_, err := leader.ReplaceMember(
			ctx,
			epoch,
			change.ReplaceMember.GetOldReplicaId(),
			change.ReplaceMember.GetTarget(),
		)
		return err
	case *peerpb.ChangeCellRequest_CancelReplacement_:
		return leader.CancelReplacement(ctx, epoch)
	case *peerpb.ChangeCellRequest_GrantPermit:
		return leader.GrantPermit(ctx, epoch, change.GrantPermit)
	case *peerpb.ChangeCellRequest_ReleasePermit_:
		return leader.ReleasePermit(ctx, epoch, change.ReleasePermit.GetOperationId())
	case *peerpb.ChangeCellRequest_FenceControlEpoch_:
		return leader.FenceControlEpoch(ctx, epoch)
	case *peerpb.ChangeCellRequest_TransferLeadership_:
		return leader.TransferLeadership(ctx, change.TransferLeadership.GetReplicaId())
	}
	return status.Error(codes.InvalidArgument, "change is absent, or newer than this node")
}

func (s *nodeService) CompareReplicas(
	ctx context.Context,
	request *peerpb.CompareReplicasRequest,
) (*peerpb.DigestReport, error) {
	cell := routing.CellID(request.CellId)
	report, err := s.node.host.ScrubCell(ctx, cell)
	if err != nil {
		return nil, convertReplicaError(cell, err)
	}
	return report, nil
}

func (s *nodeService) DeleteCell(
	_ context.Context,
	request *peerpb.DeleteCellRequest,
) (*peerpb.DeleteCellResponse, error) {
	if err := s.checkRegion(request.RegionId); err != nil {
		return nil, err
	}
	cell := routing.CellID(request.CellId)
	running := s.node.cells.Load(cell)
	var contentErr error
	if running != nil {
		contentErr = running.CheckEmpty()
	}
	if routingMap := s.node.maps.Current(); routingMap == nil || routingMap.CellNodes(cell) != nil {
		mapErr := fmt.Errorf("%s holds no routing map without %s", s.node.self.Name, cell)
		return nil, status.Error(codes.FailedPrecondition, cmp.Or(contentErr, mapErr).Error())
	}
	if err := s.node.host.ArchiveSuspectReplicas(cell); err != nil {
		return nil, err
	}
	if running == nil || contentErr != nil {
		// The replica waits for peers that are deleted, or has missed the cell's last moves.
		return &peerpb.DeleteCellResponse{}, s.node.host.ArchiveLeaderlessReplica(cell)
	}
	return &peerpb.DeleteCellResponse{}, s.node.host.DeleteReplicas(cell)
}

// checkRegion accepts any region on a node with an empty directory, which has no replica to harm.
func (s *nodeService) checkRegion(regionID string) error {
	if expected := s.node.directory.RegionID(); expected != "" && regionID != expected {
		return status.Errorf(codes.FailedPrecondition, "region_id is %q, expected %q", regionID, expected)
	}
	return nil
}

// convertReplicaError returns the gRPC error that node.proto documents.
func convertReplicaError(cell routing.CellID, err error) error {
	message := fmt.Sprintf("%s: %v", cell, err)
	if notLeader, found := errors.AsType[*replica.NotLeaderError](err); found {
		converted := cellindexv1.NewError(cellindexv1.Error_NOT_LEADER, message)
		converted.Leader = notLeader.Leader.GetNode()
		return converted
	}
	switch {
	case errors.Is(err, replica.ErrRefused):
		return status.Error(codes.FailedPrecondition, message)
	case errors.Is(err, replica.ErrChangeInProgress):
		return status.Error(codes.Aborted, message)
	case errors.Is(err, replica.ErrDescriptorChanged):
		return status.Error(codes.OutOfRange, message)
	case errors.Is(err, replica.ErrStaleControlEpoch):
		return status.Error(codes.PermissionDenied, message)
	case errors.Is(err, replica.ErrOutcomeUnknown), errors.Is(err, replica.ErrOverloaded):
		return status.Error(codes.Unavailable, message)
	}
	return err
}
