// Package locks races Object Lock against the calls that remove versions, and checks that no acknowledged lock fails.
//
// It compares retentions with its own wall clock, which a majority of each cell's voters must share.
package locks

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/testing/verify/check"
)

const (
	// Account and Bucket name the bucket of a Load.
	Account, Bucket = "verify-locks", "locks"

	roundInterval = 200 * time.Millisecond
	// shortRetention ends within a run. The default of one day does not.
	shortRetention   = 2 * time.Second
	defaultRetention = 24 * time.Hour
	// retentionEndDelay is how long after its time the audit expects a retention to have ended.
	retentionEndDelay = 2 * time.Second
	keyCount          = 4
)

// protectedVersion has a lock that the index has acknowledged.
type protectedVersion struct {
	key, id  string
	writeID  int64
	location []byte
	// end is zero for a legal hold.
	end time.Time
}

// removal is a way to delete a version.
type removal int

const (
	singleDeletion removal = iota
	batchDeletion
	// expiry makes the version noncurrent, and deletes it with the conditions of a lifecycle worker.
	expiry
	removalCount
)

// Load is one writer of a bucket with a default retention in governance mode.
type Load struct {
	client *client.Client
	random *rand.Rand
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	expectsRestores atomic.Bool

	roundNumber int
	protected   []protectedVersion
	violations  []check.Violation
}

// Start creates the bucket, and races until Stop or Finish.
func Start(ctx context.Context, connected *client.Client, seed uint64) (*Load, error) {
	_, err := connected.CreateBucket(ctx,
		&cellindexv1.CreateBucketRequest{Account: Account, Bucket: Bucket, ObjectLockEnabled: true})
	if err == nil {
		_, err = connected.PutObjectLockConfiguration(ctx, &cellindexv1.PutObjectLockConfigurationRequest{
			Account: Account, Bucket: Bucket, Enabled: true,
			DefaultRetention: &cellindexv1.DefaultRetention{Mode: cellindexv1.ObjectRetention_GOVERNANCE, Days: 1},
		})
	}
	if err != nil {
		return nil, fmt.Errorf("create the bucket with Object Lock: %w", err)
	}
	l := &Load{client: connected, random: rand.New(rand.NewPCG(seed, 0))}
	ctx, l.cancel = context.WithCancel(ctx)
	l.tasks.Go(func() {
		for ; ctx.Err() == nil; concurrent.Sleep(ctx, roundInterval) {
			l.raceLock(ctx)
			if len(l.protected) > 0 {
				recent := l.protected[max(len(l.protected)-1-l.random.IntN(16), 0)]
				l.checkRemovalFails(ctx, recent)
			}
		}
	})
	return l, nil
}

// ExpectRestores accepts from now on that a delete marker disappears, as in a restore of the bucket.
func (l *Load) ExpectRestores() { l.expectsRestores.Store(true) }

// Stop may be called repeatedly.
func (l *Load) Stop() {
	l.cancel()
	l.tasks.Wait()
}

func (l *Load) addViolation(subject protectedVersion, format string, arguments ...any) {
	l.violations = append(l.violations, check.Violation{
		Guarantee: check.ObjectLock, Subject: Account + "/" + Bucket,
		Message: fmt.Sprintf("version %s of key %s ", subject.id, subject.key) + fmt.Sprintf(format, arguments...),
	})
}

// raceLock writes a version, and then locks and deletes it at the same time.
func (l *Load) raceLock(ctx context.Context) {
	l.roundNumber++
	written := protectedVersion{
		key: ChooseKey(l.random), location: fmt.Append(nil, "locked-", l.roundNumber),
	}
	startTime := time.Now()
	response, err := l.client.PutObject(ctx,
		&cellindexv1.PutObjectRequest{Account: Account, Bucket: Bucket, Key: written.key, Location: written.location})
	if err != nil {
		return
	}
	written.id, written.writeID = response.VersionId, response.WriteId
	if object, err := l.getVersion(ctx, written); err == nil {
		minEndMs := startTime.Add(defaultRetention).UnixMilli() - 1 // The index rounds twice.
		if endMs := object.Retention.GetRetainUntilMs(); endMs < minEndMs {
			l.addViolation(written, "has a default retention until %d, expected at least %d", endMs, minEndMs)
		}
	}
	if l.random.IntN(2) == 0 {
		written.end = time.Now().Add(shortRetention)
	}
	var deletion sync.WaitGroup
	kind, delay := l.chooseRemoval(), time.Duration(l.random.IntN(2))*time.Millisecond
	deletion.Go(func() {
		time.Sleep(delay)
		_ = l.deleteVersion(ctx, written, kind) // checkRemovalFails shows whether it has broken the lock.
	})
	err = l.lockVersion(ctx, written)
	deletion.Wait()
	if err == nil {
		l.protected = append(l.protected, written)
		l.checkRemovalFails(ctx, written)
	}
}

