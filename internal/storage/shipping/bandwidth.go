package shipping

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// See journal/copy-pacing.md.
const (
	// minBytesPerCore is the rate of a busy machine.
	minBytesPerCore = 32 << 20
	// Each core that is idle below busyUtilization adds bytesPerIdleCore.
	bytesPerIdleCore = 256 << 20
	busyUtilization  = 0.7
	// The rate falls in proportion to a queue delay above toleratedQueueDelay, by up to maxBackoffFactor.
	// Utilization cannot show this overload, and much of a copy's cost is outside the process.
	toleratedQueueDelay = 50 * time.Millisecond
	maxBackoffFactor    = 16
	// burstSize lets a copy make up for the time in which it waited for a processor.
	burstSize = 4 * chunkSize
)

// bandwidth limits all copies of a node in one direction.
type bandwidth struct {
	limiter           *rate.Limiter
	maxBytesPerSecond float64
	getMachine        func() *peerpb.MachineReport
	getQueueDelay     func() time.Duration
}

func newBandwidth(config Config) *bandwidth {
	limit := cmp.Or(config.BytesPerSecond, DefaultBytesPerSecond)
	limiter := rate.NewLimiter(rate.Limit(limit), min(burstSize, max(chunkSize, int(limit))))
	return &bandwidth{limiter, float64(limit), config.GetMachine, config.GetQueueDelay}
}

// WaitToSend waits until the node's copies may send size further bytes.
func (s *Service) WaitToSend(ctx context.Context, size int) error {
	return s.outgoingBandwidth.waitForBytes(ctx, size)
}

func (b *bandwidth) waitForBytes(ctx context.Context, size int) (err error) {
	for ; size > 0 && err == nil; size -= chunkSize {
		b.limiter.SetLimit(rate.Limit(b.getBytesPerSecond()))
		err = b.limiter.WaitN(ctx, min(size, chunkSize))
	}
	return err
}

func (b *bandwidth) getBytesPerSecond() float64 {
	machine := b.getMachine()
	if machine.GetCoreCount() == 0 {
		return b.maxBytesPerSecond
	}
	idleShare := max(0, busyUtilization-machine.Utilization)
	backoffFactor := min(max(1, float64(b.getQueueDelay())/float64(toleratedQueueDelay)), maxBackoffFactor)
	return min(b.maxBytesPerSecond, machine.CoreCount*(minBytesPerCore+idleShare*bytesPerIdleCore)/backoffFactor)
}
