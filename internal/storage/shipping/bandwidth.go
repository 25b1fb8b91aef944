package shipping

import (
	"context"

	"golang.org/x/time/rate"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// See journal/copy-pacing.md.
const (
	// minBytesPerCore is the rate of a busy machine. It takes about a tenth of each core.
	minBytesPerCore = 32 << 20
	// Each core that is idle below busyUtilization adds bytesPerIdleCore.
	bytesPerIdleCore = 256 << 20
	busyUtilization  = 0.7
	// burstSize lets a copy make up for the time in which it waited for a processor.
	burstSize = 4 * chunkSize
)

// bandwidth limits all copies of a node in one direction.
type bandwidth struct {
	limiter           *rate.Limiter
	maxBytesPerSecond float64
	getMachine        func() *peerpb.MachineReport
}

func newBandwidth(maxBytesPerSecond int64, getMachine func() *peerpb.MachineReport) *bandwidth {
	burst := min(burstSize, max(chunkSize, int(maxBytesPerSecond)))
	return &bandwidth{rate.NewLimiter(rate.Limit(maxBytesPerSecond), burst), float64(maxBytesPerSecond), getMachine}
}

func (b *bandwidth) waitForBytes(ctx context.Context, size int) error {
	b.limiter.SetLimit(rate.Limit(b.getBytesPerSecond()))
	return b.limiter.WaitN(ctx, size)
}

func (b *bandwidth) getBytesPerSecond() float64 {
	machine := b.getMachine()
	if machine.GetCoreCount() == 0 {
		return b.maxBytesPerSecond
	}
	idleShare := max(0, busyUtilization-machine.Utilization)
	return min(b.maxBytesPerSecond, machine.CoreCount*(minBytesPerCore+idleShare*bytesPerIdleCore))
}
