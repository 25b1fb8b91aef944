package control

import (
	"context"
	"fmt"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/placement"
	"github.com/vokara/cellindex/internal/control/status"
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
	var err error
	if r.routingMap, r.reports, err = status.CollectWithNewestMap(ctx, r.Pool, r.Maps); err != nil {
		return nil, err
	}
	r.cells = status.ObserveCells(r.routingMap, r.reports)
	if err := r.checkRecovery(); err != nil {
		return nil, err
	}
	if r.state, err = r.recoverState(); err != nil {
		return nil, err
	}
	recoveredMap, err := r.recoverMap()
	if err != nil {
		return nil, err
	}
	controlCell, _ := recoveredMap.Cell(routing.ControlCell)
	response := r.describeRecovery(recoveredMap.Version().ControlEpoch, controlCell.Nodes)
	if request.DryRun {
		return response, nil
	}
	effects, err := encodeInitialState(r.state, recoveredMap)
	if err != nil {
		return nil, err
	}
	if err := r.createReplicas(ctx, controlCell, response.ControlEpoch, effects); err != nil {
		return nil, err
	}
	return response, pushMap(ctx, c.config, recoveredMap, r.reports)
}

func (r *region) describeRecovery(controlEpoch uint64, voters []string) *cellindexv1.ControlRecovery {
	recovery := &cellindexv1.ControlRecovery{
		ControlEpoch: controlEpoch,
		Voters:       voters,
		MoveCount:    uint32(len(r.state.Moves)),
		Automation:   describeAutomation(r.state),
		Operations:   r.state.Operations,
		SettingsLost: len(r.routingMap.ControlBackup()) == 0,
	}
	for _, operation := range r.state.Operations {
		if permitsStop(operation.Kind) {
			recovery.ReservationCount++
		}
	}
	return recovery
}

func (r *region) checkRecovery() error {
	controlCell, intactCount := r.findCell(routing.ControlCell), 0
	for _, name := range controlCell.Status.Voters {
		if report := controlCell.Replicas[name]; report != nil && report.State <= peerpb.ReplicaReport_RUNNING &&
			report.Incarnation >= r.controlEpoch() {
			intactCount++
		}
	}
	if voterCount := len(controlCell.Status.Voters); intactCount > voterCount/2 {
		return newRefusal(
			fmt.Sprintf("%d of the control cell's %d voters are intact, so it recovers by itself",
				intactCount, voterCount),
			nil,
		)
	}
	// Two sides of a partition must not both create a control cell.
	otherCount, reachableCount := len(r.routingMap.Nodes())-len(controlCell.Status.Voters), 0
	for name := range r.reports {
		if !slices.Contains(controlCell.Status.Voters, name) {
			reachableCount++
		}
	}
	if otherCount > 0 && reachableCount <= otherCount/2 {
		return newRefusal(
			fmt.Sprintf("%d of the %d other nodes are reachable, expected more than half", reachableCount, otherCount),
			nil,
		)
	}
	return nil
}

// recoverState completes the backup in the routing map, which can be outdated, from the reports.
func (r *region) recoverState() (*peerpb.ControlState, error) {
	state, err := restoreBackup(r.routingMap)
	if err != nil {
		return nil, err
	}
	state.Moves = recoverMoves(r.routingMap)
	for _, cell := range r.cells {
		importPermits(state, cell.Descriptor.GetPermits())
		if cell.Descriptor != nil && len(r.routingMap.ControlBackup()) == 0 {
			state.ReplicaCount = max(state.ReplicaCount, uint32(len(listFinalNodes(cell))))
		}
	}
	for _, report := range r.reports {
		for _, replica := range report.Replicas {
			state.NextCellId = max(state.NextCellId, replica.CellId+1)
		}
	}
	return state, nil
}

// importPermits treats the permits of unknown operations as maintenance, since their nodes may be stopped.
func importPermits(state *peerpb.ControlState, permits []*peerpb.Permit) {
	for _, permit := range permits {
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
func (r *region) recoverMap() (*routing.Map, error) {
	planner := r.newPlanner()
	planner.controlCell = placement.CellPlacement{ID: routing.ControlCell}
	for range r.state.ReplicaCount {
		// Repair adds the voters for which no node is available now.
		_, err := planner.chooseNode(routing.ControlCell, "")
		if err != nil && len(planner.controlCell.Nodes) < MinReplicaCount {
			return nil, newRefusal(err.Error(), nil)
		}
	}
	routingMap, err := adoptNewerRoutes(r.routingMap, r.cells)
	if err != nil {
		return nil, err
	}
	config := routing.MapConfig{
		RegionID: routingMap.RegionID(),
		Version: routing.Version{
			ControlEpoch: max(r.controlEpoch(), r.findCell(routing.ControlCell).Status.Incarnation) + 1,
			Sequence:     1,
		},
		Hasher: routingMap.Hasher(),
		Nodes:  routingMap.Nodes(),
		Cells: append(
			routingMap.DataCells(), routing.Cell{ID: routing.ControlCell, Nodes: planner.controlCell.Nodes},
		),
		Routes:        slices.Collect(routingMap.Routes()),
		ControlBackup: routingMap.ControlBackup(),
	}
	for _, cell := range r.cells {
		config.Version.ControlEpoch = max(config.Version.ControlEpoch, cell.Descriptor.GetControlEpoch()+1)
	}
	return routing.NewMap(config)
}
