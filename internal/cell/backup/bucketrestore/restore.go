package bucketrestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/cell/backup/upload"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/locationcheck"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage"
)

// Service adds bucket restores to the uploads of a node. It is safe for concurrent use.
type Service struct {
	*upload.Service
}

// Lead writes the backup of a cell, and serves the restores of its buckets, until ctx ends with the term.
func (s *Service) Lead(ctx context.Context, leader *cell.Leader, store *storage.Store) {
	s.Service.Lead(ctx, leader, store, s.runRestoreReports)
}

// AllocateRestoreID implements peerpb.CellBackupServiceServer.
func (s *Service) AllocateRestoreID(
	ctx context.Context, request *peerpb.RestoreBucketInCellRequest,
) (*cellindexv1.AllocateRestoreIDResponse, error) {
	t, key, err := s.acquireBucketTerm(request)
	if err != nil {
		return nil, err
	}
	defer t.Release()
	_, spanTime, err := t.Leader.Restorer.LogSpanTime(ctx, key.Start())
	return &cellindexv1.AllocateRestoreIDResponse{RestoreId: int64(spanTime)}, err
}

// acquireBucketTerm is AcquireTerm for a request with a routing key.
func (s *Service) acquireBucketTerm(request *peerpb.RestoreBucketInCellRequest) (*upload.Term, routing.Key, error) {
	key, err := routing.ParseKey(request.RoutingKey)
	if err != nil {
		return nil, key, status.Error(codes.InvalidArgument, err.Error())
	}
	t, err := s.AcquireTerm(request.RegionId, request.CellId)
	return t, key, err
}

// restoreAttempt is one call of RestoreBucket.
type restoreAttempt struct {
	*upload.Term
	service *Service
	order   index.RestoreOrder
	request *peerpb.RestoreBucketInCellRequest
	// arrivalTime is a span time.
	arrivalTime time.Duration
	// readsSource means that the attempt reads the backup of the region's source, whose cells have the same IDs.
	readsSource bool
	// readsBaseline means that each time that the attempt reads is exactly that of an entry.
	readsBaseline bool
	// isUnfinished means that the bucket has withheld its locations since an earlier attempt passed the checks.
	isUnfinished bool
	// reserves means that the attempt is the plan of the first partition, after which the others are checked.
	reserves bool
}

// isOwnCell reports whether the backup of id that the attempt reads is that of the leader's cell.
func (a restoreAttempt) isOwnCell(id routing.CellID) bool { return id == a.Cell && !a.readsSource }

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
	defer t.Release()
	// The entry also lets the backup of an idle cell pass a recent request.Time.
	position := routing.Position{Key: key, ObjectKey: request.PartitionKey}
	partition, arrivalTime, err := t.Leader.Restorer.LogSpanTime(ctx, position)
	if err != nil {
		return nil, err
	}
	order := index.RestoreOrder{
		Key: key, StartKey: partition.StartKey, EndKey: partition.EndKey,
		ID: index.RestoreID(cmp.Or(request.RestoreId, int64(arrivalTime))), TargetTime: request.Time.AsTime(),
	}
	if request.EndsReservation {
		return &restorePlan{}, s.endReservation(t, order)
	}
	attempt := restoreAttempt{Term: t, service: s, order: order, request: request, arrivalTime: arrivalTime}
	if partition.IsPartial() && request.CheckTime == 0 {
		attempt.reserves = request.UsesReservation && !request.DryRun && partition.StartKey == ""
		request.DryRun = true // No partition changes before all have passed their checks.
	}
	if err := t.RestoreSlot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer t.ReportRequests.AddRequest()
	defer t.RestoreSlot.Release(1)

	// Only a plan ends with its caller. A restore would leave a mix of two states.
	attemptContext, cancel := context.WithCancel(t.Context)
	defer cancel()
	if request.DryRun {
		defer context.AfterFunc(ctx, cancel)()
	}
	plan, err := attempt.run(attemptContext)
	if err != nil && t.Context.Err() != nil {
		return nil, cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE, "the node no longer leads %v", t.Cell)
	}
	return plan, convertAttemptError(err)
}

