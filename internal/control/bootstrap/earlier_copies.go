package bootstrap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// addEarlierCopies gives each span of which the staged cells have no copy the last state from the backup of a former
// owner, if one has it. The owner of each such span must have a Loss.
func (r *regionRestore) addEarlierCopies(ctx context.Context) error {
	states, err := r.parseStates()
	if err != nil {
		return err
	}
	_, err = ownership.RecoverAll(states, slices.Collect(r.sourceMap.Routes()))
	missing, isMissing := errors.AsType[*ownership.MissingCopyError](err)
	if !isMissing {
		return err
	}
	copies, err := r.findEarlierCopies(ctx, states, missing.Spans)
	if err != nil || len(copies) == 0 {
		return err
	}
	slices.SortStableFunc(copies, func(a, b *peerpb.EarlierCopy) int { return cmp.Compare(b.Epoch, a.Epoch) })
	for _, route := range missing.Spans {
		ownerIndex := slices.IndexFunc(r.cells, func(c restoredCell) bool { return c.ID == route.Cell })
		remaining := routing.NewSpanSet(route.Span)
		for _, dispute := range states[ownerIndex].Disputes {
			remaining = remaining.Subtract(routing.NewSpanSet(dispute.Span))
		}
		for _, earlier := range copies {
			span, err := routing.ParseSpan(earlier.Span)
			if err != nil {
				return err
			}
			for _, part := range remaining.Intersect(routing.NewSpanSet(span)) {
				clipped := earlier.CloneVT()
				clipped.Span = part.Proto()
				r.cells[ownerIndex].AddEarlierCopy(route.Cell, part, clipped)
			}
			remaining = remaining.Subtract(routing.NewSpanSet(span))
		}
	}
	return cmp.Or(r.placeCells(), r.stageCells(ctx))
}

// findEarlierCopies has the first node of each cell that has owned a part of missing search its backup.
func (r *regionRestore) findEarlierCopies(
	ctx context.Context, states []ownership.ReplicaState, missing []routing.Route,
) ([]*peerpb.EarlierCopy, error) {
	copiesByCell := make([][]*peerpb.EarlierCopy, len(r.cells))
	search := func(ctx context.Context, _ int, node initialNode) error {
		for i, restored := range r.cells {
			request := &peerpb.FindEarlierCopiesRequest{End: restored.Point}
			if restored.Point == nil || restored.Nodes[0] != node.report.Name {
				continue
			}
			for _, route := range missing {
				hasOwned := func(record ownership.Record) bool { return record.Span.Overlaps(route.Span) }
				if slices.ContainsFunc(states[i].Records, hasOwned) {
					request.Spans = append(request.Spans, route.Span.Proto())
				}
			}
			if len(request.Spans) == 0 {
				continue
			}
			found, err := peerpb.NewCellBackupServiceClient(node.connection).FindEarlierCopies(ctx, request)
			if err != nil {
				return fmt.Errorf("search the backup of %v on %s: %s",
					restored.ID, node.report.Name, status.Convert(err).Message())
			}
			copiesByCell[i] = found.Copies
		}
		return nil
	}
	err := concurrent.ForEach(ctx, maxConcurrentNodes, r.nodes, search)
	return slices.Concat(copiesByCell...), err
}
