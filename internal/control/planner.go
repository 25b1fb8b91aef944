package control

import (
	"math"
	"slices"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/capacity"
	"github.com/vokara/cellindex/internal/control/placement"
	"github.com/vokara/cellindex/internal/control/status"
)

type nodeFilter func(*peerpb.NodeReport) bool

func anyNode(*peerpb.NodeReport) bool              { return true }
func isDataNode(report *peerpb.NodeReport) bool    { return !report.ControlOnly }
func isControlNode(report *peerpb.NodeReport) bool { return report.ControlOnly }

// describeNodes returns every node. One accepts replicas if it matches filter,
// is reachable, and is neither reserved, excluded nor among the sorted leavingNodes.
func (r *region) describeNodes(filter nodeFilter, leavingNodes ...string) (nodes []placement.Node) {
	reserved := r.listReservations()
	uncopiedBytes, replicaLimits := r.sumUncopiedBytes(), capacity.GetReplicaLimits(r.reports)
	roles := peerpb.FindNodeRoles(r.state, r.routingMap)
	for _, node := range r.routingMap.Nodes() {
		report := r.reports[node.Name]
		isLeaving := containsSorted(r.state.ExcludedNodes, node.Name) || containsSorted(leavingNodes, node.Name)
		isUsable := report != nil && filter(report) && !report.Disk.GetFull()
		nodes = append(nodes, placement.Node{
			Name:            node.Name,
			Rack:            node.Rack,
			Zone:            node.Zone,
			IsControlOnly:   roles.IsControlOnly[node.Name],
			IsDrained:       roles.IsDrained[node.Name],
			IsUnreachable:   report == nil,
			Accepting:       isUsable && !isLeaving && reserved[node.Name] == nil,
			FreeBytes:       getFreeBytes(report.GetDisk()) - uncopiedBytes[node.Name],
			MaxReplicaCount: replicaLimits[node.Name],
			ProtocolVersion: report.GetProtocolVersion(),
			CoreCount:       r.costs.GetCoreCount(node.Name),
			IsSaturated:     r.costs.IsSaturated(node.Name),
		})
		if r.costs.HasSeveralMachines() {
			nodes[len(nodes)-1].WorkLimit = r.costs.GetWorkLimit(node.Name)
		}
	}
	return nodes
}

// listAcceptingDataNodes returns the sorted nodes on which a data cell may get a new replica.
func (r *region) listAcceptingDataNodes() (names []string) {
	for _, node := range r.describeNodes(isDataNode) {
		if node.Accepting {
			names = append(names, node.Name)
		}
	}
	slices.Sort(names)
	return names
}

// sumUncopiedBytes returns, by node, the space that running copies have yet to fill.
func (r *region) sumUncopiedBytes() map[string]int64 {
	uncopiedBytes := map[string]int64{}
	for _, cell := range r.cells {
		for _, member := range cell.Status.Replicas {
			if !member.Voter {
				uncopiedBytes[member.Node] += int64(cell.Status.DiskBytes - member.DiskBytes)
			}
		}
	}
	return uncopiedBytes
}

func getFreeBytes(disk *peerpb.DiskReport) int64 {
	if disk.GetTotalBytes() == 0 {
		return math.MaxInt64 / 2
	}
	return int64(disk.AvailableBytes) - int64(disk.ReserveBytes)
}

// listFinalNodes returns the nodes of cell once its running replacement has finished.
func listFinalNodes(cell *status.CellView) (nodes []string) {
	replacement := cell.Descriptor.GetReplacement()
	for _, member := range cell.Status.Replicas {
		if replacement == nil || member.Id != replacement.OldReplicaId {
			nodes = append(nodes, member.Node)
		}
	}
	return nodes
}

// findLeavingNode returns "" unless cell has a running replacement.
func findLeavingNode(cell *status.CellView) string {
	return cell.Descriptor.FindMember(cell.Descriptor.GetReplacement().GetOldReplicaId()).GetNode()
}

func isStable(cell *status.CellView) bool {
	return cell.Status.Serving && cell.Descriptor.Replacement == nil && len(cell.Status.Learners) == 0 &&
		!hasMoves(cell)
}

func describePlacement(cell *status.CellView, reserved reservations, work float64) placement.CellPlacement {
	return placement.CellPlacement{
		ID:              cell.ID,
		Nodes:           listFinalNodes(cell),
		LeavingNode:     findLeavingNode(cell),
		SizeBytes:       int64(cell.Status.DiskBytes),
		ProtocolVersion: cell.Descriptor.GetProtocolVersion(),
		Leader:          cell.Status.Leader,
		Work:            work,
		Pinned:          !isStable(cell) || len(reserved.listUnavailableVoters(cell)) > 0,
	}
}

// planner chooses the nodes of new replicas, and accounts for its own choices.
type planner struct {
	region       *region
	leavingNodes []string
	dataLayout   *placement.Layout
	controlCell  placement.CellPlacement
}

func (r *region) newPlanner(leavingNodes ...string) *planner {
	reserved, dedicatedWork := r.listReservations(), r.estimateDedicatedWork()
	var cells []placement.CellPlacement
	for _, cell := range r.cells {
		work := max(r.costs.GetCellWork(cell.ID).Total(), dedicatedWork[cell.Status.Id])
		cells = append(cells, describePlacement(cell, reserved, work))
	}
	for _, pending := range r.state.PendingCells {
		cells = append(cells, placement.CellPlacement{
			ID:     routing.CellID(pending.Id),
			Nodes:  pending.Nodes,
			Work:   dedicatedWork[routing.CellID(pending.Id).String()],
			Pinned: true,
		})
	}
	layout := placement.NewLayout(r.describeNodes(isDataNode, leavingNodes...), cells[1:], int(r.state.ReplicaCount))
	return &planner{region: r, leavingNodes: leavingNodes, dataLayout: layout, controlCell: cells[0]}
}

// chooseNode returns the node that replaces oldNode in a cell. An empty oldNode
// adds a replica. The control cell prefers control-only nodes.
func (p *planner) chooseNode(cell routing.CellID, oldNode string) (newNode string, err error) {
	if cell != routing.ControlCell {
		return p.dataLayout.Replace(cell, oldNode)
	}
	if newNode, err = p.chooseControlNode(isControlNode, oldNode); err != nil {
		return p.chooseControlNode(anyNode, oldNode)
	}
	return newNode, nil
}

func (p *planner) newControlLayout(filter nodeFilter) *placement.Layout {
	nodes := p.region.describeNodes(filter, p.leavingNodes...)
	return placement.NewLayout(nodes, []placement.CellPlacement{p.controlCell}, int(p.region.state.ReplicaCount))
}

func (p *planner) chooseControlNode(filter nodeFilter, oldNode string) (newNode string, err error) {
	layout := p.newControlLayout(filter)
	newNode, err = layout.Replace(routing.ControlCell, oldNode)
	p.controlCell = layout.Cells()[0]
	return newNode, err
}
