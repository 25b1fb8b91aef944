package control

import (
	"context"
	"fmt"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/ownership"
	"github.com/vokara/cellindex/internal/peerpb"
)

// RepairSpans implements cellindexv1.AdminServiceServer. recordOwners then updates the map.
func (c *Controller) RepairSpans(ctx context.Context, request *cellindexv1.RepairSpansRequest) (*cellindexv1.SpanRepairPlan, error) {
	return runCommand(ctx, c, func(ctx context.Context, l *leader) (*cellindexv1.SpanRepairPlan, error) {
		return l.repairSpans(ctx, request)
	})
}

func (l *leader) repairSpans(ctx context.Context, request *cellindexv1.RepairSpansRequest) (*cellindexv1.SpanRepairPlan, error) {
	repairs, err := l.planSpanRepairs()
	if err != nil {
		return nil, newRefusal(err.Error(), nil)
	}
	plan := describeSpanRepairs(repairs)
	if request.DryRun || len(subtract(plan.LossyOwners, request.LossyOwners)) > 0 {
		return plan, nil
	}
	for _, repair := range repairs {
		l.Logger.Warn("an operator is repairing a span", "span", repair.Span, "owner", repair.Cell, "epoch", repair.Epoch, "outcome", repair.Outcome)
		if err := l.applySpanRepair(ctx, repair); err != nil {
			return nil, err
		}
	}
	plan.Applied = true
	return plan, nil
}

func (l *leader) planSpanRepairs() ([]ownership.Repair, error) {
	var states []*ownership.State
	for _, cell := range l.cells[1:] {
		state, err := cell.ParseOwnership()
		if err != nil {
			return nil, err
		}
		if state == nil {
			return nil, fmt.Errorf("%s is not serving, and can own any span", cell.ID)
		}
		states = append(states, state)
	}
	return ownership.PlanRepairs(slices.Collect(l.routingMap.Routes()), states)
}

func describeSpanRepairs(repairs []ownership.Repair) *cellindexv1.SpanRepairPlan {
	plan := &cellindexv1.SpanRepairPlan{}
	for _, repair := range repairs {
		plan.Spans = append(plan.Spans, &cellindexv1.SpanRepair{Span: repair.Span.Proto(), Owner: repair.Cell.String(), Outcome: repair.Outcome})
		if repair.Outcome != cellindexv1.SpanRecovery_KEPT {
			plan.LossyOwners = unite(plan.LossyOwners, []string{repair.Cell.String()})
		}
	}
	return plan
}

// applySpanRepair does not report a failure as a refusal, because earlier assignments remain.
func (l *leader) applySpanRepair(ctx context.Context, repair ownership.Repair) error {
	for _, assignment := range repair.Assignments {
		_, err := callDataCell(ctx, l, assignment.Recipient, func(ctx context.Context, cell peerpb.TransferServiceClient) (*peerpb.AssignSpanResponse, error) {
			return cell.AssignSpan(ctx, assignment.Proto())
		})
		if err != nil {
			return fmt.Errorf("repair span %v in %v: %s; repeat the command", repair.Span, assignment.Recipient, err.Error())
		}
	}
	return nil
}