// convertAttemptError tells the directing node whether to retry. The replica can report the end of its leadership
// before the context of the term does.
func convertAttemptError(err error) error {
	switch _, isNotLeader := errors.AsType[*replica.NotLeaderError](err); {
	case isNotLeader, errors.Is(err, replica.ErrOutcomeUnknown):
		return cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE, err.Error())
	case errors.Is(err, backup.ErrNotRestorable), errors.Is(err, upload.ErrDiverged):
		return status.Error(codes.FailedPrecondition, err.Error())
	case errors.Is(err, context.DeadlineExceeded):
		// The caller must not take a timeout of the store for one of this node.
		return status.Error(codes.Unknown, err.Error())
	default:
		return err
	}
}

func (a restoreAttempt) run(ctx context.Context) (_ *cellindexv1.BucketRestorePlan, err error) {
	defer backup.ContainPanic(&err)
	if err := a.Leader.Restorer.ConfirmState(ctx, a.order); err != nil {
		return nil, err
	}
	progress, isHeld, err := a.readProgress()
	switch {
	case err != nil:
		return nil, err
	case progress.Result != nil && a.order.StartKey == "":
		return progress.Result, a.Leader.Restorer.ConfirmEnd(ctx, a.order) // It counts all partitions.
	case a.request.FinalResult != nil:
		defer a.service.releaseHolds(ctx, a.Term)
		return a.request.FinalResult, a.Leader.Restorer.FinishRestore(ctx, a.order, a.request.FinalResult)
	}
	plan := progress.Result
	if plan == nil {
		if plan, err = a.restorePartition(ctx, progress, isHeld); err != nil {
			return nil, err
		}
	}
	plan.NextPartitionKey = a.order.EndKey
	return plan, nil
}

// readProgress also reports whether the partition withholds its garbage for the target time.
func (a restoreAttempt) readProgress() (progress index.RestoreRecord, isHeld bool, _ error) {
	err := a.Leader.Restorer.ReadPartition(a.order.GetStart(), func(view kv.Reader) (err error) {
		isHeld, err = index.IsRestoreHeld(view, a.order.GetStart(), a.order.TargetTime)
		if err != nil || (a.request.DryRun && a.order.StartKey != "") {
			return err
		}
		progress, err = a.order.AdmitAttempt(view, a.arrivalTime, time.Duration(a.request.CheckTime))
		return err
	})
	return progress, isHeld, err
}

func (a restoreAttempt) restorePartition(
	ctx context.Context, progress index.RestoreRecord, isHeld bool,
) (*restorePlan, error) {
	// The hold precedes the check, so that the window cannot pass instant afterwards.
	defer a.Leader.Retention.HoldGarbage()()
	settings, instant := a.Leader.Retention.Settings(), a.order.TargetTime
	isUnfinished, err := a.Leader.Restorer.IsUnfinished(a.order.GetStart(), instant)
	if err != nil {
		return nil, err
	}
	a.isUnfinished = isUnfinished
	if isInherited, err := a.isInherited(settings); err != nil {
		return nil, err
	} else if isInherited {
		return a.finishInheritedRestore(ctx, settings, progress.StartTime)
	}
	if err := checkRestoreTime(settings, instant, a.service.Config.WallClock(), isUnfinished || isHeld); err != nil {
		return nil, err
	}
	region, err := a.service.OpenRegion(settings.BackupUrl, a.service.Config.GetRegionID())
	if err != nil {
		return nil, err
	}
	defer region.Close()
	if _, err := a.FindOwnChain(ctx, region.OpenCell(a.Cell)); err != nil {
		return nil, err
	}
	storeHold := func(isOwnState bool, restore *index.BucketRestore) error {
		needsStoredHold := (!isOwnState || a.order.EndKey != "") && !isUnfinished && !isHeld
		return a.recordHold(ctx, region.OpenCell(a.Cell), restore, needsStoredHold)
	}
	apply := func(restore *index.BucketRestore) (*restorePlan, error) {
		return a.applyRestore(ctx, region, restore, progress.StartTime)
	}
	return a.restoreFrom(ctx, region, storeHold, apply)
}

