package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

const (
	// maxShippingDelay is how long a restore to a recent time waits for the backup to pass
	// that time. An idle cell logs an entry every few seconds.
	maxShippingDelay     = 15 * time.Second
	shippingPollInterval = 200 * time.Millisecond
)

// AllocateRestoreID implements peerpb.CellBackupServiceServer.
func (s *Service) AllocateRestoreID(
	ctx context.Context, request *peerpb.RestoreBucketInCellRequest,
) (*cellindexv1.AllocateRestoreIDResponse, error) {
	t, key, err := s.acquireBucketTerm(request)
	if err != nil {
		return nil, err
	}
	defer t.calls.Done()
	spanTime, err := t.leader.Restorer.LogSpanTime(ctx, key)
	return &cellindexv1.AllocateRestoreIDResponse{RestoreId: int64(spanTime)}, err
}

// acquireBucketTerm is acquireTerm for a request with a routing key.
func (s *Service) acquireBucketTerm(request *peerpb.RestoreBucketInCellRequest) (*term, routing.Key, error) {
	key, err := routing.ParseKey(request.RoutingKey)
	if err != nil {
		return nil, key, status.Error(codes.InvalidArgument, err.Error())
	}
	t, err := s.acquireTerm(request.RegionId, request.CellId)
	return t, key, err
}

// restoreAttempt is one call of RestoreBucket.
type restoreAttempt struct {
	*term
	service  *Service
	order    index.RestoreOrder
	isDryRun bool
	// arrivalTime is a span time.
	arrivalTime time.Duration
}

// RestoreBucket implements peerpb.CellBackupServiceServer.
func (s *Service) RestoreBucket(
	ctx context.Context, request *peerpb.RestoreBucketInCellRequest,
) (*cellindexv1.BucketRestorePlan, error) {
	// The leader checks this, because a node of an earlier release drops the ID of a request that it forwards.
	if request.RestoreId == 0 && !request.DryRun {
		return nil, status.Error(codes.FailedPrecondition, "restore_id is 0, expected a result of AllocateRestoreID; "+
			"upgrade the command and the node that it calls")
	}
	t, key, err := s.acquireBucketTerm(request)
	if err != nil {
		return nil, err
	}
	defer t.calls.Done()
	// The entry also lets the backup of an idle cell pass a recent request.Time.
	arrivalTime, err := t.leader.Restorer.LogSpanTime(ctx, key)
	if err != nil {
		return nil, err
	}
	if err := t.restoreSlot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer t.restoreSlot.Release(1)

	// Only a plan ends with its caller. A restore would leave a mix of two states.
	attemptContext, cancel := context.WithCancel(t.ctx)
	defer cancel()
	if request.DryRun {
		defer context.AfterFunc(ctx, cancel)()
	}
	id := index.RestoreID(cmp.Or(request.RestoreId, int64(arrivalTime)))
	attempt := restoreAttempt{
		term:        t,
		service:     s,
		order:       index.RestoreOrder{Key: key, ID: id, TargetTime: request.Time.AsTime()},
		isDryRun:    request.DryRun,
		arrivalTime: arrivalTime,
	}
	switch plan, err := attempt.run(attemptContext); {
	case err != nil && t.ctx.Err() != nil:
		return nil, cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE, "the node no longer leads %v", t.cell)
	case errors.Is(err, ErrNotRestorable), errors.Is(err, errDiverged):
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	case errors.Is(err, context.DeadlineExceeded):
		// The caller must not take a timeout of the store for one of this node.
		return nil, status.Error(codes.Unknown, err.Error())
	default:
		return plan, err
	}
}

func (a restoreAttempt) run(ctx context.Context) (_ *cellindexv1.BucketRestorePlan, err error) {
	defer containPanic(&err)
	progress, err := a.leader.Restorer.AdmitAttempt(a.order, a.arrivalTime)
	if err != nil || progress.Result != nil {
		return progress.Result, err
	}
	// The hold precedes the check, so that the window cannot pass instant afterwards.
	defer a.leader.Retention.HoldGarbage()()
	settings, instant := a.leader.Retention.Settings(), a.order.TargetTime
	if err := checkRestoreTime(settings, instant, a.service.config.WallClock()); err != nil {
		return nil, err
	}
	region, err := a.service.OpenRegion(settings.BackupUrl, a.service.config.GetRegionID())
	if err != nil {
		return nil, err
	}
	defer region.Close()
	if _, err := a.findOwnChain(ctx, region.openCell(a.cell)); err != nil {
		return nil, err
	}
	if err := a.checkLostDeliveries(ctx, region); err != nil {
		return nil, err
	}
	earlier, err := a.readBucket(ctx, region, a.order.Key, instant)
	if err != nil {
		return nil, err
	}
	defer earlier.Close()
	switch restore, found, err := index.NewBucketRestore(earlier, a.order); {
	case err != nil:
		return nil, err
	case !found:
		return nil, fmt.Errorf("%s is %w: the bucket did not exist then", formatTime(instant), ErrNotRestorable)
	case a.isDryRun:
		return a.leader.Restorer.PlanRestore(ctx, restore)
	case progress.StartTime.IsZero():
		return a.leader.Restorer.StartRestore(ctx, restore)
	default:
		return a.resumeRestore(ctx, region, restore, progress.StartTime)
	}
}

