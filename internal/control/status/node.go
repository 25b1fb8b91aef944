package status

import (
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// nodeObservations holds what the rest of the region says about one node.
type nodeObservations struct {
	replicaCount, leaderCount uint32
	// slowDelays has the node's call delay in each cell whose leader finds it slow.
	slowDelays           []time.Duration
	unreachableByClients bool
}

func observeNodes(reports Reports, cells []*CellView) map[string]nodeObservations {
	byName := map[string]nodeObservations{}
	for _, cell := range cells {
		for _, replica := range cell.Status.Replicas {
			observed := byName[replica.Node]
			observed.replicaCount++
			if replica.Id == cell.Leader.GetReplicaId() && cell.Leader != nil {
				observed.leaderCount++
			}
			if progress := cell.FindProgress(replica.Id); progress.GetActive() && progress.Slow {
				observed.slowDelays = append(observed.slowDelays, time.Duration(progress.CallDelayNanoseconds))
			}
			byName[replica.Node] = observed
		}
	}
	for name, clientHosts := range groupClientReports(reports) {
		observed := byName[name]
		observed.unreachableByClients = len(clientHosts) > 1
		byName[name] = observed
	}
	return byName
}

func evaluateNode(node routing.Node, report *peerpb.NodeReport, observed nodeObservations) *cellindexv1.NodeStatus {
	status := &cellindexv1.NodeStatus{
		Name:               node.Name,
		Rack:               node.Rack,
		Zone:               node.Zone,
		Address:            node.Address,
		AdvertisedAddress:  report.GetAddress(),
		HttpAddress:        report.GetHttpAddress(),
		Reachable:          report != nil,
		ReplicaCount:       observed.replicaCount,
		LeaderCount:        observed.leaderCount,
		DiskTotalBytes:     report.GetDisk().GetTotalBytes(),
		DiskAvailableBytes: report.GetDisk().GetAvailableBytes(),
		DiskFull:           report.GetDisk().GetFull(),
		DiskFailure:        report.GetDiskFailure(),
		BuildVersion:       report.GetProcess().GetBuildVersion(),
		UptimeSeconds:      report.GetProcess().GetUptimeSeconds(),
		CpuSeconds:         report.GetProcess().GetCpuSeconds(),
		CpuUtilization:     report.GetMachine().GetUtilization(),
		PeakMemoryBytes:    report.GetProcess().GetPeakMemoryBytes(),
	}
	status.UnreachableByClients = observed.unreachableByClients
	if report != nil && 2*len(observed.slowDelays) > int(observed.replicaCount) {
		slices.Sort(observed.slowDelays)
		status.Slowness = &cellindexv1.NodeSlowness{
			CallDelaySeconds:    observed.slowDelays[len(observed.slowDelays)/2].Seconds(),
			ProcessDelaySeconds: time.Duration(report.Calls.GetProcessDelayNanoseconds()).Seconds(),
			LogSyncSeconds:      time.Duration(report.Calls.GetLogSyncNanoseconds()).Seconds(),
		}
	}
	for _, replica := range report.GetReplicas() {
		status.UnflushedBytes += replica.UnflushedBytes
	}
	if version := report.GetRoutingMapVersion(); version != nil {
		status.RoutingMapVersion = routing.ParseVersion(version).String()
	}
	return status
}

func evaluateNodes(
	routingMap *routing.Map, reports Reports, cells []*CellView, excludedNodes []string,
) (nodes []*cellindexv1.NodeStatus) {
	observations, lacksLeaders := observeNodes(reports, cells), findNodesLackingLeaders(reports, cells)
	// The map still lists a node whose replica a cell without a leader may need.
	isMapped := map[string]bool{}
	for _, cell := range cells {
		for _, name := range cell.mappedNodes {
			isMapped[name] = true
		}
	}
	for _, node := range routingMap.Nodes() {
		status := evaluateNode(node, reports[node.Name], observations[node.Name])
		status.Drained = status.ReplicaCount == 0 && !isMapped[node.Name] && slices.Contains(excludedNodes, node.Name)
		status.LacksLeaders = lacksLeaders[node.Name] && !slices.Contains(excludedNodes, node.Name)
		nodes = append(nodes, status)
	}
	return nodes
}

// DomainStatus is the nodes of one zone or rack.
type DomainStatus struct {
	routing.Domain
	Nodes []*cellindexv1.NodeStatus
}

// GroupByDomain returns the domains of nodes at level, sorted.
func GroupByDomain(nodes []*cellindexv1.NodeStatus, level routing.DomainLevel) (groups []DomainStatus) {
	located := make([]routing.Node, len(nodes))
	for i, node := range nodes {
		located[i] = routing.Node{Name: node.Name, Rack: node.Rack, Zone: node.Zone}
	}
	topology := routing.NewTopology(located, routing.NodeRoles{})
	nodesByDomain := map[routing.Domain][]*cellindexv1.NodeStatus{}
	for _, node := range nodes {
		domain := topology.FindDomain(node.Name, level)
		nodesByDomain[domain] = append(nodesByDomain[domain], node)
	}
	for _, domain := range topology.ListDomains(level) {
		groups = append(groups, DomainStatus{domain, nodesByDomain[domain]})
	}
	return groups
}
