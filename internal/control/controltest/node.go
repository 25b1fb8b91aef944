package controltest

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/fence"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// node implements peerpb.NodeServiceServer, and the probes of peerpb.HostServiceServer.
type node struct {
	peerpb.UnimplementedNodeServiceServer
	peerpb.UnimplementedHostServiceServer

	fleet *Fleet
	self  routing.Node
	cells map[routing.CellID]*simulatedCell
	// server is nil while the node is stopped.
	server     *transport.Server
	startTime  time.Time
	mapVersion routing.Version
	fences     *fence.Store
	machine    Machine
	random     *rand.Rand
}

func (n *node) startLocked() error {
	if n.server != nil {
		return nil
	}
	server, err := n.fleet.config.Listen(n.self.Name)
	if err != nil {
		return err
	}
	n.server, n.self.Address, n.startTime = server, server.Address(), time.Now()
	peerpb.RegisterNodeServiceServer(server.GRPC(), n)
	peerpb.RegisterHostServiceServer(server.GRPC(), n)
	server.Serve()
	return nil
}

func (n *node) GetNodeReport(context.Context, *peerpb.GetNodeReportRequest) (*peerpb.NodeReport, error) {
	n.fleet.mutex.Lock()
	defer n.fleet.mutex.Unlock()
	config := n.fleet.config
	report := &peerpb.NodeReport{
		Name:              n.self.Name,
		Rack:              n.self.Rack,
		Zone:              n.self.Zone,
		Address:           n.self.Address,
		RoutingMapVersion: n.encodeMapVersionLocked(),
		FenceDigest:       n.fences.GetDigest(),
		ProtocolVersion:   peerpb.CurrentProtocol,
		Disk: &peerpb.DiskReport{
			TotalBytes:     config.DiskBytes,
			AvailableBytes: config.DiskBytes - min(config.DiskBytes, uint64(len(n.cells))*config.ReplicaBytes),
		},
		Process: &peerpb.ProcessReport{UptimeSeconds: uint64(time.Since(n.startTime).Seconds())},
	}
	report.Disk.Full, report.Machine = n.machine.IsDiskFull, n.reportMachineLocked()
	report.ExcessDelayNanoseconds = int64(n.machine.ExcessDelay)
	report.ControlOnly, report.RegionId = n.machine.IsControlOnly, n.machine.RegionID
	for _, id := range slices.Sorted(maps.Keys(n.cells)) {
		if replica := n.cells[id].reportReplicaLocked(n.self.Name); replica != nil {
			replica.Status.DeclinesLeadership = n.machine.DeclinesLeadership &&
				replica.ReplicaId < n.cells[id].firstCopyID
			if n.machine.HasDamage {
				replica.Status.Damage = "checksum mismatch"
			}
			report.Replicas = append(report.Replicas, replica)
		}
	}
	n.fleet.statistics.ReportCount++
	n.fleet.statistics.ReportBytes += report.SizeVT()
	return report, nil
}

func (n *node) encodeMapVersionLocked() *cellindexv1.RoutingMapVersion {
	if n.mapVersion == (routing.Version{}) {
		return nil
	}
	return n.mapVersion.Proto()
}

// PushRoutingMap keeps only the version of the map.
func (n *node) PushRoutingMap(
	_ context.Context, update *cellindexv1.RoutingMapUpdate,
) (*peerpb.PushRoutingMapResponse, error) {
	size := update.SizeVT()
	n.fleet.mutex.Lock()
	defer n.fleet.mutex.Unlock()
	n.fleet.statistics.MapBytes += size
	if version := routing.ParseVersion(update.Full.GetVersion()); version.Compare(n.mapVersion) > 0 {
		n.fleet.statistics.FullMapCount++
		n.mapVersion = version
	}
	for _, delta := range update.Deltas {
		switch base := routing.ParseVersion(delta.BaseVersion); base.Compare(n.mapVersion) {
		case 0:
			n.mapVersion = routing.ParseVersion(delta.Version)
		case 1:
			return nil, status.Errorf(codes.FailedPrecondition, "delta applies to version %s, expected %s",
				base, n.mapVersion)
		}
	}
	return &peerpb.PushRoutingMapResponse{Version: n.encodeMapVersionLocked()}, nil
}

func (n *node) ExchangeFences(
	ctx context.Context, request *peerpb.ExchangeFencesRequest,
) (*peerpb.ExchangeFencesResponse, error) {
	n.fleet.mutex.Lock()
	defer n.fleet.mutex.Unlock()
	response := n.fences.Merge(ctx, request.Fences...)
	response.RoutingMapVersion = n.encodeMapVersionLocked()
	return response, nil
}

// CheckStopped finds nothing, because simulated nodes do not call each other.
func (n *node) CheckStopped(context.Context, *peerpb.CheckStoppedRequest) (*peerpb.CheckStoppedResponse, error) {
	return &peerpb.CheckStoppedResponse{}, nil
}

func (n *node) ProbePeers(_ context.Context, request *peerpb.ProbePeersRequest) (*peerpb.ProbePeersResponse, error) {
	n.fleet.mutex.Lock()
	defer n.fleet.mutex.Unlock()
	response := &peerpb.ProbePeersResponse{}
	for _, peer := range request.Nodes {
		if n.fleet.nodes[peer.Name].server != nil && !slices.Contains(n.machine.UnreachablePeers, peer.Name) {
			response.ReachableNodes = append(response.ReachableNodes, peer.Name)
		}
	}
	slices.Sort(response.ReachableNodes)
	return response, nil
}

func (n *node) ProbeDisk(context.Context, *peerpb.ProbeDiskRequest) (*peerpb.ProbeDiskResponse, error) {
	n.fleet.mutex.Lock()
	defer n.fleet.mutex.Unlock()
	if n.machine.HasFailedDisk {
		return nil, status.Error(codes.Unknown, "input/output error")
	}
	return &peerpb.ProbeDiskResponse{}, nil
}

func (n *node) BootstrapReplica(
	ctx context.Context, request *peerpb.BootstrapReplicaRequest,
) (*peerpb.BootstrapReplicaResponse, error) {
	if _, err := n.ProbeDisk(ctx, nil); err != nil {
		return nil, err
	}
	n.fleet.CreateCell(request.Cell, request.InitialEffects)
	return &peerpb.BootstrapReplicaResponse{}, nil
}

func (n *node) ChangeCell(_ context.Context, request *peerpb.ChangeCellRequest) (*peerpb.CellDescriptor, error) {
	n.fleet.mutex.Lock()
	defer n.fleet.mutex.Unlock()
	target := n.fleet.cells[routing.CellID(request.CellId)]
	if target == nil {
		return nil, cellindexv1.NewError(cellindexv1.Error_NOT_LEADER, n.self.Name+" has no such replica")
	}
	target.advanceLocked()
	if leader := target.findLeaderLocked().GetNode(); leader != n.self.Name {
		notLeader := cellindexv1.NewError(
			cellindexv1.Error_NOT_LEADER, n.self.Name+" does not lead "+target.id.String(),
		)
		notLeader.Leader = leader
		return nil, notLeader
	}
	err := target.applyOrderLocked(request)
	return target.descriptor, err
}
