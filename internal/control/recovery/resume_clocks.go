package recovery

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// synchronizeResumeClocks raises the resume clocks of the reachable nodes to the latest among them.
// The first round finds that time, and the second distributes it.
func (r Region) synchronizeResumeClocks(ctx context.Context, s cellInventory) error {
	var latest int64
	for range 2 {
		times := peer.CallAll(ctx, r.Pool, s.listReachableNodes(), inspectionTimeout,
			func(ctx context.Context, _ routing.Node, connection *grpc.ClientConn) (int64, error) {
				request := &peerpb.RaiseResumeClockRequest{RegionId: r.Map.RegionID(), Time: latest}
				response, err := peerpb.NewHostServiceClient(connection).RaiseResumeClock(ctx, request)
				if grpcstatus.Code(err) == codes.Unimplemented {
					return 0, nil // A node of protocol version 3 has no resume clock.
				}
				return response.GetTime(), err
			})
		if 2*len(times) <= r.Map.NodeCount() {
			return grpcstatus.Errorf(codes.Aborted,
				"%d of %d nodes have reported their resume clock, expected more than half: repeat the command",
				len(times), r.Map.NodeCount())
		}
		for _, reported := range times {
			latest = max(latest, reported)
		}
	}
	return nil
}
