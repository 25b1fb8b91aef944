package bootstrap

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// addEarlierCopies gives each span whose owner has a Loss the last state from the backup of a former owner, if that is
// newer than every staged copy.
func (r *regionRestore) addEarlierCopies(ctx context.Context) error {
	states, err := r.parseStates()
	if err != nil {
		return err
	}
	outdated := slices.DeleteFunc(ownership.ListOutdatedSpans(states, slices.Collect(r.sourceMap.Routes())),
		func(span ownership.OutdatedSpan) bool {
			ownerIndex := r.findCellIndex(span.Owner)
			return ownerIndex < 0 || r.cells[ownerIndex].Loss == nil
		})
	if len(outdated) == 0 {
		return nil
	}
	copies, err := r.findEarlierCopies(ctx, states, outdated)
	if err != nil {
		return err
	}
	slices.SortStableFunc(copies, func(a, b *peerpb.EarlierCopy) int { return cmp.Compare(b.Epoch, a.Epoch) })
	needsStaging := false
	for _, target := range outdated {
		ownerIndex := r.findCellIndex(target.Owner)
		remaining := routing.NewSpanSet(target.Span)
		for _, dispute := range states[ownerIndex].Disputes {
			remaining = remaining.Subtract(routing.NewSpanSet(dispute.Span))
		}
		for _, move := range states[ownerIndex].Outgoing {
			remaining = remaining.Subtract(routing.NewSpanSet(move.Span))
		}
		for _, earlier := range copies {
			span, err := routing.ParseSpan(earlier.Span)
			if err != nil {
				return err
			}
			if routing.Epoch(earlier.Epoch) <= target.CopyEpoch {
				break
			}
			for _, part := range remaining.Intersect(routing.NewSpanSet(span)) {
				clipped := earlier.CloneVT()
				clipped.Span, needsStaging = part.Proto(), true
				r.cells[ownerIndex].AddEarlierCopy(target.Owner, part, clipped)
			}
			remaining = remaining.Subtract(routing.NewSpanSet(span))
		}
	}
	if !needsStaging {
		return nil
	}
	return cmp.Or(r.placeCells(), r.stageCells(ctx))
}

// findCellIndex returns -1 for a cell that r.cells lacks.
func (r *regionRestore) findCellIndex(id routing.CellID) int {
	return slices.IndexFunc(r.cells, func(c restoredCell) bool { return c.ID == id })
}

// findEarlierCopies has the first node of each cell that has owned a part of outdated search its backup.
// The first node of the first cell searches those of the removed cells.
func (r *regionRestore) findEarlierCopies(
	ctx context.Context, states []ownership.ReplicaState, outdated []ownership.OutdatedSpan,
) ([]*peerpb.EarlierCopy, error) {
	requestsByNode := map[string][]*peerpb.FindEarlierCopiesRequest{}
	addRequest := func(node string, end *peerpb.RestorePoint, records []ownership.Record) {
		request := &peerpb.FindEarlierCopiesRequest{End: end}
		for _, target := range outdated {
			hasOwned := func(record ownership.Record) bool { return record.Span.Overlaps(target.Span) }
			if slices.ContainsFunc(records, hasOwned) {
				request.Spans = append(request.Spans, target.Span.Proto())
			}
		}
		if end != nil && len(request.Spans) > 0 {
			requestsByNode[node] = append(requestsByNode[node], request)
		}
	}
	for i, restored := range r.cells {
		addRequest(restored.Nodes[0], restored.Point, states[i].Records)
	}
	removed, err := r.stored.ListRemovedEnds(ctx, r.sourceMap)
	if err != nil {
		return nil, err
	}
	for _, end := range removed {
		addRequest(r.cells[0].Nodes[0], end, []ownership.Record{{Span: routing.FullSpan}})
	}
	copiesByNode := make([][]*peerpb.EarlierCopy, len(r.nodes))
	search := func(ctx context.Context, i int, node initialNode) error {
		for _, request := range requestsByNode[node.report.Name] {
			found, err := peerpb.NewCellBackupServiceClient(node.connection).FindEarlierCopies(ctx, request)
			if err != nil {
				return fmt.Errorf("search the backup of %v on %s: %s",
					routing.CellID(request.End.CellId), node.report.Name, status.Convert(err).Message())
			}
			copiesByNode[i] = append(copiesByNode[i], found.Copies...)
		}
		return nil
	}
	err = concurrent.ForEach(ctx, maxConcurrentNodes, r.nodes, search)
	return slices.Concat(copiesByNode...), err
}