type restorePlan = cellindexv1.BucketRestorePlan

// restoreFrom reads the partition's earlier state from region. It plans the restore in a dry run, and else calls
// apply. The first partition calls storeHold before it reserves or applies the restore, and keeps that hold until all
// have finished. isOwnState means that all of the earlier state is in the backup of the leader's cell.
func (a restoreAttempt) restoreFrom(
	ctx context.Context, region *backup.Region,
	storeHold func(isOwnState bool, restore *index.BucketRestore) error,
	apply func(*index.BucketRestore) (*restorePlan, error),
) (*restorePlan, error) {
	restore := &index.BucketRestore{
		RestoreOrder: a.order, RestoresSettings: a.request.RestoreSettings,
		NeedsReservation: a.request.UsesReservation && a.order.StartKey == "" && a.order.EndKey != "",
	}
	isOwnState := true
	for missing, isMissing := restore.GetMissingSpan(); isMissing; missing, isMissing = restore.GetMissingSpan() {
		earlier, err := a.readBucket(ctx, region, missing, a.order.TargetTime)
		if err != nil {
			return nil, err
		}
		defer earlier.Close()
		if err := a.addEarlierPartition(ctx, region, restore, earlier, missing.Start()); err != nil {
			return nil, err
		}
		isOwnState = isOwnState && earlier.Ownership.Cell == a.Cell &&
			earlier.Ownership.FindOwned(missing.Start()) != nil
	}
	if a.request.DryRun {
		plan, err := a.Leader.Restorer.PlanRestore(ctx, restore)
		if err != nil || !a.reserves {
			return plan, err
		}
		if err := storeHold(isOwnState, restore); err != nil {
			return nil, err
		}
		return plan, a.Leader.Restorer.ReserveRestore(ctx, a.order)
	}
	if a.order.StartKey == "" {
		if err := storeHold(isOwnState, restore); err != nil {
			return nil, err
		}
	}
	return apply(restore)
}

// addEarlierPartition adds to restore the partition that contains position in earlier.
func (a restoreAttempt) addEarlierPartition(
	ctx context.Context, region *backup.Region, restore *index.BucketRestore,
	earlier *backup.PastState, position routing.Position,
) error {
	record, spanTime, err := earlier.Ownership.DateCopy(position, earlier.Step.From.Cell)
	if err != nil {
		return err
	}
	switch exists, err := restore.AddEarlierPartition(earlier, record.Span.ClipToBucket(position.Key)); {
	case err != nil:
		return err
	case !exists && position.ObjectKey == "":
		return fmt.Errorf("%s is %w: the bucket did not exist then",
			backup.FormatTime(a.order.TargetTime), backup.ErrNotRestorable)
	case !exists:
		firstRecord := routing.Span{First: position.Key, Last: position.Key, EndKey: "\x00"}
		first, err := a.readBucket(ctx, region, firstRecord, a.order.TargetTime)
		if err != nil {
			return err
		}
		if err := errors.Join(restore.AddEarlierFirstPartition(first), first.Close()); err != nil {
			return err
		}
	}
	return a.checkLocations(record, spanTime)
}

