package control

import (
	"context"
	"fmt"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/control/status"
)

// RepairSpans implements cellindexv1.AdminServiceServer. recordOwners then updates the map.
func (c *Controller) RepairSpans(
	ctx context.Context,
	request *cellindexv1.RepairSpansRequest,
) (*cellindexv1.SpanRepairPlan, error) {
	return runCommand(ctx, c, func(ctx context.Context, l *leader) (*cellindexv1.SpanRepairPlan, error) {
		return l.repairSpans(ctx, request)
	})
}

func (l *leader) repairSpans(
	ctx context.Context,
	request *cellindexv1.RepairSpansRequest,
) (*cellindexv1.SpanRepairPlan, error) {
	repairs, err := l.planSpanRepairs(ctx)
	if err != nil {
		return nil, newRefusal(err.Error(), nil)
	}
	plan := describeSpanRepairs(repairs)
	if request.DryRun || len(subtract(plan.LossyOwners, request.LossyOwners)) > 0 {
		return plan, nil
	}
	if l.mapQuorumErr != nil && len(repairs) > 0 {
		return nil, newRefusal(l.mapQuorumErr.Error(), nil)
	}
	if err := l.applySpanRepairs(ctx, "an operator is repairing a span", repairs); err != nil {
		return nil, fmt.Errorf("%w; repeat the command", err)
	}
	plan.Applied = true
	return plan, nil
}

// repairSpansAutomatically overrides the false claims that recoveries have left.
func (l *leader) repairSpansAutomatically(ctx context.Context) error {
	if !l.Fences.HasRecoveredCell() || l.isPaused() || l.mapQuorumErr != nil {
		return nil
	}
	repairs, err := l.planAutomaticSpanRepairs(ctx)
	if err != nil {
		return err
	}
	return l.applySpanRepairs(ctx, "repairing a span", repairs)
}

func (l *leader) planAutomaticSpanRepairs(ctx context.Context) ([]ownership.Repair, error) {
	routes := slices.Collect(l.routingMap.Routes())
	states, err := listReportedStates(l.cells[1:])
	if err != nil || len(states) < len(l.cells[1:]) {
		return nil, err
	}
	planRepairs := ownership.PlanLosslessRepairs
	if len(planRepairs(routes, states)) == 0 {
		if planRepairs = ownership.PlanRepairsFromCopies; len(planRepairs(routes, states)) == 0 {
			return nil, nil
		}
	}
	// A report is no evidence that its cell does not own a span.
	if states, err = l.fetchEveryOwnership(ctx); err != nil {
		return nil, err
	}
	return planRepairs(routes, states), nil
}

func (l *leader) planSpanRepairs(ctx context.Context) ([]ownership.Repair, error) {
	states, err := l.fetchEveryOwnership(ctx)
	if err != nil {
		return nil, err
	}
	return ownership.PlanRepairs(slices.Collect(l.routingMap.Routes()), states)
}

func (l *leader) fetchEveryOwnership(ctx context.Context) ([]*ownership.State, error) {
	dataCells := l.cells[1:]
	for _, cell := range dataCells {
		if !cell.Status.Serving {
			return nil, fmt.Errorf("%s is not serving, and can own any span", cell.ID)
		}
	}
	states := make([]*ownership.State, len(dataCells))
	fetchState := func(ctx context.Context, i int, cell *status.CellView) (err error) {
		states[i], err = l.fetchOwnership(ctx, cell.ID)
		return err
	}
	return states, concurrent.ForEach(ctx, maxConcurrentOrders, dataCells, fetchState)
}

// fetchOwnership is linearizable, unlike the report of cell, which can be from a deposed leader.
func (l *leader) fetchOwnership(ctx context.Context, cell routing.CellID) (*ownership.State, error) {
	sendRequest := func(ctx context.Context, client peerpb.TransferServiceClient) (*peerpb.Ownership, error) {
		return client.GetOwnership(ctx, &peerpb.GetOwnershipRequest{Cell: uint32(cell)})
	}
	message, err := callDataCell(ctx, l.region, cell, sendRequest)
	if err != nil {
		return nil, fmt.Errorf("read the spans of %s: %w", cell, err)
	}
	return ownership.ParseState(message)
}

func describeSpanRepairs(repairs []ownership.Repair) *cellindexv1.SpanRepairPlan {
	plan := &cellindexv1.SpanRepairPlan{}
	for _, repair := range repairs {
		plan.Spans = append(
			plan.Spans,
			&cellindexv1.SpanRepair{Span: repair.Span.Proto(), Owner: repair.Cell.String(), Outcome: repair.Outcome},
		)
		if repair.Outcome != cellindexv1.SpanRecovery_KEPT {
			plan.LossyOwners = union(plan.LossyOwners, []string{repair.Cell.String()})
		}
	}
	return plan
}

func (l *leader) applySpanRepairs(ctx context.Context, logMessage string, repairs []ownership.Repair) error {
	for _, repair := range repairs {
		l.Logger.Warn(logMessage,
			"span", repair.Span, "owner", repair.Cell, "epoch", repair.Epoch, "outcome", repair.Outcome)
		if err := l.applySpanRepair(ctx, repair); err != nil {
			return err
		}
	}
	return nil
}

// applySpanRepair does not report a failure as a refusal, because earlier assignments remain.
func (l *leader) applySpanRepair(ctx context.Context, repair ownership.Repair) error {
	// The owner's copy can precede a handover, and its settings decide whether that stops the bucket.
	if owner := l.cells[repair.Cell]; owner != nil && !l.hasLatestHandovers(owner) {
		return fmt.Errorf("repair span %v: %v lacks the latest handovers, so repeat the command",
			repair.Span, repair.Cell)
	}
	for _, assignment := range repair.Assignments {
		sendRequest := func(
			ctx context.Context,
			cell peerpb.TransferServiceClient,
		) (*peerpb.AssignSpanResponse, error) {
			return cell.AssignSpan(ctx, assignment.Proto())
		}
		_, err := callDataCell(ctx, l.region, assignment.Recipient, sendRequest)
		if err != nil {
			return fmt.Errorf("repair span %v in %v: %s", repair.Span, assignment.Recipient, err.Error())
		}
	}
	return nil
}
