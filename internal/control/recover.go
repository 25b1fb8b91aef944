package control

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/placement"
	"github.com/vokara/cellindex/internal/control/recovery"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/rpc/fence"
)

// RecoverControl implements cellindexv1.AdminServiceServer. It derives a new
// control cell from the nodes' maps and the cells' own state.
func (c *Controller) RecoverControl(
	ctx context.Context, request *cellindexv1.RecoverControlRequest,
) (*cellindexv1.ControlRecovery, error) {
	c.recoveryMutex.Lock()
	defer c.recoveryMutex.Unlock()
	// The future leader has no log yet, so it only observes and plans.
	r := newRegion(c.config, nil)
	if err := r.observeWithNewestMap(ctx); err != nil {
		return nil, err
	}
	epoch := r.chooseControlEpoch()
	unreachableNodes, err := r.checkRecovery(ctx)
	if err != nil {
		return nil, err
	}
	if err := recovery.CheckStoppedNodes(unreachableNodes, request.StoppedNodes); err != nil && !request.DryRun {
		return nil, newRefusal(err.Error(), nil)
	}
	recoveredMap, err := r.planRecovery(ctx, epoch)
	if err == nil && !request.DryRun {
		if err := r.fenceControlCell(ctx, epoch); err != nil {
			return nil, err
		}
		recoveredMap, err = r.planRecovery(ctx, epoch)
	}
	if err != nil {
		return nil, err
	}
	controlCell, _ := recoveredMap.Cell(routing.ControlCell)
	response := r.describeRecovery(epoch, controlCell.Nodes)
	for _, node := range unreachableNodes {
		response.UnreachableNodes = append(response.UnreachableNodes, node.Name)
	}
	if request.DryRun {
		return response, nil
	}
	effects, err := encodeInitialState(r.state, recoveredMap)
	if err != nil {
		return nil, err
	}
	if err := r.createReplicas(fence.WithControlEpoch(ctx, epoch), controlCell, epoch, effects); err != nil {
		return nil, err
	}
	return response, pushMap(ctx, c.config, recoveredMap, r.reports)
}

func (r *region) observeWithNewestMap(ctx context.Context) (err error) {
	if r.routingMap, r.reports, err = status.CollectWithNewestMap(ctx, r.Pool, r.Maps, r.Fences); err != nil {
		return err
	}
	r.cells = status.ObserveCells(r.routingMap, r.reports)
	return nil
}

// chooseControlEpoch returns an epoch above all that the reachable nodes know.
func (r *region) chooseControlEpoch() uint64 {
	newest := max(r.controlEpoch(), r.Fences.GetIncarnation(routing.ControlCell),
		r.findCell(routing.ControlCell).Status.Incarnation)
	for _, cell := range r.cells {
		newest = max(newest, cell.Descriptor.GetControlEpoch())
	}
	return newest + 1
}

// planRecovery sets the state of the new control cell, and returns its map.
func (r *region) planRecovery(ctx context.Context, epoch uint64) (_ *routing.Map, err error) {
	if r.state, err = r.recoverState(); err != nil {
		return nil, err
	}
	return r.recoverMap(ctx, epoch)
}

// fenceControlCell reserves epoch for this recovery. Afterwards r has observed every
// map for which an earlier control cell can have found a quorum.
func (r *region) fenceControlCell(ctx context.Context, epoch uint64) error {
	proposed := &peerpb.Fence{CellId: uint32(routing.ControlCell), Incarnation: epoch}
	mapVersions := r.Fences.Raise(ctx, r.Pool, r.routingMap.RegionID(), r.listReachableNodes(), proposed)
	if count, total := r.countRecoveryQuorum(slices.Collect(maps.Keys(mapVersions))); count <= total/2 {
		return grpcstatus.Errorf(codes.Aborted, "%d of %d nodes have stored control epoch %d for this command, "+
			"expected more than half: repeat it, unless another recovery has succeeded", count, total, epoch)
	}
	newest := slices.MaxFunc(slices.Collect(maps.Values(mapVersions)), routing.Version.Compare)
	if newest.Compare(r.routingMap.Version()) <= 0 {
		return nil
	}
	if err := r.observeWithNewestMap(ctx); err != nil {
		return err
	}
	if actual := r.routingMap.Version(); actual.Compare(newest) < 0 || actual.ControlEpoch >= epoch {
		return grpcstatus.Errorf(codes.Aborted,
			"the newest routing map is %s, expected at least %s and an epoch below %d: repeat the command",
			actual, newest, epoch)
	}
	return nil
}

