package control

import (
	"context"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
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

// leaderBalancer transfers the leadership of data cells.
type leaderBalancer struct {
	*region
	leaderChangedAt map[routing.CellID]time.Time
	loadAverages    map[routing.CellID]loadAverage
}

func newLeaderBalancer(region *region) *leaderBalancer {
	return &leaderBalancer{region, map[routing.CellID]time.Time{}, map[routing.CellID]loadAverage{}}
}

// evacuateLeaders moves leaders off reserved nodes, so that stopping one needs no
// election. It is part of the operator's request, and so ignores a pause.
func (b *leaderBalancer) evacuateLeaders(ctx context.Context) error {
	reserved := b.listReservations()
	var orders []order
	for _, cell := range b.cells[1:] {
		if !cell.Status.Serving || reserved[cell.Status.Leader] == nil {
			continue
		}
		if candidates := b.listLeaderCandidates(cell, reserved, 0); len(candidates) > 0 {
			orders = append(orders, newTransferOrder(cell, candidates[int(cell.ID)%len(candidates)]))
		}
	}
	return b.sendOrders(ctx, orders)
}

// spreadLeaders evens out the load of the leaders over the nodes.
func (b *leaderBalancer) spreadLeaders(ctx context.Context) error {
	if b.isPaused() {
		return nil
	}
	reserved := b.listReservations()
	incoming := sumIncomingLoads(b.cells, b.state.Moves)
	var leaderships []placement.CellLeadership
	for _, cell := range b.cells[1:] {
		if !cell.Status.Serving || reserved[cell.Status.Leader] != nil {
			continue
		}
		b.loadAverages[cell.ID] = b.loadAverages[cell.ID].addSample(getReportedLoad(cell).add(incoming[cell.Status.Id]), time.Now())
		leadership := describeLeadership(cell, b.loadAverages[cell.ID].cellLoad)
		if time.Since(b.leaderChangedAt[cell.ID]) >= transferCooldown && cell.Descriptor.Replacement == nil && !hasMoves(cell) {
			leadership.HealthyVoters = b.listLeaderCandidates(cell, reserved, minLeaderUptime)
		}
		leaderships = append(leaderships, leadership)
	}
	var orders []order
	transfers := placement.PlanLeaderTransfers(leaderships)
	for _, transfer := range transfers[:min(len(transfers), max(minTransferLimit, len(b.reports)/nodesPerTransfer))] {
		b.Logger.Info("transferring leadership", "cell", transfer.Cell, "source", transfer.From, "destination", transfer.To)
		b.leaderChangedAt[transfer.Cell] = time.Now()
		orders = append(orders, newTransferOrder(b.findCell(transfer.Cell), transfer.To))
	}
	return b.sendOrders(ctx, orders)
}

func describeLeadership(cell *status.Cell, load cellLoad) placement.CellLeadership {
	leadership := placement.CellLeadership{ID: cell.ID, Leader: cell.Status.Leader, Voters: cell.Status.Voters}
	leadership.VoterWeight = load.followerReadsPerSecond / float64(max(len(leadership.Voters)-1, 1))
	leadership.Weight = idleCellWeight + max(load.callsPerSecond-load.followerReadsPerSecond-leadership.VoterWeight, 0)
	return leadership
}

func (b *leaderBalancer) listLeaderCandidates(cell *status.Cell, reserved reservations, minUptime time.Duration) (nodes []string) {
	for _, member := range cell.Status.Replicas {
		uptime := time.Duration(b.reports[member.Node].GetProcess().GetUptimeSeconds()) * time.Second
		uptime = min(uptime, time.Since(b.failures.lastUnreachableAt[member.Node]))
		if member.Voter && reserved.explainUnavailable(member) == "" && uptime >= minUptime {
			nodes = append(nodes, member.Node)
		}
	}
	return subtract(nodes, b.state.ExcludedNodes)
}
