package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
)

// A compliance retention in the standby can prevent a change: briefly if it has ended earlier by the source's
// clocks, or until its end if a recovery of the source has lost it. Other keys continue meanwhile.
const (
	maxLockedKeyCount                    = 256
	minLockRetryDelay, maxLockRetryDelay = 250 * time.Millisecond, time.Minute
	// lockWaitTimeout exceeds the difference between the regions' clocks, and the delay in reading them.
	lockWaitTimeout = 10 * time.Second
)

// lockRetry schedules the next comparison of the locked keys.
type lockRetry struct {
	dueTime time.Time
	delay   time.Duration
}

// setLock gives the stored entry of target the retention and legal hold of lock, which may be nil.
func (r *replicator) setLock(ctx context.Context, target *write, lock *cellindexv1.ExtendedAttributes) error {
	_, err := r.callRegion(ctx, r.Destination, &cellindexv1.PutObjectRetentionRequest{
		Account: r.Account, Bucket: r.Bucket, BucketId: r.destinationID, StandbyWriterId: r.writerID,
		Key: target.key, VersionId: target.versionID, BypassGovernance: true,
		Mode: lock.GetRetention().GetMode(), RetainUntilMs: lock.GetRetention().GetRetainUntilMs(),
	})
	if err != nil {
		return err
	}
	_, err = r.callRegion(ctx, r.Destination, &cellindexv1.PutObjectLegalHoldRequest{
		Account: r.Account, Bucket: r.Bucket, BucketId: r.destinationID, StandbyWriterId: r.writerID,
		Key: target.key, VersionId: target.versionID, Enabled: lock.GetLegalHold(),
	})
	return err
}

// copyKey applies the differences one at a time, and returns the conflicts apart from other errors.
func (r *replicator) copyKey(ctx context.Context, key string) (conflict, _ error) {
	var differences []write
	for step, err := range r.compareKeys(ctx, &cellindexv1.KeyRange{Start: key, End: routing.FindNextBoundary(key)}) {
		if err != nil {
			return nil, err
		}
		if !step.isEqual {
			differences = append(differences, step.write)
		}
		if len(differences) == maxBatchWriteCount {
			conflict = errors.New("the key has too many differences for one comparison")
			break
		}
	}
	if err := r.checkExportedSource(ctx); err != nil {
		return nil, err
	}
	for i := range differences {
		if err := r.applyWrite(ctx, &differences[i]); isConflict(err) {
			conflict = errors.Join(conflict, err)
		} else if err != nil {
			return nil, err
		}
	}
	return conflict, nil
}

// synchronizeKey copies the present state of key, or records it as locked.
func (r *replicator) synchronizeKey(ctx context.Context, key string) error {
	conflict, err := r.copyKey(ctx, key)
	if err != nil {
		return err
	}
	lockedKeys := &r.checkpoint.LockedKeys
	switch index := slices.Index(*lockedKeys, key); {
	case (conflict != nil) == (index >= 0):
		return nil
	case conflict == nil:
		*lockedKeys = slices.Delete(*lockedKeys, index, index+1)
	case len(*lockedKeys) == maxLockedKeyCount:
		r.lockRetry = lockRetry{}
		return fmt.Errorf("%w: Object Lock keeps over %d keys of the standby from changing: %w",
			errNewAttempt, maxLockedKeyCount, conflict)
	default:
		r.Logger.Warn("a key of the standby differs from the source", "error", conflict)
		*lockedKeys, r.lockRetry = append(*lockedKeys, key), lockRetry{dueTime: time.Now().Add(minLockRetryDelay)}
	}
	r.isCheckpointStored = false
	return nil
}

func (r *replicator) retryLockedKeys(ctx context.Context) error {
	if len(r.checkpoint.LockedKeys) == 0 || time.Now().Before(r.lockRetry.dueTime) {
		return nil
	}
	for _, key := range slices.Clone(r.checkpoint.LockedKeys) {
		if err := r.synchronizeKey(ctx, key); err != nil {
			return err
		}
	}
	delay := min(max(2*r.lockRetry.delay, minLockRetryDelay), maxLockRetryDelay)
	r.lockRetry = lockRetry{time.Now().Add(delay), delay}
	return nil
}

// waitForLockedKeys fails unless every key equals the source's within lockWaitTimeout.
func (r *replicator) waitForLockedKeys(ctx context.Context) error {
	for startTime := time.Now(); len(r.checkpoint.LockedKeys) > 0; {
		if keys := r.checkpoint.LockedKeys; time.Since(startTime) > lockWaitTimeout {
			return fmt.Errorf("%d keys differ from the source, such as %q, because a compliance retention protects "+
				"their versions in the standby. All others are copied", len(keys), keys[0])
		}
		if !concurrent.Sleep(ctx, minLockRetryDelay) {
			return context.Cause(ctx)
		}
		r.lockRetry = lockRetry{}
		if err := r.retryLockedKeys(ctx); err != nil {
			return err
		}
	}
	return nil
}
