package simulation

import (
	"context"
	"slices"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/control/bootstrap"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// initializeAtProtocolV4 shows the bootstrap service nodes of version 4. A leader raises the version only
// if every member answers, so a network partition between the data nodes keeps it.
func (r *Region) initializeAtProtocolV4(request *cellindexv1.InitializeRegionRequest) {
	lowerVersion := func(
		ctx context.Context, method string, request, reply any,
		connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		err := invoke(ctx, method, request, reply, connection, options...)
		if report, isReport := reply.(*peerpb.NodeReport); isReport {
			report.ProtocolVersion = peerpb.ProtocolV4
		}
		return err
	}
	pool := transport.NewPool(transport.Dialer{
		Network:     r.newEndpoint("bootstrap"),
		GRPCOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(lowerVersion)},
	})
	defer pool.Close()
	machines := r.DataMachines()
	r.FinishUpgrade = r.Partition(ListHosts(machines[:2]...), ListHosts(machines[2:]...))
	_, err := (&bootstrap.Service{Pool: pool}).InitializeRegion(r.t.Context(), request)
	require.NoError(r.t, err)
	r.WaitUntil("every cell serves", func(status *cellindexv1.RegionStatus) bool {
		return status.Control.Serving &&
			!slices.ContainsFunc(status.Cells, func(cell *cellindexv1.CellStatus) bool { return !cell.Serving })
	})
}
