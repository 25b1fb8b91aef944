// Package replication copies a live bucket to a standby in another region, and moves its ownership there.
//
// The work is a series of attempts. Each takes a new writer ID in the standby, so no delayed mutation of an earlier
// attempt or process can follow it, and continues from a checkpoint that the standby stores. Every mutation sets
// or removes one whole version, so repeating the changes after a checkpoint gives the same bucket.
package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
)

const (
	// outageTimeout ends a run that does not follow the source, once it has made no progress for that long.
	outageTimeout                = 2 * time.Minute
	minRetryDelay, maxRetryDelay = 20 * time.Millisecond, time.Second
)

// Mode says what Run does once the standby has caught up.
type Mode uint8

const (
	// CatchUp returns once the standby has every write that was acknowledged before the call.
	CatchUp Mode = iota
	// Follow continues until the context ends, through any outage.
	Follow
	// CutOver makes the source a standby, copies its last changes, and promotes the destination.
	CutOver
)

// Config describes one replication. The bucket has the same names in both regions.
type Config struct {
	Source, Destination *client.Client
	Account, Bucket     string
	Mode                Mode
	// Overwrite accepts a destination with versions that are no copy of this source, or that a recovery of the
	// source can have lost, and deletes them. It applies only to the state at the start of the run.
	Overwrite bool
	// ReportProgress, if set, is called after each batch and each failure, on the goroutine of Run.
	ReportProgress func(Progress)
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Progress describes a run so far.
type Progress struct {
	// IsCopying is set during the first copy and each resynchronization. In this run, that has compared
	// ComparedCount of the source's TotalCount versions.
	IsCopying                 bool
	ComparedCount, TotalCount int64
	// WriteCount counts the versions that were written to, or removed from, the standby.
	WriteCount int64
	// Lag is the age of the oldest change that the standby can lack, once the copy is complete.
	Lag time.Duration
	// LockedKeyCount counts the keys that differ, because a compliance retention protects them in the standby.
	LockedKeyCount int
	// WritePause is the time from the source's demotion in this run to the destination's promotion.
	WritePause time.Duration
	// HasChanged is set in the result of Run, unless the run has left both regions as they were.
	HasChanged bool
}

// ErrRefused is wrapped by the error of a run that could lose data, or let two regions free the same bytes.
var ErrRefused = errors.New("replication refused")

// ErrSourceDemoted is wrapped by the error of a cutover after which both buckets can be standbys.
var ErrSourceDemoted = errors.New("neither region may accept writes")

// errNewAttempt is wrapped by a failure that the next attempt resolves or explains.
var errNewAttempt = errors.New("starting again")

// replicator is one call of Run.
type replicator struct {
	Config
	progress   Progress
	checkpoint checkpoint
	// writerID is that of the attempt. ownWriterIDs has it, and the earlier ones that the standby can still have.
	writerID      uint64
	ownWriterIDs  []uint64
	destinationID string
	// These describe the destination after the last claim.
	claimedBucketID          string
	claimedHistoryIDs        []uint64
	destinationDemotionCount uint64
	hasDestinationRevision   bool
	// createdBucketID is set from the creation of the destination to its demotion.
	createdBucketID string
	// A cutover replaces the source's demotedState by one with sourceWriterID.
	demotedState   *bucketState
	sourceWriterID uint64
	// endsWritePause is set while the source can be demoted, and this run has claimed its destination.
	endsWritePause bool
	// These three are from the last read of the source. isSourceHeld is also true for an owner.
	isSourceStandby, isSourceHeld, hasSourceRevision bool
	hasUsageDiffered                                 bool
	hold                                             garbageHold
	hasChanged                                       atomic.Bool
	// sourceHolds is from the last read of the source. This attempt has given the destination destinationHolds.
	sourceHolds, destinationHolds []string
	// onwardHolds are those that this run has created in the source, for standbys of the destination. They are
	// needed until those have passed onwardMarks.
	onwardHolds []string
	onwardMarks partitionMarks
	// hasSeenSource is set once the source has existed.
	hasSeenSource bool
	// isCheckpointStored is false once checkpoint has progressed beyond encodedCheckpoint.
	isCheckpointStored bool
	encodedCheckpoint  []byte
	// The standby has all changes before synchronizedTime.
	storeTime, progressTime, synchronizedTime, demotionTime time.Time
	lockRetry                                               lockRetry
}

// Run replicates a bucket, and continues where an earlier run has ended. It enables the source's change feed, and
// creates the destination if that is absent. With Follow, it always returns an error.
func Run(ctx context.Context, config Config) (Progress, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	r := &replicator{Config: config, progressTime: time.Now(), synchronizedTime: time.Now()}
	if r.nameSource() == r.nameDestination() {
		return Progress{}, fmt.Errorf("%w: the source and the destination are both %s", ErrRefused, r.nameSource())
	}
	err := r.repeatAttempts(ctx)
	if err != nil && r.endsWritePause {
		err = r.endWritePause(ctx, err)
	}
	r.progress.HasChanged = r.hasChanged.Load()
	return r.progress, err
}

// endWritePause returns the error of a run that has ended with failure.
func (r *replicator) endWritePause(ctx context.Context, failure error) error {
	if ctx.Err() != nil {
		return fmt.Errorf("%w: %w", ErrSourceDemoted, failure)
	}
	if err := r.cancelCutover(ctx); err != nil {
		r.Logger.Warn("the source stays a standby", "error", err)
		return fmt.Errorf("%w: %w", ErrSourceDemoted, failure)
	}
	return fmt.Errorf("the cutover is canceled, and the source accepts writes: %w", failure)
}

func (r *replicator) repeatAttempts(ctx context.Context) error {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		startTime := time.Now()
		err := r.runAttempt(ctx)
		switch {
		case err == nil || ctx.Err() != nil || !r.isTemporary(err):
			return err
		case r.Mode != Follow && time.Since(r.progressTime) > outageTimeout:
			return fmt.Errorf("no progress for %v: %w", outageTimeout, err)
		case r.progressTime.After(startTime):
			delay = minRetryDelay
		}
		r.Logger.Warn("replication is interrupted", "error", err)
		r.reportProgress()
		if !concurrent.Sleep(ctx, delay) {
			return context.Cause(ctx)
		}
	}
}

