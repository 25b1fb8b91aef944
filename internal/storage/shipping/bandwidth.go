package shipping

import (
	"cmp"
	"context"

	"golang.org/x/time/rate"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

// burstSize lets a copy make up for the time in which it waited for a processor.
const burstSize = 4 * chunkSize

// bandwidth limits all copies of a node in one direction: to the operator's rate, and to the node's budget.
type bandwidth struct {
	limiter *rate.Limiter
	budget  *scheduling.Budget
}

func newBandwidth(config Config) *bandwidth {
	limit := cmp.Or(config.BytesPerSecond, DefaultBytesPerSecond)
	return &bandwidth{rate.NewLimiter(rate.Limit(limit), min(burstSize, max(chunkSize, int(limit)))), config.Budget}
}

// WaitToSend waits until the node's moves may send size further bytes.
func (s *Service) WaitToSend(ctx context.Context, class scheduling.WorkClass, size int) error {
	return s.outgoingBandwidth.waitForBytes(ctx, class, size)
}

func (b *bandwidth) waitForBytes(ctx context.Context, class scheduling.WorkClass, size int) (err error) {
	for ; size > 0 && err == nil; size -= chunkSize {
		if err = b.limiter.WaitN(ctx, min(size, chunkSize)); err == nil {
			err = b.budget.WaitForWork(ctx, class, scheduling.EstimateCopyTime(min(size, chunkSize)))
		}
	}
	return err
}
