package client

import (
	"context"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// Deadline holds the values for the CommitDeadline and HistoryId fields of a mutation.
type Deadline struct {
	// Time is a span time in nanoseconds.
	Time int64
	// HistoryID names the history to which Time belongs. A recovery or restore of the cell starts a new one.
	HistoryID uint64
}

// NewDeadline returns the deadline of a mutation that must commit within timeout or never. It calls
// the bucket's cell, and the bucket need not exist. Only a caller that records the deadline, or that
// repeats calls itself, needs it. For a mutation of an object, use NewKeyDeadline.
func (c *Client) NewDeadline(ctx context.Context, account, bucket string, timeout time.Duration) (Deadline, error) {
	return c.NewKeyDeadline(ctx, account, bucket, "", timeout)
}

// NewKeyDeadline is NewDeadline for a mutation of the object key. Each partition of a split
// bucket has its own span time and history.
func (c *Client) NewKeyDeadline(
	ctx context.Context, account, bucket, key string, timeout time.Duration,
) (Deadline, error) {
	for attemptCount := 1; ; attemptCount++ {
		_, err := c.GetBucket(ctx, &cellindexv1.GetBucketRequest{Account: account, Bucket: bucket, Key: key})
		if err != nil && cellindexv1.AsError(err).Reason != cellindexv1.Error_NO_SUCH_BUCKET {
			return Deadline{}, err
		}
		cell, owner := c.routes.lookupOwner(c.locatePosition(account, bucket, key))
		if owner == nil {
			return Deadline{}, cellindexv1.Errorf(cellindexv1.Error_INTERNAL,
				"%v reported no span time for bucket %q", cell, bucket)
		}
		clock := owner.clock.Load()
		if !owner.mayBeSplit.Load() || attemptCount == immediateAttempts {
			return Deadline{Time: clock.convertTime(c.now() + timeout), HistoryID: clock.historyID}, nil
		}
	}
}

// CommitDeadline returns the Time of NewDeadline.
//
// Deprecated: Use NewDeadline. Without its HistoryID, no mutation commits in a cell that has ever
// been recovered or restored.
func (c *Client) CommitDeadline(ctx context.Context, account, bucket string, timeout time.Duration) (int64, error) {
	deadline, err := c.NewDeadline(ctx, account, bucket, timeout)
	return deadline.Time, err
}