// resumeRestore reads from the backup the state with which an earlier attempt compared the bucket.
func (a restoreAttempt) resumeRestore(
	ctx context.Context, region *Region, restore *index.BucketRestore, startTime time.Time,
) (*cellindexv1.BucketRestorePlan, error) {
	initial, err := a.readBucket(ctx, region, a.order.Key, startTime)
	if err != nil {
		return nil, err
	}
	defer initial.Close()
	progress, err := a.order.ReadRecord(initial)
	if err != nil {
		return nil, err
	}
	if progress.StartTime.IsZero() {
		return nil, fmt.Errorf("the start of the restore, at %s, is %w: an earlier entry has a later time",
			formatTime(startTime), ErrNotRestorable)
	}
	return a.leader.Restorer.ContinueRestore(ctx, restore, initial)
}

// checkRestoreTime refuses a state whose locations may have been delivered as garbage.
func checkRestoreTime(settings *cellindexv1.RetentionSettings, instant, now time.Time) error {
	var reason string
	switch window := settings.GetRestoreWindow().AsDuration(); {
	case settings.GetBackupUrl() == "":
		reason = "backup is disabled"
	case instant.After(now):
		reason = "it is after the cell's current time, " + formatTime(now)
	case instant.Before(now.Add(-window)):
		reason = fmt.Sprintf("it is before the restore window of %v", window)
	case instant.Before(settings.EarliestRestoreTime.AsTime()):
		reason = "the restore window starts at " + formatTime(settings.EarliestRestoreTime.AsTime())
	default:
		return nil
	}
	return fmt.Errorf("%s is %w: %s", formatTime(instant), ErrNotRestorable, reason)
}

// readBucket returns the data of key in the cell that owned it at instant. The routing map
// of that time is only a hint, so it follows the cells' own records like a client.
func (a restoreAttempt) readBucket(
	ctx context.Context, region *Region, key routing.Key, instant time.Time,
) (*PastState, error) {
	routingMap, _, err := region.readMapAt(ctx, newWallTime(instant))
	if err != nil {
		return nil, err
	}
	var visited []routing.CellID
	for id := routingMap.Lookup(key).Cell; ; {
		if id != a.cell {
			if err := region.openCell(id).checkNotForked(ctx); err != nil {
				return nil, err
			}
		}
		source, err := a.waitForChain(ctx, region, id, instant)
		if err != nil {
			return nil, err
		}
		state, err := a.service.readState(ctx, source, newWallTime(instant), index.ListRestoredRanges(key)...)
		if err != nil {
			return nil, err
		}
		next, isHandedOff := findNextOwner(state.Ownership.State, key)
		// Between a handoff and the activation, the destination refers back to the source.
		isRevisited := slices.Contains(visited, id)
		// A backup that ends earlier, like that of a removed cell, can still name the next owner.
		includesInstant := source.lastTime > newWallTime(instant)
		if includesInstant && (next == id || (isRevisited && isHandedOff)) {
			return state, nil
		}
		if err := state.Close(); err != nil {
			return nil, err
		}
		if !includesInstant && (next == id || next == routing.ControlCell || isRevisited) {
			return nil, fmt.Errorf("%s is %w: the backup of %v lacks the log after %s",
				formatTime(instant), ErrNotRestorable, id, formatTime(source.lastTime.toTime()))
		}
		if next == routing.ControlCell || len(visited) > 2*len(routingMap.Cells()) {
			return nil, fmt.Errorf("%s is %w: no cell owned the bucket then", formatTime(instant), ErrNotRestorable)
		}
		visited, id = append(visited, id), next
	}
}

// findNextOwner returns the cell that has the data of key according to state, or the control cell.
func findNextOwner(state *ownership.State, key routing.Key) (_ routing.CellID, isHandedOff bool) {
	if incoming, found := state.FindIncoming(key); found {
		return incoming.Source, false
	}
	record := state.FindRecord(key)
	if record == nil {
		return routing.ControlCell, false
	}
	return record.Cell, slices.ContainsFunc(state.Outgoing, func(outgoing ownership.Outgoing) bool {
		return outgoing.Phase == ownership.HandedOff && outgoing.Span.Contains(key)
	})
}

// waitForChain waits a limited time for a chain that includes an entry after instant, and so every entry before it.
func (a restoreAttempt) waitForChain(
	ctx context.Context, region *Region, id routing.CellID, instant time.Time,
) (chain, error) {
	isRemoved := sync.OnceValue(func() bool {
		newest, err := region.ReadNewestMap(ctx)
		return err == nil && newest.CellNodes(id) == nil
	})
	maxDelay := getUploadInterval(a.leader.Retention.Settings()) + maxShippingDelay
	for startTime := time.Now(); ; a.uploadRequests.addRequest() {
		found, err := region.openCell(id).findChain(ctx, newWallTime(instant))
		if err != nil || found.lastTime > newWallTime(instant) || (id != a.cell && isRemoved()) {
			return found, err
		}
		// A backup that merely lags may be about to catch up.
		hasGap := found.isBroken() && a.service.config.WallClock().Sub(instant) > maxDelay
		if hasGap || time.Since(startTime) > maxDelay || !concurrent.Sleep(ctx, shippingPollInterval) {
			return found, ctx.Err()
		}
	}
}
