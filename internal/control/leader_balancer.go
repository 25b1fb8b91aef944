package control

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/capacity"
	"github.com/vokara/cellindex/internal/control/placement"
	"github.com/vokara/cellindex/internal/control/status"
)

const (
	// idleLeaderWork is added to each leader's work, so that the leaders of nearly idle
	// cells are spread by number and do not follow small changes in their load.
	idleLeaderWork = 0.03
	// These bound the backoff of a node that a cell has left or refused.
	minTransferDelay = 20 * time.Second
	maxTransferDelay = 5 * time.Minute
	// minRefusalDelay starts the backoff of one replica after a refusal, whose cause near capacity is often transient.
	minRefusalDelay = 2 * time.Second
	// minLeaderUptime keeps leaders off a node that restarts repeatedly, or to which
	// clients may not have reconnected after a partition.
	minLeaderUptime = 10 * time.Second
	// minLeadershipAge lets clients find a new leader, and that leader work off its backlog and report its load.
	minLeadershipAge = 10 * time.Second
	// minUrgentLeadershipAge replaces it for a hot cell that has a stronger voter, and for a returning node.
	minUrgentLeadershipAge = 2 * time.Second
	// maxDestinationDelay bounds the call delay of a new leader. A transfer stops the writes for several times that.
	maxDestinationDelay = 250 * time.Millisecond
	// destinationProbeTimeout is short, because commands wait for the round.
	destinationProbeTimeout = time.Second
	// A round transfers one leader per nodesPerTransfer nodes, and at least minTransferLimit.
	nodesPerTransfer = 4
	minTransferLimit = 8
)

// leaderBalancer transfers the leadership of data cells.
type leaderBalancer struct {
	*region
	terms   conditionTimer[cellTerm]
	ramp    leaderRamp
	returns leaderReturn
	// formerLeaders are the sources of transfers.
	formerLeaders backoff[cellNode]
	// refusedReplicas are the destinations of failed transfers.
	refusedReplicas backoff[cellNode]
	// refusedNodes get no leader of any cell. An evacuation or an early transfer adds none,
	// because the next evacuation would then put all of its leaders on the few other nodes.
	refusedNodes backoff[string]
	// declinedNodes have declined the leadership, and have not answered a new connection since.
	declinedNodes map[string]bool
}

type cellTerm struct {
	cell routing.CellID
	term uint64
}

type cellNode struct {
	cell routing.CellID
	node string
}

func newLeaderBalancer(region *region) *leaderBalancer {
	return &leaderBalancer{
		region:          region,
		ramp:            leaderRamp{region, map[string]rampStep{}},
		formerLeaders:   newBackoff[cellNode](minTransferDelay, maxTransferDelay),
		refusedNodes:    newBackoff[string](minTransferDelay, maxTransferDelay),
		refusedReplicas: newBackoff[cellNode](minRefusalDelay, maxTransferDelay),
		returns:         newLeaderReturn(region),
		declinedNodes:   map[string]bool{},
	}
}

// evacuateLeaders moves leaders off reserved nodes, so that stopping one needs no
// election. It is part of the operator's request, and so ignores a pause.
func (b *leaderBalancer) evacuateLeaders(ctx context.Context) error {
	reserved := b.listReservations()
	leaderWork := map[string]float64{}
	for _, cell := range b.listDataCells() {
		leaderWork[cell.Status.Leader] += idleLeaderWork + b.costs.GetCellWork(cell.ID).Leader
	}
	var transfers []placement.LeaderTransfer
	for _, cell := range b.listDataCells() {
		if !cell.Status.Serving || reserved[cell.Status.Leader] == nil {
			continue
		}
		work := idleLeaderWork + b.costs.GetCellWork(cell.ID).Leader
		predictLoad := func(node string) float64 { return (leaderWork[node] + work) * b.costs.GetNodeCost(node) }
		candidates := b.listCandidates(cell, reserved, 0)
		if len(candidates) == 0 {
			// Each cell would otherwise choose for itself when the node stops, and all might choose the same.
			candidates = b.listCapableVoters(cell, reserved, 0)
		}
		if len(candidates) > 0 {
			target := slices.MinFunc(candidates, func(x, y string) int {
				return cmp.Compare(predictLoad(x), predictLoad(y))
			})
			leaderWork[target] += work
			transfers = append(transfers, placement.LeaderTransfer{Cell: cell.ID, From: cell.Status.Leader, To: target})
		}
	}
	b.transferLeaders(ctx, b.dropSilentDestinations(ctx, transfers))
	return nil
}

