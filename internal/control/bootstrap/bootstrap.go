// Package bootstrap creates a region.
//
// It creates every replica of the data cells first, and only then the control cell,
// which distributes the routing map. Without that map no client can write. A node
// that holds one therefore proves that the data cells exist and may hold data, and a
// repeated call then creates no replica: that would return a voter's ID to a node
// that has since lost its disk.
package bootstrap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/storage/blob"
)

const (
	// nodeStartTimeout lets the command run while the nodes are still starting.
	nodeStartTimeout   = 15 * time.Second
	maxConcurrentNodes = 128
)

// Service implements cellindexv1.BootstrapServiceServer.
type Service struct {
	cellindexv1.UnimplementedBootstrapServiceServer

	Pool *transport.Pool
}

// initialNode is one of the nodes with which a region starts.
type initialNode struct {
	report     *peerpb.NodeReport
	connection *grpc.ClientConn
}

// InitializeRegion implements cellindexv1.BootstrapServiceServer.
func (s *Service) InitializeRegion(
	ctx context.Context, request *cellindexv1.InitializeRegionRequest,
) (*cellindexv1.InitializeRegionResponse, error) {
	if err := ValidateRequest(request); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	nodes, err := s.contactNodes(ctx, request.Addresses)
	if err != nil {
		return nil, err
	}
	routingMap, err := fetchExistingMap(ctx, nodes)
	isNew := routingMap == nil
	plan := &regionPlan{routingMap: routingMap}
	if err == nil && isNew {
		plan, err = s.createCells(ctx, request, nodes)
	} else if err == nil {
		plan.restore = findUnacknowledgedRestore(request, routingMap, nodes)
		err = checkNoNewNodes(routingMap, nodes)
	}
	if err == nil {
		routingMap = plan.routingMap
		err = distributeMap(ctx, routingMap, nodes)
	}
	if err != nil {
		return nil, err
	}
	return &cellindexv1.InitializeRegionResponse{
		RegionId:           routingMap.RegionID(),
		Created:            isNew,
		NodeCount:          uint32(len(routingMap.Nodes())),
		CellCount:          uint32(len(routingMap.DataCells())),
		UnacceptedLosses:   plan.restore.GetUnacceptedLosses(),
		UnfinishedRestores: plan.restore.GetUnfinishedRestores(),
		RestoredUntil:      plan.restore.GetRetention().GetSourceCopyTime(),
		RepeatsRestore:     !isNew && plan.restore != nil,
	}, nil
}

// checkNoNewNodes refuses to give the map of an existing region to a node that would then join it.
func checkNoNewNodes(existing *routing.Map, nodes []initialNode) error {
	for _, node := range nodes {
		listed, _ := existing.Node(node.report.Name)
		if listed.Address != node.report.Address && node.report.RegionId != existing.RegionID() {
			return status.Errorf(codes.FailedPrecondition, "the endpoints include region %s, and %s at %s is not one "+
				"of its nodes: list only empty nodes to create a region, or start the node with --join to add it",
				existing.RegionID(), node.report.Name, node.report.Address)
		}
	}
	return nil
}

// contactNodes returns the nodes at addresses, sorted by name.
func (s *Service) contactNodes(ctx context.Context, addresses []string) ([]initialNode, error) {
	nodes := make([]initialNode, len(addresses))
	connectNode := func(ctx context.Context, i int, address string) (err error) {
		ctx, cancel := context.WithTimeout(ctx, nodeStartTimeout)
		defer cancel()
		node := &nodes[i]
		if node.connection, err = s.Pool.Get(address); err != nil {
			return err
		}
		service := peerpb.NewNodeServiceClient(node.connection)
		request := &peerpb.GetNodeReportRequest{IncludeInitialPlacement: true}
		node.report, err = service.GetNodeReport(ctx, request, grpc.WaitForReady(true))
		if err != nil {
			return fmt.Errorf("no node answers at %s: %s", address, status.Convert(err).Message())
		}
		return nil
	}
	err := concurrent.ForEach(ctx, maxConcurrentNodes, addresses, connectNode)
	slices.SortFunc(nodes, func(a, b initialNode) int { return cmp.Compare(a.report.GetName(), b.report.GetName()) })
	return nodes, err
}

