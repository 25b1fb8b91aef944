package backup

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcpeer "google.golang.org/grpc/peer"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

const (
	// RestoreTimeout is many times what the largest cell or bucket takes.
	RestoreTimeout = 2 * time.Hour
	// allocationTimeout covers one commit of a cell.
	allocationTimeout = 3 * time.Second
	// reservationEndTimeout covers an election and a publication.
	reservationEndTimeout = 15 * time.Second
	// maxRestoreAttemptCount outlasts an election, or the fence of a move.
	maxRestoreAttemptCount = 300
	restoreRetryDelay      = 100 * time.Millisecond
)

// AllocateRestoreID implements cellindexv1.BackupServiceServer.
func (s *Service) AllocateRestoreID(
	ctx context.Context, request *cellindexv1.AllocateRestoreIDRequest,
) (*cellindexv1.AllocateRestoreIDResponse, error) {
	order, err := newRestoreOrder(s.config.Maps.Current(), request.Account, request.Bucket)
	if err != nil {
		return nil, err
	}
	return s.allocateRestoreID(ctx, order)
}

func (s *Service) allocateRestoreID(
	ctx context.Context, order *peerpb.RestoreBucketInCellRequest,
) (*cellindexv1.AllocateRestoreIDResponse, error) {
	call := func(ctx context.Context, connection *grpc.ClientConn) (*cellindexv1.AllocateRestoreIDResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, allocationTimeout)
		defer cancel()
		return peerpb.NewCellBackupServiceClient(connection).AllocateRestoreID(ctx, order)
	}
	return callBucketLeader(ctx, s.config, order, call)
}

// RestoreBucket implements cellindexv1.BackupServiceServer.
func (s *Service) RestoreBucket(
	ctx context.Context, request *cellindexv1.RestoreBucketRequest,
) (*cellindexv1.BucketRestorePlan, error) {
	order, err := newRestoreOrder(s.config.Maps.Current(), request.Account, request.Bucket)
	if err != nil {
		return nil, err
	}
	if err := request.Time.CheckValid(); err != nil {
		return nil, grpcstatus.Errorf(codes.InvalidArgument, "time: %v", err)
	}
	if !request.DryRun {
		defer s.running.addRequest(request)()
	}
	order.Time, order.DryRun, order.RestoreId = request.Time, request.DryRun, request.RestoreId
	order.AcceptUnverifiedLocations = request.AcceptUnverifiedLocations
	order.AcceptFreedLocations, order.RestoreSettings = request.AcceptFreedLocations, request.RestoreSettings
	restore := &bucketRestore{Service: s, order: order, wasInterrupted: request.Interrupted && !request.DryRun}
	order.UsesReservation = true
	key := routing.Key(order.RoutingKey)
	restore.mayBeReserved = len(s.config.Maps.Current().ListPartitions(key)) > 1
	plan, err := restore.callPartition(ctx, "")
	if err == nil && plan.NextPartitionKey != "" {
		restore.mayBeReserved = true
		plan, err = restore.restoreSplitBucket(ctx, plan)
	}
	if err != nil && restore.mayBeReserved && !request.DryRun {
		restore.endReservation(ctx)
	}
	return plan, err
}

// bucketRestore directs one call of RestoreBucket.
type bucketRestore struct {
	*Service
	order *peerpb.RestoreBucketInCellRequest
	// wasInterrupted means that the bucket may have been changed.
	wasInterrupted bool
	// mayBeReserved means that the bucket is split, and that its first partition has not confirmed its first step.
	mayBeReserved bool
}

// endReservation follows a failure. If it fails too, the status names the command whose repetition ends it.
func (r *bucketRestore) endReservation(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reservationEndTimeout)
	defer cancel()
	r.order.DryRun, r.order.EndsReservation, r.order.FinalResult = true, true, nil
	_, _ = r.callPartition(ctx, "")
}

// restoreSplitBucket continues after the first partition has planned and reserved the restore. Until that partition
// ends it, all partitions keep their boundaries and their garbage, so that a repetition can finish it.
func (r *bucketRestore) restoreSplitBucket(
	ctx context.Context, plan *cellindexv1.BucketRestorePlan,
) (_ *cellindexv1.BucketRestorePlan, err error) {
	isDryRun := r.order.DryRun
	r.order.DryRun = true
	if err := r.addLaterPartitions(ctx, plan); err != nil || isDryRun {
		return plan, err
	}
	r.order.DryRun, ctx = false, context.WithoutCancel(ctx)
	if plan, err = r.callFirstPartition(ctx); err != nil || plan.NextPartitionKey == "" {
		return plan, err
	}
	r.mayBeReserved = false
	if err := r.addLaterPartitions(ctx, plan); err != nil {
		return nil, err
	}
	r.order.FinalResult = plan
	return r.callFirstPartition(ctx)
}

