package concurrent

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// ForEach calls task for each item, on at most limit goroutines at a time. The first
// error cancels the context of all tasks, and is returned once they have ended.
func ForEach[Item any](
	ctx context.Context, limit int, items []Item, task func(ctx context.Context, index int, item Item) error,
) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(limit)
	for index, item := range items {
		tasks.Go(func() error { return task(ctx, index, item) })
	}
	return tasks.Wait()
}
