package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/peerpb"
	"github.com/vokara/cellindex/internal/routing"
	"github.com/vokara/cellindex/internal/status"
)

// RecoverControl implements cellindexv1.AdminServiceServer. It derives a new
// control cell from the nodes' maps and the cells' own state.
func (c *Controller) RecoverControl(ctx context.Context, request *cellindexv1.RecoverControlRequest) (*cellindexv1.ControlRecovery, error) {
	c.recoveryMutex.Lock()
	defer c.recoveryMutex.Unlock()
	// The future leader has no log yet, so it only observes and plans.
	l := newLeader(c.config, nil)
	if err := c.observeWithNewestMap(ctx, l); err != nil {
		return nil, err
	}
	if err := l.checkRecovery(); err != nil {
		return nil, err
	}
	l.state = recoverState(l.routingMap, l.cells)
	for _, report := range l.reports {
		for _, replica := range report.Replicas {
			l.state.NextCellId = max(l.state.NextCellId, replica.CellId+1)
		}
	}
	recoveredMap, err := l.recoverMap()
	if err != nil {
		return nil, err
	}
	controlCell, _ := recoveredMap.Cell(routing.ControlCell)
	response := &cellindexv1.ControlRecovery{
		ControlEpoch:     recoveredMap.Version().ControlEpoch,
		Voters:           controlCell.Nodes,
		ReservationCount: uint32(len(l.state.Operations)),
		MoveCount:        uint32(len(l.state.Moves)),
	}
	if request.DryRun {
		return response, nil
	}
	effects, err := encodeInitialState(l.state, recoveredMap)
	if err != nil {
		return nil, err
	}
	if err := l.createReplicas(ctx, controlCell, response.ControlEpoch, effects); err != nil {
		return nil, err
	}
	return response, pushMap(ctx, c.config, recoveredMap, l.reports)
}

func (c *Controller) observeWithNewestMap(ctx context.Context, l *leader) error {
	for l.routingMap != c.config.Maps.Current() {
		l.routingMap = c.config.Maps.Current()
		l.reports = status.CollectReports(ctx, l.Pool, l.routingMap)
		for _, report := range l.reports {
			if routing.ParseVersion(report.RoutingMapVersion).Compare(l.Maps.Current().Version()) > 0 {
				if err := c.refreshFrom(ctx, l.Maps, report.Address); err != nil {
					return err
				}
			}
		}
	}
	if l.routingMap == nil {
		return grpcstatus.Error(codes.FailedPrecondition, "node is not part of a region")
	}
	l.cells = status.ObserveCells(l.routingMap, l.reports)
	return nil
}

func (l *leader) checkRecovery() error {
	controlCell, intactCount := l.findCell(routing.ControlCell), 0
	for _, name := range controlCell.Status.Voters {
		if report := controlCell.Replicas[name]; report != nil && report.State <= peerpb.ReplicaReport_RUNNING && report.Incarnation >= l.controlEpoch() {
			intactCount++
		}
	}
	if voterCount := len(controlCell.Status.Voters); intactCount > voterCount/2 {
		return newRefusal(fmt.Sprintf("%d of the control cell's %d voters are intact, so it recovers by itself", intactCount, voterCount), nil)
	}
	// Two sides of a partition must not both create a control cell.
	otherCount, reachableCount := len(l.routingMap.Nodes())-len(controlCell.Status.Voters), 0
	for name := range l.reports {
		if !slices.Contains(controlCell.Status.Voters, name) {
			reachableCount++
		}
	}
	if otherCount > 0 && reachableCount <= otherCount/2 {
		return newRefusal(fmt.Sprintf("%d of the %d other nodes are reachable, expected more than half", reachableCount, otherCount), nil)
	}
	return nil
}

// recoverState imports permits as maintenance, since their nodes may be stopped.
func recoverState(routingMap *routing.Map, cells []*status.Cell) *peerpb.ControlState {
	state := newState(routingMap, ReplicaCount)
	state.Moves = recoverMoves(routingMap)
	operations := map[string]*cellindexv1.Operation{}
	for _, cell := range cells {
		if cell.Descriptor == nil {
			continue
		}
		state.ReplicaCount = max(state.ReplicaCount, uint32(len(listFinalNodes(cell))))
		for _, permit := range cell.Descriptor.Permits {
			id := permit.OperationId
			if operations[id] == nil {
				operations[id] = &cellindexv1.Operation{Id: id, Kind: cellindexv1.Operation_MAINTENANCE, State: cellindexv1.Operation_RUNNING}
				addOperation(state, operations[id])
			}
			operations[id].Nodes = unite(operations[id].Nodes, permit.Nodes)
		}
	}
	return state
}

// recoverMap returns the first map of a new control epoch, with a new control cell.
func (l *leader) recoverMap() (*routing.Map, error) {
	planner := l.newPlanner()
	planner.controlCell.Nodes = nil
	for range ReplicaCount {
		if _, err := planner.chooseNode(routing.ControlCell, ""); err != nil {
			return nil, newRefusal(err.Error(), nil)
		}
	}
	routingMap, err := adoptNewerRoutes(l.routingMap, l.cells)
	if err != nil {
		return nil, err
	}
	config := routing.MapConfig{
		RegionID: routingMap.RegionID(),
		Version:  routing.Version{ControlEpoch: max(l.controlEpoch(), l.findCell(routing.ControlCell).Status.Incarnation) + 1, Sequence: 1},
		Hasher:   routingMap.Hasher(),
		Nodes:    routingMap.Nodes(),
		Cells:    append(routingMap.DataCells(), routing.Cell{ID: routing.ControlCell, Nodes: planner.controlCell.Nodes}),
		Routes:   slices.Collect(routingMap.Routes()),
	}
	for _, cell := range l.cells {
		config.Version.ControlEpoch = max(config.Version.ControlEpoch, cell.Descriptor.GetControlEpoch()+1)
	}
	return routing.NewMap(config)
}

// adoptNewerRoutes applies the handoffs that routingMap has missed. The higher epoch wins.
func adoptNewerRoutes(routingMap *routing.Map, cells []*status.Cell) (*routing.Map, error) {
	var claims []*cellindexv1.Route
	for _, cell := range cells {
		for _, report := range cell.Replicas {
			claims = append(append(claims, report.Cell.GetRoutes()...), report.Cell.GetRedirects()...)
		}
	}
	slices.SortFunc(claims, func(a, b *cellindexv1.Route) int { return cmp.Compare(b.Epoch, a.Epoch) })
	for _, message := range claims {
		claim, err := routing.ParseRoute(message)
		if err != nil {
			return nil, err
		}
		var change routing.Change
		for route := range routingMap.RoutesIn(claim.Span) {
			if route.Epoch < claim.Epoch {
				change.SetRoutes = append(change.SetRoutes, routing.Route{Span: route.Span, Cell: claim.Cell, Epoch: claim.Epoch})
			}
		}
		if !change.IsEmpty() {
			if routingMap, err = routingMap.Apply(change); err != nil {
				return nil, err
			}
		}
	}
	return routingMap, nil
}
