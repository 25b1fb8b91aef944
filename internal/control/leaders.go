package control

import (
	"context"
	"time"

	"github.com/vokara/cellindex/internal/control/placement"
	"github.com/vokara/cellindex/internal/control/status"
)

const (
	// idleCellWeight is the load, in calls per second, that an idle cell counts
	// as. Below it, leaders are spread by number.
	idleCellWeight = 1000
	// transferCooldown is the minimum time between two transfers of one cell for balance.
	// It is short, because a failover can overload a node at any time.
	transferCooldown = 10 * time.Second
	// minLeaderUptime keeps leaders off a node that restarts repeatedly, or to which
	// clients may not have reconnected after a partition.
	minLeaderUptime = 10 * time.Second
	// A round transfers one leader per nodesPerTransfer nodes, and at least minTransferLimit.
	nodesPerTransfer = 4
	minTransferLimit = 8
)

// evacuateLeaders moves leaders off reserved nodes, so that stopping one needs no
// election. It is part of the operator's request, and so ignores a pause.
func evacuateLeaders(ctx context.Context, l *leader) error {
	reserved := newReservations(l.state.Operations...)
	var orders []order
	for _, cell := range l.cells[1:] {
		if !cell.Status.Serving || reserved[cell.Status.Leader] == nil {
			continue
		}
		if candidates := l.listLeaderCandidates(cell, reserved, 0); len(candidates) > 0 {
			orders = append(orders, newTransferOrder(cell, candidates[int(cell.ID)%len(candidates)]))
		}
	}
	return l.sendOrders(ctx, orders)
}

// spreadLeaders evens out the load of the leaders over the nodes.
func spreadLeaders(ctx context.Context, l *leader) error {
	if l.isPaused() {
		return nil
	}
	reserved := newReservations(l.state.Operations...)
	incoming := sumIncomingLoads(l.cells, l.state.Moves)
	var leaderships []placement.CellLeadership
	for _, cell := range l.cells[1:] {
		if !cell.Status.Serving || reserved[cell.Status.Leader] != nil {
			continue
		}
		l.loadAverages[cell.ID] = l.loadAverages[cell.ID].addSample(getReportedLoad(cell).add(incoming[cell.Status.Id]), time.Now())
		leadership := describeLeadership(cell, l.loadAverages[cell.ID].cellLoad)
		if time.Since(l.leaderChangedAt[cell.ID]) >= transferCooldown && cell.Descriptor.Replacement == nil && !hasMoves(cell) {
			leadership.HealthyVoters = l.listLeaderCandidates(cell, reserved, minLeaderUptime)
		}
		leaderships = append(leaderships, leadership)
	}
	var orders []order
	transfers := placement.PlanLeaderTransfers(leaderships)
	for _, transfer := range transfers[:min(len(transfers), max(minTransferLimit, len(l.reports)/nodesPerTransfer))] {
		l.Logger.Info("transferring leadership", "cell", transfer.Cell, "source", transfer.From, "destination", transfer.To)
		l.leaderChangedAt[transfer.Cell] = time.Now()
		orders = append(orders, newTransferOrder(l.findCell(transfer.Cell), transfer.To))
	}
	return l.sendOrders(ctx, orders)
}

func describeLeadership(cell *status.Cell, load cellLoad) placement.CellLeadership {
	leadership := placement.CellLeadership{ID: cell.ID, Leader: cell.Status.Leader, Voters: cell.Status.Voters}
	leadership.VoterWeight = load.followerReadsPerSecond / float64(max(len(leadership.Voters)-1, 1))
	leadership.Weight = idleCellWeight + max(load.callsPerSecond-load.followerReadsPerSecond-leadership.VoterWeight, 0)
	return leadership
}

func (l *leader) listLeaderCandidates(cell *status.Cell, reserved reservations, minUptime time.Duration) (nodes []string) {
	for _, member := range cell.Status.Replicas {
		uptime := time.Duration(l.reports[member.Node].GetProcess().GetUptimeSeconds()) * time.Second
		uptime = min(uptime, time.Since(l.failures.lastUnreachableAt[member.Node]))
		if member.Voter && reserved.explainUnavailable(member) == "" && uptime >= minUptime {
			nodes = append(nodes, member.Node)
		}
	}
	return subtract(nodes, l.state.ExcludedNodes)
}

func hasMoves(cell *status.Cell) bool {
	report := cell.Leader.GetCell()
	return len(report.GetIncomingMoves())+len(report.GetOutgoingMoves()) > 0
}
