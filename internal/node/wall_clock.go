package node

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/node/datadir"
)

// wallClockServer gives the node's time to the leaders that decide whether a retention has ended.
type wallClockServer struct {
	directory *datadir.Directory
	wallClock func() time.Time
}

// ReadWallClock implements peerpb.HostServiceServer. It checks target, so that no clock counts for two voters.
func (s wallClockServer) ReadWallClock(
	_ context.Context, target *peerpb.HostTarget,
) (*peerpb.ReadWallClockResponse, error) {
	if _, err := s.directory.CheckTarget(target); err != nil {
		return nil, err
	}
	return &peerpb.ReadWallClockResponse{UnixTimeMs: s.wallClock().UnixMilli()}, nil
}

// newWallClockReader returns the cell.Config.ReadWallClock of a cell.
func (n *Node) newWallClockReader(id routing.CellID) func(context.Context, *peerpb.Member) (time.Time, error) {
	return func(ctx context.Context, member *peerpb.Member) (time.Time, error) {
		if member.Node == n.self.Name {
			return n.config.WallClock(), nil
		}
		connection, err := n.pool.Get(member.Address)
		if err != nil {
			return time.Time{}, err
		}
		target := n.directory.NewTarget(member.Node, id)
		response, err := peerpb.NewHostServiceClient(connection).ReadWallClock(ctx, target, grpc.WaitForReady(true))
		return time.UnixMilli(response.GetUnixTimeMs()), err
	}
}
