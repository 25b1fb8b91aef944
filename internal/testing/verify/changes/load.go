// Package changes is a load which checks that a replay of a bucket's change feed gives exactly its export.
package changes

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/verify/check"
	"github.com/vokara/cellindex/internal/testing/verify/replay"
)

const (
	// Account and Bucket name the bucket of a Load.
	Account, Bucket = "verify-changes", "changes"

	writerCount   = 2
	keyCount      = 6
	writeInterval = 100 * time.Millisecond
	// A polling consumer lags by up to maxPollInterval, and so reads across several splits and merges.
	maxPollInterval = 4 * time.Second
)

// Config configures a Load.
type Config struct {
	Client *client.Client
	Seed   uint64
	// HasRecoveries lets a consumer get CHANGES_LOST, after which it starts again from an export.
	HasRecoveries bool
}

// Load writes to a bucket with a change feed. One consumer follows the bucket, and one polls the whole region.
// A third starts from an export during the writes.
type Load struct {
	Config
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	// Each consumer belongs to its goroutine until Stop.
	consumers [3]*consumer

	mutex sync.Mutex
	// acknowledgedLocations has that of each acknowledged PutObject.
	acknowledgedLocations []string
	violations            []check.Violation
}

type consumer struct {
	request *cellindexv1.ReadChangesRequest
	// replica is nil after CHANGES_LOST, until the next export.
	replica *replay.Replica
	// putCounts counts the PutObject changes by location, and is nil once changes have been lost.
	putCounts   map[string]int
	changeCount int
}

// Start creates the bucket, and runs until Stop or Finish.
func Start(ctx context.Context, config Config) (*Load, error) {
	_, err := config.Client.CreateBucket(ctx, &cellindexv1.CreateBucketRequest{Account: Account, Bucket: Bucket})
	if err == nil {
		_, err = config.Client.PutBucketChangeFeed(ctx,
			&cellindexv1.PutBucketChangeFeedRequest{Account: Account, Bucket: Bucket, Enabled: true})
	}
	if err != nil {
		return nil, fmt.Errorf("create the bucket with a change feed: %w", err)
	}
	l := &Load{Config: config}
	for i, request := range []*cellindexv1.ReadChangesRequest{
		{Account: Account, Bucket: Bucket}, {Span: routing.FullSpan.Proto(), MaxChanges: 7},
	} {
		l.consumers[i] = &consumer{request: request, replica: &replay.Replica{}, putCounts: map[string]int{}}
		// Without a position in the bucket, a consumer could not tell that a recovery has lost changes.
		if _, err := l.catchUp(ctx, l.consumers[i]); err != nil {
			return nil, fmt.Errorf("read the new change feed: %w", err)
		}
	}
	l.consumers[2] = &consumer{request: &cellindexv1.ReadChangesRequest{Account: Account, Bucket: Bucket}}
	ctx, l.cancel = context.WithCancel(ctx)
	for i := range uint64(writerCount) {
		w := &writer{Load: l, name: fmt.Sprint("writer-", i), random: rand.New(rand.NewPCG(config.Seed, i))}
		l.tasks.Go(func() {
			for concurrent.Sleep(ctx, writeInterval) {
				w.mutateBucket(ctx)
			}
		})
	}
	l.tasks.Go(func() { l.followBucket(ctx, l.consumers[0]) })
	for i, c := range l.consumers[1:] {
		random := rand.New(rand.NewPCG(config.Seed, uint64(writerCount+i)))
		l.tasks.Go(func() {
			for concurrent.Sleep(ctx, time.Duration(random.Int64N(int64(maxPollInterval)))) {
				_, _ = l.catchUp(ctx, c) // It keeps what it has read.
			}
		})
	}
	return l, nil
}

// Stop may be called repeatedly.
func (l *Load) Stop() {
	l.cancel()
	l.tasks.Wait()
}

func (l *Load) addViolation(c *consumer, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	name := "a consumer of the bucket: "
	if c.request.Span != nil {
		name = "the consumer of the region: "
	}
	l.violations = append(l.violations,
		check.Violation{Guarantee: check.ChangeFeed, Subject: Account + "/" + Bucket, Message: name + err.Error()})
}

func (l *Load) followBucket(ctx context.Context, c *consumer) {
	for ; ctx.Err() == nil; concurrent.Sleep(ctx, writeInterval) {
		if c.replica != nil || l.resynchronize(ctx, c) == nil {
			l.checkFailure(c, l.Client.FollowChanges(ctx, c.request.CloneVT(),
				func(page *cellindexv1.ReadChangesResponse) error {
					l.applyPage(c, page)
					return nil
				}))
		}
	}
}

