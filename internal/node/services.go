package node

import (
	"context"

	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/bulk"
	"github.com/vokara/cellindex/internal/cell/move"
	"github.com/vokara/cellindex/internal/control"
	"github.com/vokara/cellindex/internal/control/bootstrap"
	"github.com/vokara/cellindex/internal/node/callserver"
	"github.com/vokara/cellindex/internal/node/replicahost"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/indexservice"
	"github.com/vokara/cellindex/internal/rpc/peer"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// registerServices lists everything that the node serves on its main port.
// Package security decides who may call what.
func (n *Node) registerServices() error {
	n.calls = callserver.New(callserver.Config{
		Loop:        n.loop,
		Budget:      n.budget,
		Maps:        n.maps,
		FindCell:    n.findCell,
		Dialer:      n.dialer,
		Address:     n.self.Address,
		CoreCount:   scheduling.GetCoreCount(),
		ControlOnly: n.config.ControlOnly,
		NodeDelay:   &n.delay,
		Statistics:  n.callStats,
	})
	n.runOnExit(n.calls.Close)
	// Moves have their own connections, so that their bulk data delays no other call.
	movePool := transport.NewPool(n.dialer)
	n.runOnExit(movePool.Close)
	n.moves = move.NewService(move.Config{
		GetMap:          n.maps.Current,
		Fences:          n.fences,
		CollectEvidence: n.collectDisputeEvidence,
		FindLeader:      n.findOtherLeader,
		Pool:            movePool,
		Caller:          peer.NewCaller(movePool),
		MinTableSize:    cell.MinTableSize,
		WaitForBandwidth: func(ctx context.Context, class scheduling.WorkClass, size int) error {
			return n.shipping.WaitToSend(ctx, class, size)
		},
		Logger: n.config.Logger,
	})

	n.server.HandleCalls(callpb.Protocol, callpb.MaxCallSize, n.calls.Accept)
	n.server.Handle(replicahost.RaftProtocol, n.acceptRaftStream)

	server := n.server.GRPC()
	cellindexv1.RegisterIndexServiceServer(server, indexservice.New(n.unary.LimitExecution(n.calls.Do)))
	bulkService := bulk.NewService(n.maps.Current, n.cells.Load)
	bulkService.ForwardHandover = n.control.Backups.RecordHandover
	cellindexv1.RegisterBulkServiceServer(server, bulkService)
	cellindexv1.RegisterRoutingServiceServer(server, n.maps)
	cellindexv1.RegisterStatusServiceServer(server, n.status)
	cellindexv1.RegisterBootstrapServiceServer(server, &bootstrap.Service{Pool: n.pool})
	cellindexv1.RegisterRecoveryServiceServer(server, &recoveryService{node: n})
	cellindexv1.RegisterAdminServiceServer(server, n.control)
	cellindexv1.RegisterMoveServiceServer(server, control.MoveService{Controller: n.control})
	peerpb.RegisterControlServiceServer(server, n.control)
	peerpb.RegisterNodeServiceServer(server, &nodeService{node: n})
	peerpb.RegisterHostServiceServer(server, n.hostService)
	peerpb.RegisterGossipServiceServer(server, n.gossip)
	peerpb.RegisterShippingServiceServer(server, n.shipping)
	peerpb.RegisterTransferServiceServer(server, n.moves)
	healthServer := health.NewServer()
	healthServer.SetServingStatus(
		cellindexv1.IndexService_ServiceDesc.ServiceName,
		grpc_health_v1.HealthCheckResponse_SERVING,
	)
	grpc_health_v1.RegisterHealthServer(server, healthServer)
	reflection.Register(server)
	return nil
}