func (l *Load) lockVersion(ctx context.Context, target protectedVersion) (err error) {
	if target.end.IsZero() {
		_, err = l.client.PutObjectLegalHold(ctx, &cellindexv1.PutObjectLegalHoldRequest{
			Account: Account, Bucket: Bucket, Key: target.key, VersionId: target.id, Enabled: true,
		})
		return err
	}
	_, err = l.client.PutObjectRetention(ctx, &cellindexv1.PutObjectRetentionRequest{
		Account: Account, Bucket: Bucket, Key: target.key, VersionId: target.id, BypassGovernance: true,
		Mode: cellindexv1.ObjectRetention_COMPLIANCE, RetainUntilMs: target.end.UnixMilli(),
	})
	return err
}

func (l *Load) getVersion(ctx context.Context, target protectedVersion) (*cellindexv1.Object, error) {
	response, err := l.client.GetObject(ctx,
		&cellindexv1.GetObjectRequest{Account: Account, Bucket: Bucket, Key: target.key, VersionId: target.id})
	return response.GetObject(), err
}

func (l *Load) chooseRemoval() removal { return removal(l.random.IntN(int(removalCount))) }

// deleteVersion also succeeds if the version is gone.
func (l *Load) deleteVersion(ctx context.Context, target protectedVersion, kind removal) error {
	if kind == singleDeletion {
		_, err := l.client.DeleteObject(ctx, &cellindexv1.DeleteObjectRequest{
			Account: Account, Bucket: Bucket, Key: target.key, VersionId: target.id, BypassGovernance: true,
		})
		return err
	}
	if kind == expiry {
		return l.expireVersion(ctx, target)
	}
	return l.deleteInBatch(ctx, &cellindexv1.ObjectIdentifier{Key: target.key, VersionId: target.id})
}

func (l *Load) deleteInBatch(ctx context.Context, object *cellindexv1.ObjectIdentifier) error {
	response, err := l.client.DeleteObjects(ctx, &cellindexv1.DeleteObjectsRequest{
		Account: Account, Bucket: Bucket, BypassGovernance: true, Objects: []*cellindexv1.ObjectIdentifier{object},
	})
	if err == nil && response.Results[0].Error != nil {
		return response.Results[0].Error
	}
	return err
}

// expireVersion repeats its calls if a restore has removed the delete marker, which makes target current again.
func (l *Load) expireVersion(ctx context.Context, target protectedVersion) error {
	for {
		marker, err := l.client.DeleteObject(ctx,
			&cellindexv1.DeleteObjectRequest{Account: Account, Bucket: Bucket, Key: target.key})
		if err != nil {
			return err
		}
		err = l.deleteInBatch(ctx, &cellindexv1.ObjectIdentifier{
			Key: target.key, VersionId: target.id,
			IfNoncurrent: true, IfMatchWriteId: &target.writeID, IfMatchTags: &cellindexv1.TagList{},
		})
		if !l.expectsRestores.Load() || !errors.Is(err, cellindexv1.Error_PRECONDITION_FAILED) {
			return err
		}
		added := protectedVersion{key: target.key, id: marker.VersionId}
		_, markerErr := l.getVersion(context.WithoutCancel(ctx), added)
		if !errors.Is(markerErr, cellindexv1.Error_NO_SUCH_VERSION) {
			return err
		}
	}
}

func (l *Load) checkRemovalFails(ctx context.Context, target protectedVersion) {
	err := l.deleteVersion(ctx, target, l.chooseRemoval())
	switch {
	case errors.Is(err, cellindexv1.Error_PRECONDITION_FAILED):
		l.addViolation(target, "failed the conditions of its expiry, which hold: %v", err)
	case err != nil:
	case target.end.IsZero():
		l.addViolation(target, "was deleted under a legal hold")
	case time.Now().Before(target.end):
		l.addViolation(target, "was deleted %v before the end of its retention", time.Until(target.end))
	}
}

// Finish stops the load. Each version under a legal hold must then exist, and each retention must end.
func (l *Load) Finish(ctx context.Context) (_ []check.Violation, lockCount int, _ error) {
	l.Stop()
	for _, target := range l.protected {
		err := l.auditVersion(ctx, target)
		for err != nil && concurrent.Sleep(ctx, roundInterval) {
			err = l.auditVersion(ctx, target)
		}
		if err != nil {
			return l.violations, len(l.protected), fmt.Errorf("audit the bucket with Object Lock: %w", err)
		}
	}
	return l.violations, len(l.protected), nil
}

// auditVersion returns an error if the index has not answered.
func (l *Load) auditVersion(ctx context.Context, target protectedVersion) error {
	if !target.end.IsZero() {
		concurrent.Sleep(ctx, time.Until(target.end.Add(retentionEndDelay)))
		err := l.deleteVersion(ctx, target, l.chooseRemoval())
		if errors.Is(err, cellindexv1.Error_OBJECT_LOCKED) {
			l.addViolation(target, "is locked %v after the end of its retention", time.Since(target.end))
			return nil
		}
		return err
	}
	object, err := l.getVersion(ctx, target)
	if err != nil && cellindexv1.AsError(err).Outcome != cellindexv1.Error_REJECTED {
		return err
	}
	if !object.GetLegalHold() || !bytes.Equal(object.GetLocation(), target.location) {
		l.addViolation(target, "is {%v} with error %v, expected a legal hold and location %q",
			object, err, target.location)
	}
	return nil
}

// ChooseKey returns one of the keys that the load writes.
func ChooseKey(random *rand.Rand) string { return fmt.Sprint("key-", random.IntN(keyCount)) }
