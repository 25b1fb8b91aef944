package control

import (
	"cmp"
	"slices"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/placement"
	"github.com/vokara/cellindex/internal/control/status"
)

// observation is one collection of the nodes' reports.
type observation struct {
	reports status.Reports
	// cells is sorted by ID, so the control cell is first.
	cells          []*status.CellView
	disputingCells map[routing.CellID]bool
	// mapQuorumErr is the result of checkMapQuorum for the map at the time of the reports.
	mapQuorumErr error
	// expectedDescriptors has, by cell, the observed descriptor's version plus the orders that have succeeded since.
	expectedDescriptors map[routing.CellID]*peerpb.DescriptorVersion
	// orderedTargets has, by cell, the destination of the replacement that was ordered after the reports.
	orderedTargets map[routing.CellID]string
}

func newObservation(routingMap *routing.Map, reports status.Reports) observation {
	cells := status.ObserveCells(routingMap, reports)
	expectedDescriptors := make(map[routing.CellID]*peerpb.DescriptorVersion, len(cells))
	for _, cell := range cells {
		markFullVoters(cell, reports)
		markDamagedVoters(cell)
		expectedDescriptors[cell.ID] = newDescriptorVersion(cell.Descriptor)
	}
	return observation{
		reports: reports, cells: cells, disputingCells: findDisputingCells(cells),
		expectedDescriptors: expectedDescriptors, orderedTargets: map[routing.CellID]string{},
	}
}

func newDescriptorVersion(descriptor *peerpb.CellDescriptor) *peerpb.DescriptorVersion {
	return &peerpb.DescriptorVersion{Incarnation: descriptor.GetIncarnation(), Version: descriptor.GetVersion()}
}

// markFullVoters makes a minority of voters with full disks unhealthy, because the cell
// takes new data only while the others run. A full majority stays healthy, or nothing
// could restart its nodes or copy its replicas.
func markFullVoters(cell *status.CellView, reports status.Reports) {
	var full []*cellindexv1.CellReplicaStatus
	for _, member := range cell.Status.Replicas {
		if member.Voter && member.Healthy && reports[member.Node].GetDisk().GetFull() {
			full = append(full, member)
		}
	}
	if len(full) >= placement.CountMajority(len(cell.Status.Voters)) {
		return
	}
	for _, member := range full {
		member.Healthy, member.State = false, "disk full"
		cell.Status.HealthyVoterCount--
	}
}

// markDamagedVoters makes the voters in which a scrub has found damage unhealthy, because
// any call or compaction that reads the damage stops them.
func markDamagedVoters(cell *status.CellView) {
	for _, member := range cell.Status.Replicas {
		if member.Voter && member.Healthy && cell.Replicas[member.Node].GetStatus().GetDamage() != "" {
			member.Healthy, member.State = false, "damaged"
			cell.Status.HealthyVoterCount--
		}
	}
}

func (o *observation) listDataCells() []*status.CellView { return o.cells[1:] }

// findCell returns nil for a cell that was not in the map at the last observation.
func (o *observation) findCell(id routing.CellID) *status.CellView {
	index, found := slices.BinarySearchFunc(
		o.cells, id, func(cell *status.CellView, id routing.CellID) int { return cmp.Compare(cell.ID, id) },
	)
	if !found {
		return nil
	}
	return o.cells[index]
}

// findDataCell returns the cell that a request names.
func (o *observation) findDataCell(name string) (*status.CellView, error) {
	if id, err := routing.ParseCellID(name); err == nil && id != routing.ControlCell && o.findCell(id) != nil {
		return o.findCell(id), nil
	}
	return nil, grpcstatus.Errorf(codes.NotFound, "the region has no data cell %q", name)
}

func (o *observation) hasRecoveringVoter(cell *status.CellView) bool {
	return slices.ContainsFunc(cell.Status.Replicas, func(replica *cellindexv1.CellReplicaStatus) bool {
		return replica.Voter && !replica.Healthy && o.reports[replica.Node] != nil
	})
}

// findDisputingCells returns the cells of each dispute. Removing one would leave it unresolved.
func findDisputingCells(cells []*status.CellView) map[routing.CellID]bool {
	disputing := map[routing.CellID]bool{}
	for _, cell := range cells {
		for _, dispute := range cell.Leader.GetCell().GetDisputes() {
			disputing[cell.ID] = true
			disputing[routing.CellID(dispute.Peer)], disputing[routing.CellID(dispute.NextPeer)] = true, true
		}
	}
	return disputing
}

func hasMoves(cell *status.CellView) bool {
	report := cell.Leader.GetCell()
	return len(report.GetIncomingMoves())+len(report.GetOutgoingMoves()) > 0
}
