package peer

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	clockTimeout = 5 * time.Second
	// maxClockOffset is the offset up to which a clock counts as correct.
	maxClockOffset = 100 * time.Millisecond
)

// CorrectClock returns wallClock, or the median of the nodes' wall clocks if that differs from it. A time that is
// stored for good, such as the start of a restore window, must not depend on one clock.
func CorrectClock(
	ctx context.Context, pool *transport.Pool, regionID string, nodes []routing.Node, wallClock func() time.Time,
) func() time.Time {
	offsets := slices.Sorted(maps.Values(CallAll(ctx, pool, nodes, clockTimeout,
		func(ctx context.Context, node routing.Node, connection *grpc.ClientConn) (time.Duration, error) {
			target, sendTime := &peerpb.HostTarget{RegionId: regionID, Node: node.Name}, wallClock()
			response, err := peerpb.NewHostServiceClient(connection).ReadWallClock(ctx, target)
			// A reading from the time of the call shows no offset, however long that has taken.
			reading := time.UnixMilli(response.GetUnixTimeMs())
			return min(reading.Sub(sendTime), max(reading.Sub(wallClock()), 0)), err
		})))
	offset := selectMedianOffset(offsets)
	if offset.Abs() <= maxClockOffset {
		return wallClock
	}
	return func() time.Time { return wallClock().Add(offset) }
}

// selectMedianOffset returns 0 unless more than half of the sorted offsets lie on one side of it.
func selectMedianOffset(sorted []time.Duration) time.Duration {
	if len(sorted) == 0 {
		return 0
	}
	return min(max(0, sorted[(len(sorted)-1)/2]), sorted[len(sorted)/2])
}