// countRecoveryQuorum returns how many of names count toward a recovery of the control cell,
// and how many nodes could. Its own nodes count only in a region that has no others.
func (r *region) countRecoveryQuorum(names []string) (count, total int) {
	controlCell, _ := r.routingMap.Cell(routing.ControlCell)
	if total = r.routingMap.NodeCount() - len(controlCell.Nodes); total == 0 {
		return len(names), r.routingMap.NodeCount()
	}
	for _, name := range names {
		if !slices.Contains(controlCell.Nodes, name) {
			count++
		}
	}
	return count, total
}

func (r *region) describeRecovery(controlEpoch uint64, voters []string) *cellindexv1.ControlRecovery {
	described := &cellindexv1.ControlRecovery{
		ControlEpoch: controlEpoch,
		Voters:       voters,
		MoveCount:    uint32(len(r.state.Moves)),
		Automation:   describeAutomation(r.state),
		Operations:   r.state.Operations,
		SettingsLost: len(r.routingMap.ControlBackup()) == 0,
	}
	for _, operation := range r.state.Operations {
		if permitsStop(operation.Kind) {
			described.ReservationCount++
		}
	}
	return described
}

// checkRecovery refuses unless the control cell has lost its majority. It returns the voters that no node can reach.
func (r *region) checkRecovery(ctx context.Context) (unreachableNodes []*cellindexv1.RoutingNode, _ error) {
	controlCell := r.findCell(routing.ControlCell)
	if err := r.checkMajorityLost(controlCell.Replicas); err != nil {
		return nil, err
	}
	// Two sides of a partition must not both create a control cell.
	if count, total := r.countRecoveryQuorum(slices.Collect(maps.Keys(r.reports))); count <= total/2 {
		return nil, newRefusal(fmt.Sprintf("%d of the %d other nodes are reachable, expected more than half: "+
			"use an endpoint that reaches them, or start lost and drained nodes at their addresses, "+
			"with empty data directories", count, total), nil)
	}
	for _, name := range controlCell.Status.Voters {
		if node, found := r.routingMap.Node(name); found && r.reports[name] == nil {
			unreachableNodes = append(unreachableNodes, node.Proto())
		}
	}
	responses, err := r.newRecoveryRegion().QueryObservers(ctx, r.listReachableNodes(), unreachableNodes)
	if err != nil {
		return nil, err
	}
	replicas := maps.Collect(maps.All(controlCell.Replicas))
	for _, response := range responses {
		maps.Copy(replicas, response.ControlReplicas)
	}
	isReached := func(node *cellindexv1.RoutingNode) bool { return replicas[node.Name] != nil }
	return slices.DeleteFunc(unreachableNodes, isReached), r.checkMajorityLost(replicas)
}

// checkMajorityLost takes the control cell's replicas by node name. An election needs a majority in
// both halves of a joint configuration.
func (r *region) checkMajorityLost(replicas map[string]*peerpb.ReplicaReport) error {
	voters := r.listControlVoters(replicas)
	mapped, _ := r.routingMap.Cell(routing.ControlCell)
	isUnmapped := func(voter *peerpb.Member) bool { return !slices.Contains(mapped.Nodes, voter.Node) }
	if err := r.checkVotersLost(voters, replicas); err != nil || !slices.ContainsFunc(voters, isUnmapped) {
		return err
	}
	// The descriptor can be that of a former member, while the mapped replicas are starting and report none.
	voters = nil
	for _, name := range mapped.Nodes {
		voters = append(voters, &peerpb.Member{Node: name})
	}
	return r.checkVotersLost(voters, replicas)
}

func (r *region) checkVotersLost(voters []*peerpb.Member, replicas map[string]*peerpb.ReplicaReport) error {
	var intactCount, voterCount int
	for _, excludedRole := range []peerpb.Member_Role{peerpb.Member_INCOMING_VOTER, peerpb.Member_OUTGOING_VOTER} {
		intactCount, voterCount = 0, 0
		for _, voter := range voters {
			if voter.Role == excludedRole {
				continue
			}
			if voterCount++; r.isControlVoterIntact(voter, replicas[voter.Node]) {
				intactCount++
			}
		}
		if intactCount <= voterCount/2 {
			return nil
		}
	}
	return newRefusal(
		fmt.Sprintf("%d of the control cell's %d voters are intact, so it recovers by itself", intactCount, voterCount),
		nil,
	)
}