// callFirstPartition renews the time after which that partition takes the request for a delayed one.
func (r *bucketRestore) callFirstPartition(ctx context.Context) (*cellindexv1.BucketRestorePlan, error) {
	r.selectPartition("")
	allocated, err := r.allocateRestoreID(ctx, r.order)
	if err != nil {
		return nil, err
	}
	r.order.CheckTime = allocated.RestoreId
	return r.callPartition(ctx, "")
}

func (r *bucketRestore) addLaterPartitions(ctx context.Context, sum *cellindexv1.BucketRestorePlan) error {
	for sum.NextPartitionKey != "" {
		plan, err := r.callPartition(ctx, sum.NextPartitionKey)
		if err != nil {
			return err
		}
		sum.RestoredVersionCount += plan.RestoredVersionCount
		sum.RemovedVersionCount += plan.RemovedVersionCount
		sum.LockedVersionCount += plan.LockedVersionCount
		sum.NextPartitionKey = plan.NextPartitionKey
	}
	return nil
}

func (r *bucketRestore) selectPartition(partitionKey string) {
	r.order.PartitionKey = partitionKey
	r.order.CellId = uint32(lookupPartition(r.config.Maps.Current(), r.order).Cell)
}

func lookupPartition(routingMap *routing.Map, order *peerpb.RestoreBucketInCellRequest) routing.Route {
	return routingMap.Lookup(routing.Position{Key: routing.Key(order.RoutingKey), ObjectKey: order.PartitionKey})
}

func (r *bucketRestore) callPartition(
	ctx context.Context, partitionKey string,
) (*cellindexv1.BucketRestorePlan, error) {
	r.selectPartition(partitionKey)
	call := func(ctx context.Context, connection *grpc.ClientConn) (*cellindexv1.BucketRestorePlan, error) {
		var recipient grpcpeer.Peer
		plan, err := peerpb.NewCellBackupServiceClient(connection).RestoreBucket(ctx, r.order, grpc.Peer(&recipient))
		if grpcstatus.Code(err) == codes.FailedPrecondition && r.wasInterrupted {
			// A refusal would promise that nothing was changed.
			return nil, fmt.Errorf("the restore was interrupted and cannot continue: %s",
				grpcstatus.Convert(err).Message())
		}
		reachedLeader := recipient.Addr != nil && cellindexv1.AsError(err).GetReason() != cellindexv1.Error_NOT_LEADER
		mayHaveApplied := plan.GetApplied() || (err != nil && reachedLeader)
		r.wasInterrupted = r.wasInterrupted || (mayHaveApplied && !r.order.DryRun)
		return plan, err
	}
	return callBucketLeader(ctx, r.config, r.order, call)
}

func newRestoreOrder(routingMap *routing.Map, account, bucket string) (*peerpb.RestoreBucketInCellRequest, error) {
	if routingMap == nil {
		return nil, newRefusal("node is not part of a region")
	}
	key := routingMap.Hasher().Key(account, bucket)
	return &peerpb.RestoreBucketInCellRequest{
		RegionId: routingMap.RegionID(), CellId: uint32(routingMap.Lookup(key.Start()).Cell), RoutingKey: key[:],
	}, nil
}

// callBucketLeader follows redirects by changing order.CellId. call must send order.
func callBucketLeader[Response any](
	ctx context.Context,
	config Config,
	order *peerpb.RestoreBucketInCellRequest,
	call func(context.Context, *grpc.ClientConn) (Response, error),
) (Response, error) {
	for attemptCount := 1; ; attemptCount++ {
		target := peer.TargetIn(config.Maps.Current(), routing.CellID(order.CellId))
		target.AttemptTimeout, target.MaxAttemptCount = RestoreTimeout, maxRestoreAttemptCount
		response, err := peer.CallLeader(ctx, peer.NewCaller(config.Pool), target, call)
		failure := cellindexv1.AsError(err)
		if failure.GetReason() != cellindexv1.Error_WRONG_CELL || attemptCount == maxRestoreAttemptCount {
			return response, err
		}
		concurrent.Sleep(ctx, restoreRetryDelay)
		route := lookupPartition(config.Maps.Current(), order)
		// A recovered source has no redirect while it disputes a span that it had handed off.
		if order.CellId == uint32(route.Cell) {
			route.Cell = cmp.Or(route.MoveDestination, route.Cell)
		}
		order.CellId = cmp.Or(failure.Redirect.GetCell(), uint32(route.Cell))
	}
}
