package bootstrap

import (
	"context"
	"errors"
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// maxStagingCount bounds the repetitions for a running source whose spans keep moving.
const maxStagingCount = 8

// coverMissingSpans handles the owner of each span of which the staged cells have no copy. In a running region,
// the move can have ended between two listings, so the owner advances to a later end. Without one, the span is a loss.
func coverMissingSpans(
	ctx context.Context, stored *backup.Region, source *routing.Map, cells []restoredCell,
) (needsStaging bool, _ error) {
	_, err := recoverOwnership(source, cells)
	missing, found := errors.AsType[*ownership.MissingCopyError](err)
	if !found {
		return false, err
	}
	for i := range cells {
		owner := &cells[i]
		index := slices.IndexFunc(missing.Spans, func(route routing.Route) bool { return route.Cell == owner.ID })
		if index < 0 {
			continue
		}
		switch end, hasAdvanced, err := stored.FindLaterEnd(ctx, owner.ID, owner.End); {
		case err != nil:
			return false, err
		case hasAdvanced:
			owner.End, needsStaging = end, true
		default:
			owner.AddSpanLoss(owner.ID, missing.Spans[index].Span)
			owner.lacksSpan = true
		}
	}
	return needsStaging, nil
}
