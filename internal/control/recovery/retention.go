package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// backupEndTimeout outlasts an election of the control cell.
const backupEndTimeout = 5 * time.Second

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
	if err := cell.BindIncarnationStart(&recovery.effects, recovery.descriptor.Incarnation); err != nil {
		return err
	}
	incarnation := recovery.source.Manifest.Cell.Incarnation
	source := backup.EarlierState{
		RegionID:    r.Map.RegionID(),
		Cell:        inventory.cell,
		Incarnation: incarnation,
		Writes:      recovery.source.getCommittedState(),
		Forks:       inventory.listLaterForks(incarnation),
		FetchRecordedEnd: func(ctx context.Context) backup.RecordedEnd {
			controlRecord := r.fetchBackupEnd(ctx, inventory.cell, newest)
			return backup.FetchRecordedEnd(ctx, r.Pool, r.Map, inventory.cell, newest, controlRecord)
		},
	}
	source.HasUnprotectedEntries = recovery.source.UncommittedWrites != nil && !r.isAwaited(inventory, recovery.source)
	state, err := recovery.source.parseState(inventory.cell)
	source.HasMovedSpan = err != nil || r.hasMovedSpan(state.State)
	recovery.fork = inventory.newFork(incarnation, r.findCommitTime(recovery.source), newest)
	risk := source.CheckLocations(ctx, newest, func(wallTime time.Time) time.Duration {
		return measureAge(wallTime, r.WallClock(), inventory.clockPeriods)
	})
	switch isAccepted := request.DryRun || request.AcceptFreedLocations; {
	case risk != nil && !isAccepted:
		return newRefusal("the replica on %s can reference freed locations: %v. Use 'cellindex cell restore' "+
			"if the cell has a later backup, or pass --accept-freed-locations", recovery.source.node.Name, risk)
	case risk == nil:
		return CheckAcceptance(recovery.summary, isAccepted)
	}
	recovery.summary.FreedLocationRisk = risk.Error()
	return nil
}

// fetchBackupEnd returns nil if the control cell does not answer, because a recovery must work without it.
func (r Region) fetchBackupEnd(
	ctx context.Context, id routing.CellID, settings *cellindexv1.RetentionSettings,
) *peerpb.BackupEnd {
	ctx, cancel := context.WithTimeout(ctx, backupEndTimeout)
	defer cancel()
	request := &peerpb.GetBackupEndRequest{
		CellId: uint32(id), EnableTime: settings.GetBackupEnableTime().AsTime().UnixNano(),
	}
	call := func(ctx context.Context, connection *grpc.ClientConn) (*peerpb.BackupEnd, error) {
		return peerpb.NewControlServiceClient(connection).GetBackupEnd(ctx, request)
	}
	end, _ := peer.CallLeader(ctx, peer.NewCaller(r.Pool), peer.TargetIn(r.Map, routing.ControlCell), call)
	return end
}

// findCommitTime returns the time of the last committed entry of source, or zero if it is unknown.
func (r Region) findCommitTime(source replicaCopy) time.Time {
	lastEntry, _ := cell.ParseLastEntryTime(source.getCommittedState()) // An error leaves it zero.
	if lastEntry.IsInitial() {
		return r.WallClock()
	}
	return lastEntry.Wall
}

// describeUndatedCopies returns the FreedLocationRisk of the copies that the time of survivor does not date.
func describeUndatedCopies(
	survivor ownership.ReplicaState, evidence ownership.Evidence, recovery *ownership.Recovery,
) (string, error) {
	spans, err := recovery.ListOutdatedCopies(survivor.State)
	if survivor.Sequence == 0 {
		spans = spans.Union(evidence.ListReplacingCopies(survivor.Cell))
	}
	if err != nil || len(spans) == 0 {
		return "", err
	}
	return fmt.Sprintf("span %v can be served from the copy of a move, "+
		"and its last owner can since have delivered garbage", spans[0]), nil
}

// CheckAcceptance refuses a summary with a FreedLocationRisk, unless isAccepted.
func CheckAcceptance(summary *cellindexv1.CellRecoveryPlan, isAccepted bool) error {
	if summary.FreedLocationRisk == "" || isAccepted {
		return nil
	}
	return newRefusal("the result can reference freed locations: %s. Pass --accept-freed-locations",
		summary.FreedLocationRisk)
}

// isAwaited reports whether every leader of the spans of source has waited for it before it called a location
// unreferenced. One waits only for the members of its own cell, and only from protocol version 4.
func (r Region) isAwaited(inventory cellInventory, source replicaCopy) bool {
	state, err := source.parseState(inventory.cell)
	if err != nil || !inventory.wasMember(source) || !source.Manifest.Cell.SupportsProtocol(peerpb.ProtocolV4) {
		return false
	}
	return !r.hasMovedSpan(state.State)
}

// hasMovedSpan reports whether another cell can have served a span that state owns, after state.
func (r Region) hasMovedSpan(state *ownership.State) bool {
	return slices.ContainsFunc(state.Records, func(record ownership.Record) bool {
		hasMoved := func(route routing.Route) bool { return route.Epoch > record.Epoch || r.mayHaveMoved(route) }
		return record.Cell == state.Cell &&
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