func (r *replicator) isTemporary(err error) bool {
	failure, isCallFailure := errors.AsType[*cellindexv1.Error](err)
	switch {
	case errors.Is(err, errNewAttempt), errors.Is(err, context.DeadlineExceeded):
		return true
	case !isCallFailure:
		return false
	case failure.Reason == cellindexv1.Error_NO_SUCH_BUCKET: // An import hides its bucket.
		return r.hasSeenSource
	case failure.Reason == cellindexv1.Error_LOCATION_COLLECTED: // It ends with the collector's acknowledgement.
		return true
	default:
		return failure.Outcome != cellindexv1.Error_REJECTED || failure.Reason == cellindexv1.Error_DEADLINE_PASSED ||
			failure.Reason == cellindexv1.Error_INVALID_BUCKET_STATE
	}
}

func (r *replicator) runAttempt(ctx context.Context) error {
	if isComplete, err := r.beginAttempt(ctx); isComplete || err != nil {
		return err
	}
	if len(r.checkpoint.Cursor) == 0 {
		if err := r.startCursor(ctx); err != nil {
			return err
		}
	}
	if err := r.beginHold(ctx); err != nil {
		return err
	}
	if err := r.retryLockedKeys(ctx); err != nil {
		return err
	}
	for wait := time.Duration(0); ; {
		if !r.checkpoint.IsCopied {
			if err := r.copyChunk(ctx); err != nil {
				return err
			}
		}
		if err := r.applyChanges(ctx, wait); err != nil {
			return err
		}
		if r.checkpoint.IsCopied {
			r.recordCatchUp()
		}
		switch {
		case !r.checkpoint.IsCopied:
		case r.Mode == Follow:
			if err := r.advanceHoldIfDue(ctx); err != nil {
				return err
			}
			wait = followWait
		case r.Mode == CutOver:
			return r.cutOver(ctx)
		default:
			if err := r.finishCatchingUp(ctx); err != nil {
				return err
			}
			return r.advanceHold(ctx)
		}
	}
}

func (r *replicator) finishCatchingUp(ctx context.Context) error {
	lockErr := r.waitForLockedKeys(ctx)
	return cmp.Or(r.storeCheckpoint(ctx), lockErr)
}

func (r *replicator) recordProgress() {
	r.progressTime = time.Now()
	r.reportProgress()
}

func (r *replicator) reportProgress() {
	r.progress.IsCopying, r.progress.LockedKeyCount = !r.checkpoint.IsCopied, len(r.checkpoint.LockedKeys)
	if r.progress.Lag = max(time.Since(r.synchronizedTime), 0); r.ReportProgress != nil {
		r.ReportProgress(r.progress)
	}
}

func (r *replicator) nameSource() string      { return r.nameBucketIn(r.Source) }
func (r *replicator) nameDestination() string { return r.nameBucketIn(r.Destination) }

func (r *replicator) nameBucketIn(region *client.Client) string {
	return NameBucket(region, r.Account, r.Bucket)
}

// NameBucket returns the name of a bucket in a BucketStandby.source, and in a hold.
func NameBucket(region *client.Client, account, bucket string) string {
	return fmt.Sprintf("%s/%s in region %s", account, bucket, region.Map().RegionId)
}
