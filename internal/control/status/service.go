// Package status computes the health of a region from the reports of its nodes.
// It needs only a routing map, so it works while the control cell is down.
package status

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/fence"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/peer"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// reportTimeout is all that a silent node delays a status. A node behind a slow link also gets its round trip.
const reportTimeout = 2 * time.Second

// Service implements cellindexv1.StatusServiceServer.
type Service struct {
	cellindexv1.UnimplementedStatusServiceServer

	NodeName  string
	Maps      *mapstore.Store
	Pool      *transport.Pool
	SlowLinks *peer.SlowLinkMeter
}

// GetStatus calls every node of the region.
func (s *Service) GetStatus(ctx context.Context, _ *cellindexv1.GetStatusRequest) (*cellindexv1.RegionStatus, error) {
	snapshot, err := s.observeNodes(ctx, reportTimeout+peer.MaxSlowRoundTrip)
	return snapshot.Status, err
}

// observeNodes returns a snapshot without operations. It waits at most maxTimeout for a node.
func (s *Service) observeNodes(ctx context.Context, maxTimeout time.Duration) (Snapshot, error) {
	routingMap := s.Maps.Current()
	if routingMap == nil {
		return Snapshot{}, grpcstatus.Errorf(codes.FailedPrecondition,
			"node %s is not part of a region: run cellindex init, or start it with --join", s.NodeName)
	}
	request, getRoundTrip := &peerpb.GetNodeReportRequest{IncludeCalls: true}, s.SlowLinks.EstimateRoundTrips()
	reports := peer.CallAll(ctx, s.Pool, routingMap.Nodes(), maxTimeout,
		func(ctx context.Context, node routing.Node, connection *grpc.ClientConn) (*peerpb.NodeReport, error) {
			startTime := time.Now()
			ctx, cancel := context.WithTimeout(ctx, reportTimeout+getRoundTrip(node))
			defer cancel()
			if getRoundTrip(node) > 0 {
				var err error
				if connection, err = s.SlowLinks.GetConnection(node.Address); err != nil {
					return nil, err
				}
			}
			report, err := requestReport(ctx, connection, node, routingMap.RegionID(), request)
			// A call fails at once after the timeout of a connection attempt.
			if err != nil || time.Since(startTime) >= peer.SlowRoundTrip {
				s.SlowLinks.ReportSlowCall(node)
			}
			return report, err
		})
	region := Evaluate(routingMap, reports)
	region.Observer = s.NodeName
	return Snapshot{Time: time.Now(), Map: routingMap, Reports: reports, Status: region}, ctx.Err()
}

// Reports holds the report of each reachable node by name.
type Reports map[string]*peerpb.NodeReport

// CollectReports asks every node in routingMap for its report. A process that
// answers under another name or for another region does not count.
func CollectReports(ctx context.Context, pool *transport.Pool, routingMap *routing.Map) Reports {
	return peer.CallAll(ctx, pool, routingMap.Nodes(), reportTimeout,
		func(ctx context.Context, node routing.Node, connection *grpc.ClientConn) (*peerpb.NodeReport, error) {
			return requestReport(ctx, connection, node, routingMap.RegionID(), &peerpb.GetNodeReportRequest{})
		})
}

func requestReport(
	ctx context.Context, connection *grpc.ClientConn, node routing.Node, regionID string,
	request *peerpb.GetNodeReportRequest,
) (*peerpb.NodeReport, error) {
	report, err := peerpb.NewNodeServiceClient(connection).GetNodeReport(ctx, request)
	if err == nil && (report.Name != node.Name || (report.RegionId != "" && report.RegionId != regionID)) {
		err = fmt.Errorf("%s is node %q of region %q, expected node %q",
			node.Address, report.Name, report.RegionId, node.Name)
	}
	return report, err
}

// CollectWithNewestMap returns a routing map that is no older than that of any reporting node at the start
// of the call, with the reports of its nodes after ApplyFences. It adopts that map in maps. It collects the reports
// again only after a node has reported for the first time, because the map can change during every collection.
func CollectWithNewestMap(
	ctx context.Context,
	pool *transport.Pool,
	maps *mapstore.Store,
	fences *fence.Store,
) (*routing.Map, Reports, error) {
	if maps.Current() == nil {
		return nil, nil, grpcstatus.Error(codes.FailedPrecondition, "node is not part of a region")
	}
	for hasReported := map[string]bool{}; ; {
		routingMap, previousCount := maps.Current(), len(hasReported)
		reports := CollectReports(ctx, pool, routingMap)
		for name, report := range reports {
			hasReported[name] = true
			if routing.ParseVersion(report.RoutingMapVersion).Compare(maps.Current().Version()) <= 0 {
				continue
			}
			if err := maps.RefreshFrom(ctx, pool, report.Address); err != nil {
				return nil, nil, err
			}
		}
		if routingMap == maps.Current() || len(hasReported) == previousCount {
			reports.ApplyFences(ctx, pool, routingMap, fences)
			return routingMap, reports, ctx.Err()
		}
	}
}
