package node

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/control/recovery"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

const (
	// scrubTimeout is over twice what the largest cell takes at the scrub rate.
	scrubTimeout = 2 * time.Hour
	// maxScrubAttemptCount outlasts an election.
	maxScrubAttemptCount = 200
)

// recoveryService implements cellindexv1.RecoveryServiceServer.
type recoveryService struct {
	cellindexv1.UnimplementedRecoveryServiceServer
	node *Node
}

func (s *recoveryService) RecoverCell(
	ctx context.Context,
	request *cellindexv1.RecoverCellRequest,
) (*cellindexv1.CellRecoveryPlan, error) {
	plan, err := s.attemptRecovery(ctx, request)
	if _, isOutdated := errors.AsType[*recovery.OutdatedPlanError](err); !isOutdated {
		return plan, err
	}
	plan, err = s.attemptRecovery(ctx, request)
	if grpcstatus.Code(err) == codes.FailedPrecondition { // A refusal would claim that nothing has changed.
		return nil, grpcstatus.Errorf(codes.Aborted,
			"%s is fenced, so repeat the command: %s", request.Cell, grpcstatus.Convert(err).Message())
	}
	return plan, err
}

func (s *recoveryService) attemptRecovery(
	ctx context.Context, request *cellindexv1.RecoverCellRequest,
) (*cellindexv1.CellRecoveryPlan, error) {
	region, err := s.node.observeRegion(ctx)
	if err != nil {
		return nil, err
	}
	cell, err := s.resolveCell(region.Map, request.Cell)
	if err != nil {
		return nil, err
	}
	if cell == routing.ControlCell {
		return nil, grpcstatus.Error(
			codes.FailedPrecondition,
			"the control cell is rebuilt without data loss by cellindex control recover",
		)
	}
	return region.RecoverCell(ctx, cell, request)
}

func (s *recoveryService) ListTermStarts(
	ctx context.Context, request *cellindexv1.ListTermStartsRequest,
) (*cellindexv1.ListTermStartsResponse, error) {
	cell, err := routing.ParseCellID(request.Cell)
	if err != nil {
		return nil, grpcstatus.Error(codes.InvalidArgument, err.Error())
	}
	region, err := s.node.observeRegion(ctx)
	if err != nil {
		return nil, err
	}
	if actual := region.Map.RegionID(); actual != request.RegionId {
		return nil, grpcstatus.Errorf(codes.FailedPrecondition,
			"region ID is %q, expected %q", actual, request.RegionId)
	}
	termStarts, err := region.ListTermStarts(ctx, cell)
	response := &cellindexv1.ListTermStartsResponse{}
	for _, start := range termStarts {
		response.TermStarts = append(response.TermStarts, &cellindexv1.ListTermStartsResponse_TermStart{
			Incarnation: start.Incarnation, Term: start.Term, FirstIndex: start.FirstIndex,
		})
	}
	return response, err
}

// observeRegion also gives n the newest routing map and the fences of the reachable nodes.
func (n *Node) observeRegion(ctx context.Context) (recovery.Region, error) {
	routingMap, reports, err := status.CollectWithNewestMap(ctx, n.pool, n.maps, n.fences)
	if err != nil {
		return recovery.Region{}, err
	}
	return recovery.Region{
		Pool: n.pool, Fences: n.fences, Map: routingMap, Cells: status.ObserveCells(routingMap, reports),
		WallClock: n.config.WallClock,
	}, nil
}

// collectDisputeEvidence is a move.Config.CollectEvidence.
func (n *Node) collectDisputeEvidence(ctx context.Context) (ownership.Evidence, error) {
	region, err := n.observeRegion(ctx)
	if err != nil {
		return ownership.Evidence{}, err
	}
	return region.CollectDisputeEvidence(ctx)
}

func (s *recoveryService) ScrubCell(
	ctx context.Context,
	request *cellindexv1.ScrubCellRequest,
) (*cellindexv1.ScrubCellResponse, error) {
	routingMap := s.node.maps.Current()
	cell, err := s.resolveCell(routingMap, request.Cell)
	if err != nil {
		return nil, err
	}
	target := peer.TargetIn(routingMap, cell)
	target.AttemptTimeout, target.MaxAttemptCount = scrubTimeout, maxScrubAttemptCount
	sendRequest := func(ctx context.Context, connection *grpc.ClientConn) (*peerpb.DigestReport, error) {
		return peerpb.NewNodeServiceClient(connection).CompareReplicas(
			ctx,
			&peerpb.CompareReplicasRequest{CellId: uint32(cell)},
		)
	}
	report, err := peer.CallLeader(ctx, s.node.caller, target, sendRequest)
	if err != nil {
		return nil, err
	}
	response := &cellindexv1.ScrubCellResponse{Index: report.Index, Consistent: true}
	var previousDigest []byte
	for _, answer := range report.Digests {
		if !answer.Joining {
			matches := previousDigest == nil || bytes.Equal(answer.Digest, previousDigest)
			response.Consistent = response.Consistent && len(answer.Digest) > 0 && matches
			previousDigest = answer.Digest
		}
		response.Replicas = append(response.Replicas, &cellindexv1.ScrubCellResponse_Replica{
			Id: answer.ReplicaId, Node: answer.Node, Digest: hex.EncodeToString(answer.Digest), Joining: answer.Joining,
		})
	}
	return response, nil
}

func (s *recoveryService) resolveCell(routingMap *routing.Map, name string) (routing.CellID, error) {
	cell, err := routing.ParseCellID(name)
	if err != nil {
		return 0, grpcstatus.Error(codes.InvalidArgument, err.Error())
	}
	if routingMap != nil && routingMap.CellNodes(cell) != nil {
		return cell, nil
	}
	return 0, grpcstatus.Errorf(codes.NotFound, "%s is not in the routing map of %s", cell, s.node.self.Name)
}