// fetchExistingMap returns nil if no node holds a map.
func fetchExistingMap(ctx context.Context, nodes []initialNode) (*routing.Map, error) {
	index := slices.IndexFunc(nodes, func(node initialNode) bool { return node.report.RoutingMapVersion != nil })
	if index < 0 {
		return nil, nil
	}
	maps := mapstore.Open(mapstore.Config{})
	err := maps.Refresh(ctx, cellindexv1.NewRoutingServiceClient(nodes[index].connection))
	return maps.Current(), err
}

func listReports(nodes []initialNode) []*peerpb.NodeReport {
	reports := make([]*peerpb.NodeReport, len(nodes))
	for i, node := range nodes {
		reports[i] = node.report
	}
	return reports
}

func (s *Service) createCells(
	ctx context.Context, request *cellindexv1.InitializeRegionRequest, nodes []initialNode,
) (*regionPlan, error) {
	var plan *regionPlan
	var err error
	if request.BackupUrl == "" {
		plan, err = planRegion(request, listReports(nodes))
	} else {
		plan, err = planRestoredRegion(ctx, request, nodes)
	}
	if errors.Is(err, blob.ErrInterrupted) {
		return nil, status.Error(codes.Unknown, err.Error())
	} else if err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	// Of two concurrent calls, only the one that binds the first data node continues.
	for _, node := range nodes {
		if orders := plan.listOrders(node, isDataCell); len(orders) > 0 {
			orders[0] = orders[0].CloneVT()
			orders[0].InitialPlacement = encodePlacement(plan.routingMap)
			orders[0].InitialPlacement.Restore = plan.restore
			if err := node.createReplicas(ctx, orders); err != nil {
				return nil, err
			}
			break
		}
	}
	if err := plan.createReplicas(ctx, nodes, isDataCell); err != nil {
		return nil, err
	}
	return plan, plan.createReplicas(ctx, nodes, isControlCell)
}

func (p *regionPlan) createReplicas(
	ctx context.Context, nodes []initialNode, includesCell func(routing.CellID) bool,
) error {
	createOnNode := func(ctx context.Context, _ int, node initialNode) error {
		return node.createReplicas(ctx, p.listOrders(node, includesCell))
	}
	return concurrent.ForEach(ctx, maxConcurrentNodes, nodes, createOnNode)
}

func isDataCell(cell routing.CellID) bool    { return cell != routing.ControlCell }
func isControlCell(cell routing.CellID) bool { return cell == routing.ControlCell }

func (p *regionPlan) listOrders(
	node initialNode, includesCell func(routing.CellID) bool,
) []*peerpb.BootstrapReplicaRequest {
	orders := slices.Clone(p.replicasByNode[node.report.Name])
	return slices.DeleteFunc(orders, func(order *peerpb.BootstrapReplicaRequest) bool {
		return !includesCell(routing.CellID(order.Cell.CellId))
	})
}

func (n initialNode) createReplicas(ctx context.Context, orders []*peerpb.BootstrapReplicaRequest) error {
	for _, shared := range orders {
		order := shared.CloneVT()
		order.BootId = n.report.Process.GetBootId()
		if _, err := peerpb.NewNodeServiceClient(n.connection).BootstrapReplica(ctx, order); err != nil {
			return fmt.Errorf("create %s on %s: %w", routing.CellID(order.Cell.CellId), n.report.Name, err)
		}
	}
	return nil
}

func distributeMap(ctx context.Context, routingMap *routing.Map, nodes []initialNode) error {
	update := &cellindexv1.RoutingMapUpdate{Full: routingMap.Proto()}
	pushMap := func(ctx context.Context, _ int, node initialNode) error {
		if _, err := peerpb.NewNodeServiceClient(node.connection).PushRoutingMap(ctx, update); err != nil {
			return fmt.Errorf("send the routing map to %s: %w", node.report.Name, err)
		}
		return nil
	}
	return concurrent.ForEach(ctx, maxConcurrentNodes, nodes, pushMap)
}
