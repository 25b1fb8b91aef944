package faults

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/vokara/cellindex/internal/base/concurrent"
)

// startMoves moves one bucket after another. A fault may make a move fail, but
// not hang, and the returned function requires one more move to succeed.
func (i *Injector) startMoves(ctx context.Context) (stop func() (moveCount int, err error)) {
	random := rand.New(rand.NewPCG(i.Random.Uint64(), 0))
	var group errgroup.Group
	var stopping atomic.Bool
	moveCount := 0
	group.Go(func() error {
		for concurrent.Sleep(ctx, minFaultDuration) {
			isLast, bucket := stopping.Load(), chooseRandomElement(random, i.Buckets)
			err := i.moveBucket(ctx, bucket)
			if err == nil {
				moveCount++
			}
			if isLast || errors.Is(err, context.DeadlineExceeded) {
				return err
			}
		}
		return ctx.Err()
	})
	return func() (int, error) {
		stopping.Store(true)
		err := group.Wait()
		return moveCount, err
	}
}

func (i *Injector) moveBucket(ctx context.Context, bucket string) error {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	_, err := i.Region.RunCommand(ctx, "bucket", "move", bucket)
	i.Logger.Debug("move ended", "bucket", bucket, "error", err)
	return err
}