// catchUp returns the number of changes that it has read.
func (l *Load) catchUp(ctx context.Context, c *consumer) (changeCount int, _ error) {
	if c.replica == nil {
		if err := l.resynchronize(ctx, c); err != nil {
			return 0, err
		}
	}
	for previousCount := c.changeCount; ; {
		page, err := l.Client.ReadChanges(ctx, c.request)
		if err != nil {
			l.checkFailure(c, err)
			return 0, err
		}
		if l.applyPage(c, page); len(page.Changes) == 0 {
			return c.changeCount - previousCount, nil
		}
	}
}

func (l *Load) applyPage(c *consumer, page *cellindexv1.ReadChangesResponse) {
	c.request.Cursor = page.NextCursor
	for _, change := range page.Changes {
		if c.request.Span != nil && (change.Account != Account || change.Bucket != Bucket) {
			continue
		}
		if err := c.replica.Apply(change); err != nil {
			l.addViolation(c, err)
		}
		if c.changeCount++; change.Cause == cellindexv1.Change_PUT_OBJECT && c.putCounts != nil {
			c.putCounts[string(change.Version.GetLocation())]++
		}
	}
}

// checkFailure makes c resynchronize after any rejection.
func (l *Load) checkFailure(c *consumer, err error) {
	if cellindexv1.AsError(err).GetOutcome() != cellindexv1.Error_REJECTED {
		return
	}
	if !l.HasRecoveries || !errors.Is(err, cellindexv1.Error_CHANGES_LOST) {
		l.addViolation(c, err)
	}
	c.replica, c.putCounts = nil, nil
}

// resynchronize starts from an export. The consumer of the region needs a cursor of all buckets, and takes it first.
func (l *Load) resynchronize(ctx context.Context, c *consumer) error {
	var regionCursor []byte
	if c.request.Span != nil {
		page, err := l.Client.ReadChanges(ctx, &cellindexv1.ReadChangesRequest{Span: c.request.Span, StartAtEnd: true})
		if err != nil {
			return err
		}
		regionCursor = page.NextCursor
	}
	exported, cursor, err := l.exportVersions(ctx)
	if regionCursor != nil {
		cursor = regionCursor
	}
	if err == nil && len(cursor) == 0 {
		l.addViolation(c, errors.New("the export has no change_cursor"))
	}
	if err == nil {
		c.request.Cursor, c.replica = cursor, replay.NewReplica(exported, false)
	}
	return err
}

func (l *Load) exportVersions(ctx context.Context) (versions []*cellindexv1.ObjectVersion, cursor []byte, _ error) {
	request := &cellindexv1.ExportBucketRequest{Account: Account, Bucket: Bucket}
	err := l.Client.ExportBucket(ctx, request, func(page *cellindexv1.ExportBucketResponse) error {
		versions, cursor = append(versions, page.Versions...), page.ChangeCursor
		return nil
	})
	return versions, cursor, err
}

// Finish stops the load, and compares each replay with the export. changeCount is that of the shorter complete replay.
func (l *Load) Finish(ctx context.Context) (_ []check.Violation, changeCount int, _ error) {
	l.Stop()
	for _, c := range l.consumers {
		err := l.auditReplay(ctx, c)
		for err != nil && concurrent.Sleep(ctx, writeInterval) {
			err = l.auditReplay(ctx, c)
		}
		if err != nil {
			return l.violations, 0, fmt.Errorf("audit the bucket with a change feed: %w", err)
		}
	}
	return l.violations, min(l.consumers[0].changeCount, l.consumers[1].changeCount), nil
}

// auditReplay returns an error if the index has not answered, or a delayed write has changed the bucket.
func (l *Load) auditReplay(ctx context.Context, c *consumer) error {
	if _, err := l.catchUp(ctx, c); err != nil {
		return err
	}
	exported, _, err := l.exportVersions(ctx)
	if err != nil {
		return err
	}
	if count, err := l.catchUp(ctx, c); err != nil || count > 0 {
		return errors.Join(err, errors.New("the bucket has changed during its export"))
	}
	if err := c.replica.Compare(exported); err != nil {
		l.addViolation(c, err)
	}
	for _, location := range l.acknowledgedLocations {
		if count := c.putCounts[location]; c.putCounts != nil && count != 1 {
			l.addViolation(c, fmt.Errorf("the acknowledged PUT of %q has %d changes, expected 1", location, count))
		}
	}
	return nil
}

// ChooseKey returns one of the keys that the load writes.
func ChooseKey(random *rand.Rand) string { return fmt.Sprint("key-", random.IntN(keyCount)) }