// spreadLeaders evens out the load of the nodes.
func (b *leaderBalancer) spreadLeaders(ctx context.Context) error {
	b.recordTerms()
	b.returns.recordCrashes()
	for name := range b.reports {
		// The uptime is rounded down.
		b.refusedNodes.clearActionBefore(name, time.Now().Add(-b.getProcessUptime(name)-time.Second))
		if b.reports.DeclinesLeadership(name) {
			b.declinedNodes[name] = true
		}
	}
	if b.isPaused() {
		return nil
	}
	transfers := placement.PlanLeaderTransfers(b.describeLeaderships(), b.costs.GetNodeCost)
	transfers = b.ramp.admitTransfers(transfers, max(minTransferLimit, len(b.reports)/nodesPerTransfer))
	transfers = b.dropSilentDestinations(ctx, transfers)
	for _, transfer := range transfers {
		b.formerLeaders.recordAction(cellNode{transfer.Cell, transfer.From})
		b.returns.recordTransfer(transfer)
	}
	for _, refused := range b.transferLeaders(ctx, transfers) {
		if !b.returns.isEarly(refused) && !b.refusedNodes.isDelayed(refused.To) {
			b.refusedNodes.recordAction(refused.To)
		}
	}
	return nil
}

// dropSilentDestinations probes the declinedNodes among the destinations. One that accepts no connection
// still reports over an open one, and a cell would leave it again after stalling its calls.
func (b *leaderBalancer) dropSilentDestinations(
	ctx context.Context, transfers []placement.LeaderTransfer,
) []placement.LeaderTransfer {
	ctx, cancel := context.WithTimeout(ctx, destinationProbeTimeout)
	defer cancel()
	isSilent := make([]bool, len(transfers))
	var probes sync.WaitGroup
	for i, transfer := range transfers {
		if b.declinedNodes[transfer.To] {
			address := b.reports[transfer.To].GetAddress()
			probes.Go(func() { isSilent[i] = !b.Pool.ProbeAddress(ctx, address) })
		}
	}
	probes.Wait()
	var kept []placement.LeaderTransfer
	for i, transfer := range transfers {
		if !isSilent[i] {
			delete(b.declinedNodes, transfer.To)
			kept = append(kept, transfer)
		} else if !b.refusedNodes.isDelayed(transfer.To) {
			b.Logger.Warn("a node answers no new connection, and gets no leader", "node", transfer.To)
			b.refusedNodes.recordAction(transfer.To)
		}
	}
	return kept
}

func (b *leaderBalancer) recordTerms() {
	var terms []cellTerm
	for _, cell := range b.listDataCells() {
		terms = append(terms, cellTerm{cell.ID, cell.Status.Term})
	}
	b.terms.recordKeys(terms)
}

func (b *leaderBalancer) describeLeaderships() (cells []placement.CellLeadership) {
	reserved, incomingWork := b.listReservations(), b.sumIncomingWork()
	hotCells, callDelays := b.costs.ListHotCells(b.listDataCells()), capacity.MeasureCallDelays(b.listDataCells())
	for _, cell := range b.listDataCells() {
		if !cell.Status.Serving || reserved[cell.Status.Leader] != nil {
			continue
		}
		next := placement.CellLeadership{ID: cell.ID, Leader: cell.Status.Leader, Work: b.costs.GetCellWork(cell.ID)}
		next.HasSlowCalls = b.reports.GetExcessDelay(next.Leader) > status.OrdinaryExcessDelay
		// All replicas of a hot cell serve its reads, so other leaders leave all of its nodes.
		isHot := slices.Contains(hotCells, cell.ID)
		if isHot {
			next.Work.Voter = next.Work.Total()
		}
		next.Work.Leader += idleLeaderWork + incomingWork[cell.Status.Id].Leader
		next.Work.Voter += incomingWork[cell.Status.Id].Voter
		// Learners count, so that their nodes have headroom once they vote.
		for _, member := range cell.Status.Replicas {
			if b.reports[member.Node] != nil {
				next.Voters = append(next.Voters, member.Node)
			}
		}
		age := b.terms.getDuration(cellTerm{cell.ID, cell.Status.Term})
		if isHot && age >= minUrgentLeadershipAge {
			next.Candidates = b.listStrongerVoters(cell, reserved)
		}
		if len(next.Candidates) == 0 && isStable(cell) {
			next.Candidates = b.listBalancingCandidates(cell, reserved, age)
		}
		next.Candidates = slices.DeleteFunc(next.Candidates, func(node string) bool {
			return b.formerLeaders.isDelayed(cellNode{cell.ID, node}) || callDelays[node] > maxDestinationDelay
		})
		cells = append(cells, next)
	}
	return cells
}

