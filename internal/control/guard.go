package control

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/control/capacity"
	"github.com/vokara/cellindex/internal/control/placement"
	"github.com/vokara/cellindex/internal/control/status"
)

const (
	maxCheckAttemptCount = 3
	checkRetryDelay      = 400 * time.Millisecond
)

// guard decides which nodes may be stopped, and has the cells record each decision as a permit.
type guard struct{ *region }

// explainUnavailable returns why a replica does not count toward a majority, or "".
func (r reservations) explainUnavailable(replica *cellindexv1.CellReplicaStatus) string {
	switch {
	case !replica.Healthy:
		return replica.State
	case r[replica.Node] != nil:
		return "reserved by " + r[replica.Node].Id
	}
	return ""
}

// listUnavailableVoters describes the unavailable voters of cell that are not on the sorted ignoredNodes.
func (r reservations) listUnavailableVoters(cell *status.CellView, ignoredNodes ...string) (descriptions []string) {
	for _, replica := range cell.Status.Replicas {
		cause := r.explainUnavailable(replica)
		if replica.Voter && cause != "" && !containsSorted(ignoredNodes, replica.Node) {
			descriptions = append(descriptions, fmt.Sprintf("%s (%s)", replica.Node, cause))
		}
	}
	return descriptions
}

func (r reservations) describeHealth(cell *status.CellView) placement.CellHealth {
	health := placement.CellHealth{ID: cell.ID}
	for _, replica := range cell.Status.Replicas {
		if replica.Voter {
			health.Voters = append(
				health.Voters, placement.Voter{Node: replica.Node, Healthy: r.explainUnavailable(replica) == ""},
			)
		}
	}
	return health
}

// checkOperation returns a refusal unless operation may start on its nodes.
func (g *guard) checkOperation(ctx context.Context, operation *cellindexv1.Operation) error {
	if err := g.checkExclusiveMaintenance(operation); err != nil {
		return err
	}
	if err := g.retryWhileTransient(ctx, func() error { return g.checkMajorities(operation) }); err != nil {
		return err
	}
	return g.checkConnectivity(ctx, operation)
}

// checkExclusiveMaintenance allows one maintenance per node. It ends by node name, so
// the first of two operators to finish would release a node that the other still stops.
func (g *guard) checkExclusiveMaintenance(operation *cellindexv1.Operation) error {
	for _, other := range g.state.Operations {
		if operation.Kind != cellindexv1.Operation_MAINTENANCE || other.Kind != operation.Kind || !isRunning(other) {
			continue
		}
		if shared := intersect(other.Nodes, operation.Nodes); len(shared) > 0 {
			return newRefusal(fmt.Sprintf("%s has already reserved %s", other.Id, strings.Join(shared, ", ")), nil)
		}
	}
	return nil
}

// checkMajorities checks an operation as a whole: with all of its nodes stopped,
// every cell on them must keep a majority of healthy, unreserved voters.
func (g *guard) checkMajorities(operation *cellindexv1.Operation) error {
	reserved := g.listReservations()
	var checkedCells []placement.CellHealth
	for _, cell := range g.cells {
		if operation.Kind != cellindexv1.Operation_DRAIN || !g.canDrain(cell, operation.Nodes, reserved) {
			checkedCells = append(checkedCells, reserved.describeHealth(cell))
		}
	}
	err := g.checkStop(checkedCells, operation.Nodes, reserved)
	if err == nil || operation.Kind != cellindexv1.Operation_REMOVE {
		return err
	}
	for _, violation := range placement.CheckStop(checkedCells, operation.Nodes) {
		if !g.servesWithout(g.findCell(violation.Cell), operation.Nodes) {
			return err
		}
	}
	refusal := grpcstatus.Convert(err).Proto()
	refusal.Message += "; to replace the unreachable replicas, run 'cellindex node drain' first"
	return grpcstatus.ErrorProto(refusal)
}

// canDrain reports whether cell permits a drain of the sorted nodes even if they could not stop.
// A drain stops nothing, and adds each replica before it removes one.
func (g *guard) canDrain(cell *status.CellView, nodes []string, reserved reservations) bool {
	return g.servesWithout(cell, nodes) ||
		(cell.Status.Serving && len(reserved.listUnavailableVoters(cell, nodes...)) == 0)
}