// checkLocations covers what the bucket does not record: the deliveries that recoveries have lost since the earlier
// state, and the lost writes that ResolveLocation has called unreferenced. It takes the results of DateCopy.
func (a restoreAttempt) checkLocations(record ownership.Record, spanTime time.Duration) error {
	if a.readsSource {
		return nil // finishInheritedRestore has checked the sources.
	}
	state, _ := a.Leader.Ownership()
	current := state.FindOwned(a.order.GetStart())
	if current == nil {
		return cellindexv1.Errorf(cellindexv1.Error_WRONG_CELL, "%v no longer owns the bucket", a.Cell)
	}
	restored, _ := a.order.GetPartition().Intersect(record.Span)
	var resumeTime time.Duration
	err := a.Leader.Restorer.ReadPartition(a.order.GetStart(), func(view kv.Reader) (err error) {
		resumeTime, err = index.ReadResumeTime(view, a.order.GetStart(), restored, current.ResumeTime)
		return err
	})
	if err != nil || (resumeTime != current.ResumeTime && record.ResumeTime >= resumeTime) {
		return err // Only keys that a merge has joined to these have been recovered since.
	}
	latest := *current
	if !a.isUnfinished {
		latest.LostReleases = current.AddRelease(a.Leader.GetReleasedTime())
	}
	return a.checkAccepted(locationcheck.CheckEarlierCopy(record, spanTime, latest))
}

func (a restoreAttempt) checkAccepted(verdict locationcheck.Verdict) error {
	if err := verdict.CheckAccepted(a.request); err != nil {
		return fmt.Errorf("%s is %w: %w", backup.FormatTime(a.order.TargetTime), backup.ErrNotRestorable, err)
	}
	return nil
}

// applyRestore starts restore if startTime is zero, and else resumes it.
func (a restoreAttempt) applyRestore(
	ctx context.Context, region *backup.Region, restore *index.BucketRestore, startTime time.Time,
) (*cellindexv1.BucketRestorePlan, error) {
	defer func() { _ = a.ReleaseHolds(ctx, region.OpenCell(a.Cell)) }() // The next expiry repeats it.
	if startTime.IsZero() {
		return a.Leader.Restorer.StartRestore(ctx, restore)
	}
	if plan, err := a.Leader.Restorer.ContinueFromBaseline(ctx, restore); plan != nil || err != nil {
		return plan, err
	}
	return a.resumeRestore(ctx, region, restore, startTime)
}

// resumeRestore reads from the backup the state with which an earlier attempt compared the bucket.
func (a restoreAttempt) resumeRestore(
	ctx context.Context, region *backup.Region, restore *index.BucketRestore, startTime time.Time,
) (*cellindexv1.BucketRestorePlan, error) {
	a.readsBaseline = true
	initial, err := a.readBucket(ctx, region, a.order.GetPartition(), startTime)
	if errors.Is(err, backup.ErrNotRestorable) {
		return nil, fmt.Errorf("repeat the command, because the start of the restore at %w", err)
	} else if err != nil {
		return nil, err
	}
	defer initial.Close()
	progress, err := a.order.ReadRecord(initial)
	if err != nil {
		return nil, err
	}
	// Any later state has writes that the restore must keep.
	if progress.StartTime.IsZero() || !initial.Time.Equal(startTime) {
		return nil, fmt.Errorf("repeat the command, because the start of the restore at %s is %w: "+
			"the leaders' clocks have passed that time twice", backup.FormatTime(startTime), backup.ErrNotRestorable)
	}
	return a.Leader.Restorer.ContinueRestore(ctx, restore, initial)
}

// checkRestoreTime refuses a state whose locations may have been delivered as garbage.
// The bucket withholds those while a restore to instant is unfinished.
func checkRestoreTime(settings *cellindexv1.RetentionSettings, instant, now time.Time, isUnfinished bool) error {
	var reason string
	switch window := settings.GetRestoreWindow().AsDuration(); {
	case settings.GetBackupUrl() == "":
		reason = "backup is disabled"
	case isUnfinished && !instant.Before(settings.BackupEnableTime.AsTime()):
		return nil
	case instant.After(now):
		reason = "it is after the cell's current time, " + backup.FormatTime(now)
	case instant.Before(now.Add(-window)):
		reason = fmt.Sprintf("it is before the restore window of %v", window)
	case instant.Before(settings.EarliestRestoreTime.AsTime()):
		reason = "the restore window starts at " + backup.FormatTime(settings.EarliestRestoreTime.AsTime())
	default:
		return nil
	}
	return fmt.Errorf("%s is %w: %s", backup.FormatTime(instant), backup.ErrNotRestorable, reason)
}