// listControlVoters uses the newest descriptor, or the routing map if no replica runs.
func (r *region) listControlVoters(replicas map[string]*peerpb.ReplicaReport) (voters []*peerpb.Member) {
	controlCell := r.findCell(routing.ControlCell)
	newest := controlCell.Descriptor
	for _, report := range replicas {
		descriptor := report.GetStatus().GetCell()
		if r.isControlReplicaIntact(report) && descriptor.IsNewerThan(newest) {
			newest = descriptor
		}
	}
	if newest != nil {
		return newest.ListVoters()
	}
	for _, name := range controlCell.Status.Voters {
		voters = append(voters, &peerpb.Member{Node: name})
	}
	return voters
}

// isControlVoterIntact is false if the voter's node runs another replica, such as the learner that replaces it.
// A starting replica counts, because it can have a newer descriptor in which it votes.
func (r *region) isControlVoterIntact(voter *peerpb.Member, report *peerpb.ReplicaReport) bool {
	return r.isControlReplicaIntact(report) && (report.Status == nil || report.ReplicaId == voter.ReplicaId)
}

func (r *region) isControlReplicaIntact(report *peerpb.ReplicaReport) bool {
	return report != nil && report.State <= peerpb.ReplicaReport_RUNNING &&
		report.Incarnation >= max(r.controlEpoch(), r.Fences.GetIncarnation(routing.ControlCell))
}

// recoverState completes the backup in the routing map, which can be outdated, from the reports.
func (r *region) recoverState() (*peerpb.ControlState, error) {
	state, err := restoreBackup(r.routingMap)
	if err != nil {
		return nil, err
	}
	state.Moves = recoverMoves(r.routingMap)
	knownOperations := slices.Clone(state.Operations)
	for _, cell := range r.cells {
		importPermits(state, knownOperations, cell.Descriptor.GetPermits())
		if cell.Descriptor != nil && len(r.routingMap.ControlBackup()) == 0 {
			state.ReplicaCount = max(state.ReplicaCount, uint32(countFinalMembers(cell.Descriptor)))
		}
	}
	for _, report := range r.reports {
		for _, replica := range report.Replicas {
			state.NextCellId = max(state.NextCellId, replica.CellId+1)
		}
	}
	return state, nil
}

// countFinalMembers returns the size of the cell once its running replacement has finished.
func countFinalMembers(descriptor *peerpb.CellDescriptor) int {
	if descriptor.Replacement != nil {
		return len(descriptor.Members) - 1
	}
	return len(descriptor.Members)
}

// importPermits treats the permits of unknown operations as maintenance, since their nodes may be stopped.
// An operation never gains nodes, so one that only a permit of knownOperations lists was released.
func importPermits(state *peerpb.ControlState, knownOperations []*cellindexv1.Operation, permits []*peerpb.Permit) {
	for _, permit := range permits {
		if findOperation(knownOperations, permit.OperationId) != nil {
			continue
		}
		operation := findOperation(state.Operations, permit.OperationId)
		if operation == nil {
			operation = &cellindexv1.Operation{
				Id:    permit.OperationId,
				Kind:  cellindexv1.Operation_MAINTENANCE,
				State: cellindexv1.Operation_RUNNING,
			}
			addOperation(state, operation)
		}
		operation.Nodes = union(operation.Nodes, permit.Nodes)
	}
}

// recoverMap returns the first map of a new control epoch, with a new control cell.
func (r *region) recoverMap(ctx context.Context, epoch uint64) (*routing.Map, error) {
	voters, err := r.placeOnWorkingDisks(ctx, r.placeControlCell)
	if err != nil {
		return nil, newRefusal(err.Error(), nil)
	}
	routingMap, err := adoptNewerRoutes(r.routingMap, r.cells)
	if err != nil {
		return nil, err
	}
	config := routing.MapConfig{
		RegionID: routingMap.RegionID(),
		Version:  routing.Version{ControlEpoch: epoch, Sequence: 1},
		Hasher:   routingMap.Hasher(),
		Nodes:    routingMap.Nodes(),
		Cells: append(
			routingMap.DataCells(), routing.Cell{ID: routing.ControlCell, Nodes: voters},
		),
		Routes:        slices.Collect(routingMap.Routes()),
		ControlBackup: routingMap.ControlBackup(),
	}
	return routing.NewMap(config)
}

// placeControlCell chooses the voters of a new control cell outside the sorted failedNodes.
func (r *region) placeControlCell(failedNodes []string) ([]string, error) {
	planner := r.newPlanner(failedNodes...)
	planner.controlCell = placement.CellPlacement{ID: routing.ControlCell}
	for range r.state.ReplicaCount {
		// Repair adds the voters for which no node is available now.
		_, err := planner.chooseNode(routing.ControlCell, "")
		if err != nil && len(planner.controlCell.Nodes) < MinReplicaCount {
			return nil, err
		}
	}
	return planner.controlCell.Nodes, nil
}