func (b *leaderBalancer) listBalancingCandidates(
	cell *status.CellView, reserved reservations, leadershipAge time.Duration,
) (nodes []string) {
	if leadershipAge >= minLeadershipAge {
		nodes = b.listCandidates(cell, reserved, minLeaderUptime)
	}
	if leadershipAge >= minUrgentLeadershipAge {
		returning := b.returns.filterCandidates(cell, b.listCandidates(cell, reserved, minReturnUptime))
		nodes = append(nodes, subtract(returning, slices.Sorted(slices.Values(nodes)))...)
	}
	return nodes
}

func (b *leaderBalancer) transferLeaders(
	ctx context.Context, transfers []placement.LeaderTransfer,
) (refused []placement.LeaderTransfer) {
	orders := make([]order, len(transfers))
	for i, transfer := range transfers {
		orders[i] = newTransferOrder(b.findCell(transfer.Cell), transfer.To)
	}
	refusals := b.sendEachOrder(ctx, orders)
	for i, transfer := range transfers {
		b.Logger.Info("ordered a leadership transfer",
			"cell", transfer.Cell, "source", transfer.From, "destination", transfer.To, "refusal", refusals[i])
		if refusals[i] != nil && !isOutdatedOrder(refusals[i]) {
			b.refusedReplicas.recordAction(cellNode{transfer.Cell, transfer.To})
			refused = append(refused, transfer)
		}
	}
	return refused
}

// sumIncomingWork returns, by destination, the work of the buckets that are moving.
// Counting it in advance moves other leaders off the destination's nodes, which need
// their cores for the copy, and then for the bucket's calls on cold caches.
func (b *leaderBalancer) sumIncomingWork() map[string]placement.Work {
	incoming := map[string]placement.Work{}
	for _, move := range b.state.Moves {
		source, err := b.findDataCell(move.Source)
		span, spanErr := routing.ParseSpan(move.Span)
		if err != nil || spanErr != nil || !isMoveRunning(move) {
			continue
		}
		sum, added := incoming[move.Destination], estimatePartitionWork(source, span.Start())
		incoming[move.Destination] = placement.Work{Leader: sum.Leader + added.Leader, Voter: sum.Voter + added.Voter}
	}
	return incoming
}

// estimatePartitionWork returns no work for a bucket or partition that is not among the busiest of cell.
func estimatePartitionWork(cell *status.CellView, start routing.Position) placement.Work {
	for _, load := range cell.Leader.GetCell().GetLoad().GetBusiestBuckets() {
		if reported, _ := parseStart(load.Bucket); reported == start {
			return capacity.EstimateBucketWork(load)
		}
	}
	return placement.Work{}
}

func (b *leaderBalancer) listCandidates(
	cell *status.CellView, reserved reservations, minUptime time.Duration,
) []string {
	return slices.DeleteFunc(b.listCapableVoters(cell, reserved, minUptime), b.reports.DeclinesLeadership)
}

// listCapableVoters includes the nodes that decline the leadership.
func (b *leaderBalancer) listCapableVoters(
	cell *status.CellView, reserved reservations, minUptime time.Duration,
) []string {
	var nodes []string
	for _, member := range cell.Status.Replicas {
		uptime := min(b.getProcessUptime(member.Node), time.Since(b.failures.lastUnreachableAt[member.Node]))
		isAvailable := member.Voter && reserved.explainUnavailable(member) == ""
		isSlow := cell.FindProgress(member.Id).GetSlow()
		isRefused := b.refusedNodes.isDelayed(member.Node) ||
			b.refusedReplicas.isDelayed(cellNode{cell.ID, member.Node})
		if isAvailable && !isSlow && uptime >= minUptime && !isRefused {
			nodes = append(nodes, member.Node)
		}
	}
	return subtract(nodes, b.state.ExcludedNodes)
}

// listStrongerVoters returns the voters with more cores than the leader. Unlike listCandidates it ignores
// other cells' refusals, with which one slow second would keep the hot cell on a weak leader for 30 s.
func (b *leaderBalancer) listStrongerVoters(cell *status.CellView, reserved reservations) (nodes []string) {
	for _, member := range cell.Status.Replicas {
		isAvailable := member.Voter && reserved.explainUnavailable(member) == "" && member.Node != findLeavingNode(cell)
		isSlow := cell.FindProgress(member.Id).GetSlow() ||
			cell.Replicas[member.Node].GetStatus().GetDeclinesLeadership()
		if isAvailable && !isSlow && b.costs.GetCoreCount(member.Node) > b.costs.GetCoreCount(cell.Status.Leader) {
			nodes = append(nodes, member.Node)
		}
	}
	return subtract(nodes, b.state.ExcludedNodes)
}
