package control

import (
	"context"
	"time"

	"github.com/vokara/cellindex/internal/placement"
	"github.com/vokara/cellindex/internal/status"
)

const (
	// idleCellWeight is the load, in calls per second, that an idle cell counts
	// as. Below it, leaders are spread by number.
	idleCellWeight = 1000
	// transferCooldown is the minimum time between two transfers of one cell for balance.
	transferCooldown = time.Minute
	// minLeaderUptime keeps leaders off a node that restarts repeatedly.
	minLeaderUptime      = 10 * time.Second
	maxTransfersPerRound = 8
)

// spreadLeaders moves leaders off reserved nodes, and evens out their load.
func spreadLeaders(ctx context.Context, l *leader) error {
	if l.isPaused() {
		return nil
	}
	reserved := newReservations(l.state.Operations...)
	var orders []order
	var leaderships []placement.CellLeadership
	for _, cell := range l.cells[1:] {
		if !cell.Status.Serving {
			continue
		}
		candidates := l.listLeaderCandidates(cell, reserved)
		if reserved[cell.Status.Leader] != nil && len(candidates) > 0 {
			orders = append(orders, newTransferOrder(cell, candidates[int(cell.ID)%len(candidates)]))
			continue
		}
		if time.Since(l.leaderChangedAt[cell.ID]) < transferCooldown || cell.Descriptor.Replacement != nil || hasMoves(cell) {
			candidates = nil
		}
		leaderships = append(leaderships, placement.CellLeadership{
			ID: cell.ID, Leader: cell.Status.Leader, HealthyVoters: candidates, Weight: idleCellWeight + cell.Status.CallsPerSecond,
		})
	}
	transfers := placement.PlanLeaderTransfers(leaderships)
	for _, transfer := range transfers[:min(len(transfers), maxTransfersPerRound)] {
		l.Logger.Info("transferring leadership", "cell", transfer.Cell, "source", transfer.From, "destination", transfer.To)
		l.leaderChangedAt[transfer.Cell] = time.Now()
		orders = append(orders, newTransferOrder(l.findCell(transfer.Cell), transfer.To))
	}
	return l.sendOrders(ctx, orders)
}

func (l *leader) listLeaderCandidates(cell *status.Cell, reserved reservations) (nodes []string) {
	for _, member := range cell.Status.Replicas {
		uptime := time.Duration(l.reports[member.Node].GetProcess().GetUptimeSeconds()) * time.Second
		if member.Voter && reserved.explainUnavailable(member) == "" && uptime >= minLeaderUptime {
			nodes = append(nodes, member.Node)
		}
	}
	return subtract(nodes, l.state.ExcludedNodes)
}

func hasMoves(cell *status.Cell) bool {
	report := cell.Leader.GetCell()
	return len(report.GetIncomingMoves())+len(report.GetOutgoingMoves()) > 0
}
