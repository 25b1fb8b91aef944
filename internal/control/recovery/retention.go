package recovery

import (
	"context"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/backup"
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
	isMember := slices.ContainsFunc(r.Map.CellNodes(inventory.cell),
		func(node routing.Node) bool { return node.Name == recovery.source.node.Name })
	isAwaited := isMember || inventory.isFenced(recovery.source)
	source.HasUnprotectedEntries = len(recovery.source.State) > len(source.Writes) &&
		(!isAwaited || !recovery.source.Manifest.Cell.SupportsProtocol(peerpb.ProtocolV4))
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
