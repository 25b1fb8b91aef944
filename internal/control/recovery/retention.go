package recovery

import (
	"context"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/control/status"
)

// protectLocations gives the new incarnation the newest retention settings. Unless request is a dry
// run or accepts it, it refuses a source whose locations the cell may since have delivered as garbage.
func (r Region) protectLocations(
	ctx context.Context, inventory cellInventory, recovery *plan, request *cellindexv1.RecoverCellRequest,
) error {
	newest := r.findNewestRetention(inventory)
	if newest != nil {
		if err := cell.WriteRecoveredRetention(&recovery.effects, newest, r.WallClock()); err != nil {
			return err
		}
	}
	source := backup.EarlierState{
		RegionID:    r.Map.RegionID(),
		Cell:        inventory.cell,
		Incarnation: recovery.source.Manifest.Cell.Incarnation,
		Writes:      recovery.source.getCommittedState(),
	}
	source.HasUnprotectedEntries = recovery.source.hasUncommittedWrites() && !r.isAwaited(inventory, recovery.source)
	risk := source.CheckLocations(ctx, newest, r.WallClock())
	if risk == nil {
		return nil
	}
	recovery.summary.FreedLocationRisk = risk.Error()
	if request.DryRun || request.AcceptFreedLocations {
		return cell.MarkDeliveryLoss(&recovery.effects, r.WallClock())
	}
	return newRefusal("the replica on %s can reference freed locations: %v. Use 'cellindex cell restore' "+
		"if the cell has a later backup, or pass --accept-freed-locations", recovery.source.node.Name, risk)
}

func (c replicaCopy) hasUncommittedWrites() bool {
	return slices.ContainsFunc(index.SpanRanges(routing.FullSpan), func(bounds kv.Range) bool {
		return slices.Contains(c.UncommittedKeyspaces, bounds.Start[0])
	})
}

// isAwaited reports whether every leader of the spans of source has waited for it before it called a location
// unreferenced. One waits only for the members of its own cell, and only from protocol version 4.
func (r Region) isAwaited(inventory cellInventory, source replicaCopy) bool {
	state, err := source.parseState(inventory.cell)
	if err != nil || !inventory.wasMember(source) || !source.Manifest.Cell.SupportsProtocol(peerpb.ProtocolV4) {
		return false
	}
	return !slices.ContainsFunc(state.Records, func(record ownership.Record) bool {
		hasMoved := func(route routing.Route) bool { return route.Epoch > record.Epoch || r.mayHaveMoved(route) }
		return record.Cell == inventory.cell &&
			slices.ContainsFunc(slices.Collect(r.Map.RoutesIn(record.Span)), hasMoved)
	})
}

// mayHaveMoved reports whether route announces a move whose destination cannot show that it is unfinished.
// Most nodes store the announcement before a move starts, but all reachable ones can miss its end.
func (r Region) mayHaveMoved(route routing.Route) bool {
	isServing := func(view *status.CellView) bool { return view.ID == route.MoveDestination && view.Status.Serving }
	return route.MoveDestination != 0 &&
		(!slices.ContainsFunc(r.Cells, isServing) || r.Fences.GetIncarnation(route.MoveDestination) != 0)
}

// findNewestRetention returns nil if the settings were never changed. A command can have
// reached only the recovered cell, so each readable copy of it counts.
func (r Region) findNewestRetention(inventory cellInventory) *cellindexv1.RetentionSettings {
	newest := status.FindNewestRetention(peerpb.ReadSettings(r.Map.ControlBackup()).Retention, r.Cells)
	for _, inspected := range inventory.copies {
		if settings, err := cell.ParseSettings(inspected.State); err == nil {
			newest = cell.MergeRetention(newest, settings.Retention)
		}
	}
	return newest
}
