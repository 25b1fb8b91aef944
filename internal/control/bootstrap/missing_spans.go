package bootstrap

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// coverMissingSpans handles the owner of each span of which the staged cells have no copy. In a running region,
// the move can have ended between two listings, so the owner advances to a later end. Without one, the span is a loss.
func (r *regionRestore) coverMissingSpans(ctx context.Context) (needsStaging bool, _ error) {
	_, err := r.recoverOwnership()
	missing, found := errors.AsType[*ownership.MissingCopyError](err)
	if !found {
		return false, err
	}
	coveredOwners := map[routing.CellID]bool{}
	for _, route := range missing.Spans {
		if coveredOwners[route.Cell] {
			continue
		}
		coveredOwners[route.Cell] = true
		ownerIndex, isListed := slices.BinarySearchFunc(r.cells, route.Cell,
			func(c restoredCell, id routing.CellID) int { return cmp.Compare(c.ID, id) })
		if !isListed {
			// The new cell changes the placement of the others.
			if err := r.insertCell(ownerIndex, route.Cell); err != nil {
				return false, err
			}
			needsStaging = true
		}
		owner := &r.cells[ownerIndex]
		switch end, hasAdvanced, err := r.stored.FindLaterEnd(ctx, owner.ID, owner.End); {
		case err != nil:
			return false, err
		case hasAdvanced:
			owner.End, needsStaging = end, true
		default:
			owner.AddSpanLoss(owner.ID, route.Span)
			owner.lacksSpan = true
		}
	}
	return needsStaging, nil
}

// insertCell adds an empty cell that only the records of other cells name.
func (r *regionRestore) insertCell(index int, id routing.CellID) (err error) {
	added := restoredCell{Cell: routing.Cell{ID: id, Nodes: r.sourceMap.DataCells()[0].Nodes}}
	r.sourceMap, err = r.sourceMap.Apply(routing.Change{SetCells: []routing.Cell{added.Cell}})
	r.cells = slices.Insert(r.cells, index, added)
	return errors.Join(err, r.cells[index].setEnd(backup.End{}))
}