// servesWithout reports whether cell serves while each of its voters on the sorted nodes is unreachable.
func (g *guard) servesWithout(cell *status.CellView, nodes []string) bool {
	isRunningVoter := func(replica *cellindexv1.CellReplicaStatus) bool {
		isRunning := replica.Healthy || g.reports[replica.Node] != nil
		return replica.Voter && isRunning && containsSorted(nodes, replica.Node)
	}
	return cell.Status.Serving && !slices.ContainsFunc(cell.Status.Replicas, isRunningVoter)
}

// checkStop returns a refusal if stopping nodes leaves one of checkedCells without a majority.
func (g *guard) checkStop(checkedCells []placement.CellHealth, nodes []string, reserved reservations) error {
	violations := placement.CheckStop(checkedCells, nodes)
	if len(violations) == 0 {
		return nil
	}
	refusal := &cellindexv1.Refusal{SafeNodes: placement.LargestSafeSubset(checkedCells, nodes)}
	for _, violation := range violations {
		cell := g.findCell(violation.Cell)
		detail := &cellindexv1.Refusal_Cell{
			Cell:              cell.ID.String(),
			VoterCount:        uint32(violation.VoterCount),
			RemainingCount:    uint32(violation.RemainingCount),
			RequiredCount:     uint32(violation.RequiredCount),
			UnavailableVoters: reserved.listUnavailableVoters(cell),
		}
		for _, voter := range reserved.describeHealth(cell).Voters {
			if voter.Healthy {
				detail.HealthyVoters = append(detail.HealthyVoters, voter.Node)
			}
		}
		refusal.Cells = append(refusal.Cells, detail)
	}
	return newRefusal(
		fmt.Sprintf("%d of %d cells would be left without a majority", len(violations), len(g.cells)), refusal,
	)
}

// retryWhileTransient repeats a failed check on new reports while a reachable voter
// is unhealthy. The reports are not simultaneous, so even a leadership transfer
// of a millisecond can make a cell look leaderless.
func (g *guard) retryWhileTransient(ctx context.Context, check func() error) error {
	for attemptCount := 1; ; attemptCount++ {
		if err := check(); err == nil || attemptCount == maxCheckAttemptCount ||
			!slices.ContainsFunc(g.cells, g.hasRecoveringVoter) {
			return err
		}
		concurrent.Sleep(ctx, checkRetryDelay)
		if err := g.refreshObservation(ctx); err != nil {
			return err
		}
	}
}

func newRefusal(message string, detail *cellindexv1.Refusal) error {
	if detail == nil {
		detail = &cellindexv1.Refusal{}
	}
	refusal, err := grpcstatus.New(codes.FailedPrecondition, message).WithDetails(detail)
	if err != nil {
		return err
	}
	return refusal.Err()
}

// PlanMaintenance implements cellindexv1.AdminServiceServer.
func (c *Controller) PlanMaintenance(
	ctx context.Context, _ *cellindexv1.PlanMaintenanceRequest,
) (*cellindexv1.MaintenancePlan, error) {
	return runCommand(ctx, c, func(ctx context.Context, l *leader) (plan *cellindexv1.MaintenancePlan, err error) {
		err = l.guard.retryWhileTransient(ctx, func() (err error) {
			plan, err = l.guard.planWaves()
			return err
		})
		return plan, err
	})
}

func (g *guard) planWaves() (*cellindexv1.MaintenancePlan, error) {
	reserved := g.listReservations()
	var cells []placement.CellHealth
	for _, cell := range g.cells {
		cells = append(cells, reserved.describeHealth(cell))
	}
	waves, blocked := placement.PlanWaves(cells, g.describeNodes(anyNode))
	if len(blocked) > 0 {
		return nil, g.checkStop(slices.DeleteFunc(cells, survivesAnySingleStop), blocked, reserved)
	}
	plan := &cellindexv1.MaintenancePlan{}
	for i, wave := range waves {
		plan.Waves = append(plan.Waves, &cellindexv1.NodeSelector{Nodes: wave})
		absence := capacity.Absence{Nodes: wave}
		if warning := g.costs.DescribeMissingHeadroom(g.listDataCells(), g.reports, absence); warning != "" {
			plan.HeadroomWarnings = append(plan.HeadroomWarnings, fmt.Sprintf("in wave %d, %s", i+1, warning))
		}
	}
	return plan, nil
}

func survivesAnySingleStop(cell placement.CellHealth) bool {
	return !slices.ContainsFunc(cell.Voters, func(voter placement.Voter) bool {
		return len(placement.CheckStop([]placement.CellHealth{cell}, []string{voter.Node})) > 0
	})
}
