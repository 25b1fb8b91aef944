// Package recovery restarts a cell that has lost its majority for good, as a new incarnation: from a replica,
// an archived replica, a backup or nothing. This can lose acknowledged writes, so only an operator starts it.
//
// Every Source takes the same steps:
//
//  1. Inspect the replicas on all nodes, and refuse while the old majority is known to run.
//  2. Plan: select the state, number the incarnation, and correct the ownership against the rest of the
//     region, because the lost writes can include steps of a move.
//  3. Check that the operator has accepted each risk of the plan.
//  4. Fence the earlier incarnations on most nodes. Every refusal precedes this step.
//  5. Start the replicas with the effects of InitialState.
package recovery

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	cellbackup "github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/cell/locationcheck"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/control/backup"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/rpc/fence"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// Region is a recent observation of a region, and the means to call its nodes.
type Region struct {
	Pool *transport.Pool
	// Fences includes those of the reachable nodes.
	Fences *fence.Store
	// Map is the newest that a reachable node holds.
	Map       *routing.Map
	Cells     []*status.CellView
	WallClock func() time.Time
}

// Restart is the plan of a new incarnation.
type Restart struct {
	// Summary lacks the voters unless the source is a replica or an archive.
	Summary *cellindexv1.CellRecoveryPlan

	region        Region
	inventory     cellInventory
	source        Source
	state         sourceState
	ownership     ownership.Recovery
	undatedCopies routing.SpanSet
	verdict       locationcheck.Verdict
	// backupEnd is zero unless the source is a replica or an archive, and the backup is readable.
	backupEnd cellbackup.End
	// Fence sets these. wallClock is corrected by the other nodes.
	wallClock func() time.Time
	proposals []*peerpb.FenceProposal
}

// PlanRestart changes nothing.
func (r Region) PlanRestart(ctx context.Context, id routing.CellID, source Source) (*Restart, error) {
	return r.planFrom(ctx, r.inspectRegion(ctx, id), source)
}

func (r Region) planFrom(ctx context.Context, inventory cellInventory, source Source) (_ *Restart, err error) {
	p := &Restart{region: r, inventory: inventory, source: source}
	if p.state, err = source.selectState(ctx, r, &p.inventory); err != nil {
		return nil, err
	}
	p.Summary = p.inventory.describeRestart(p.state)
	p.Summary.Incarnation = p.inventory.chooseIncarnation(p.state, r.Map.Version())
	if err := r.checkLoss(ctx, p.inventory, p.Summary); err != nil {
		return nil, err
	}
	if err := p.correctOwnership(ctx); err != nil {
		return nil, err
	}
	p.compareWithBackup(ctx)
	p.checkLocations(ctx, 0)
	p.Summary.NeedsOwnerConfirmation = p.findNewestRetention().GetHandovers().GetEpoch() != 0
	return p, nil
}

func (s cellInventory) describeRestart(state sourceState) *cellindexv1.CellRecoveryPlan {
	members := s.addMappedVoters(s.findNewestDescriptor().GetMembers())
	summary := state.summary.CloneVT()
	summary.Cell, summary.ProtocolVersion = s.cell.String(), peerpb.CurrentProtocol
	summary.Replicas = s.describeReplicas(members)
	for _, member := range members {
		if member.IsVoter() && member.Node != summary.Source.GetNode() {
			summary.DiscardedNodes = append(summary.DiscardedNodes, member.Node)
		}
	}
	summary.DiscardedNodes = sortAndCompact(summary.DiscardedNodes)
	if affected := summary.AffectedBuckets; affected != nil {
		// Only a committed entry of the latest incarnation dates the loss. A replaced leader or
		// a discarded majority can append entries after its successor has acknowledged writes.
		lastEntry, err := cell.ParseLastEntryTime(state.committedWrites)
		affected.Since = nil
		if err == nil && !lastEntry.Wall.IsZero() && uint64(state.Incarnation) >= s.findLatestIncarnation() {
			affected.Since = timestamppb.New(lastEntry.Wall)
		}
	}
	return summary
}

// chooseIncarnation returns the number that follows every known one. Without a replica, an incarnation that no
// fence records can be unknown, so the number also exceeds all that a map up to mapVersion has allowed. That
// leaves room for over 900 recoveries between two maps.
func (s cellInventory) chooseIncarnation(state sourceState, mapVersion routing.Version) uint64 {
	const incarnationsPerVersion, versionsPerEpoch = 1_000, 1_000_000_000
	var minimum uint64
	if next := mapVersion.Next(); state.replica == nil {
		minimum = (next.ControlEpoch*versionsPerEpoch + next.Sequence) * incarnationsPerVersion
	}
	return cell.AlignIncarnation(minimum, s.findPreviousIncarnation(state))
}

// findPreviousIncarnation returns the highest known one, even if it has never started.
func (s cellInventory) findPreviousIncarnation(state sourceState) uint64 {
	return max(s.findNewestDescriptor().GetIncarnation(), s.fence.GetIncarnation(),
		uint64(state.Incarnation), cell.FirstIncarnation)
}

// checkLocations sets the verdict. It is final only if storedFence is the incarnation of the plan.
func (p *Restart) checkLocations(ctx context.Context, storedFence uint64) {
	state := locationcheck.State{
		Incarnation: uint64(p.state.Incarnation), CommittedWrites: p.state.committedWrites,
		IsFenced: p.mayHaveSuccessor(),
	}
	if source := p.state.replica; source != nil && source.UncommittedWrites != nil {
		state.UncommittedTerm = source.LastTerm
	}
	evidence := locationcheck.Evidence{
		Limit:         locationcheck.FetchLimit(ctx, p.region.Pool, p.region.Map, p.inventory.cell, storedFence),
		UndatedCopies: p.undatedCopies, Release: p.state.release,
	}
	// A mark only bounds the releases, so it does not refute a proof.
	if p.verdict = locationcheck.Check(state, evidence); p.verdict.Level == locationcheck.Unverified {
		evidence.Release = p.backupEnd.FindReleaseAfter(state.Incarnation, state.CommittedWrites)
		p.verdict = locationcheck.Check(state, evidence)
	}
	p.Summary.FreedLocationRisk, p.Summary.UnverifiedLocationRisk = "", p.verdict.Reason
	if p.verdict.Level == locationcheck.Freed {
		p.Summary.FreedLocationRisk, p.Summary.UnverifiedLocationRisk = p.verdict.Reason, ""
	}
}

// CheckConfirmation returns one refusal that names every risk which the request of the source does not accept.
func (p *Restart) CheckConfirmation() error {
	return refuseAll(p.source.checkConfirmation(p.Summary),
		CheckStoppedNodes(p.Summary.UnreachableNodes, p.source.GetStoppedNodes()),
		p.verdict.CheckRecoveryAccepted(p.source))
}

// Start needs a successful Fence. It calls startReplicas with the first effects of the incarnation.
func (p *Restart) Start(ctx context.Context, startReplicas func(context.Context, kv.Batch) error) error {
	p.checkLocations(ctx, p.Summary.Incarnation)
	if err := p.verdict.CheckAccepted(p.source); err != nil {
		return p.abandonFence(ctx,
			grpcstatus.Errorf(codes.Aborted, "%s is fenced, so repeat the command: %v", p.inventory.cell, err))
	}
	startTime := max(p.wallClock().UnixNano(), p.proposals[len(p.proposals)-1].Time)
	effects, err := InitialState{
		SourceEffects: p.state.effects, Ownership: p.ownership, Retention: p.findNewestRetention(), Verdict: p.verdict,
		Incarnation: p.Summary.Incarnation, StartTime: startTime, FenceProposals: p.proposals,
		AcceptsFreedLocations: p.source.GetAcceptFreedLocations(),
	}.Encode()
	if err == nil {
		err = startReplicas(ctx, effects)
	}
	p.Summary.Applied = err == nil
	return err
}

func (p *Restart) findNewestRetention() *cellindexv1.RetentionSettings {
	return p.region.findNewestRetention(p.inventory)
}

// findNewestRetention returns nil if the settings were never changed. A command can have
// reached only the recovered cell, so each readable copy of it counts.
func (r Region) findNewestRetention(s cellInventory) *cellindexv1.RetentionSettings {
	state := peerpb.ReadSettings(r.Map.ControlBackup())
	for _, inspected := range s.copies {
		if settings, err := cell.ParseSettings(inspected.State); err == nil {
			state.Retention = cell.MergeRetention(state.Retention, settings.Retention)
		}
	}
	return backup.Observation{State: state, Cells: r.Cells, PauseRevision: r.Fences.GetPauseRevision()}.FindRetention()
}

// InitialState is what every new incarnation writes on top of its source, also in a restored region.
type InitialState struct {
	// SourceEffects come first. They complete a source that has no store.
	SourceEffects kv.Batch
	Ownership     ownership.Recovery
	// Retention is nil if the source keeps its settings.
	Retention *cellindexv1.RetentionSettings
	Verdict   locationcheck.Verdict
	// AcceptsFreedLocations is the flag of the command.
	AcceptsFreedLocations bool
	// StartTime is the Unix time in nanoseconds before which Incarnation serves no call. Both are 0 in a new region.
	Incarnation uint64
	StartTime   int64
	// FenceProposals are those of the fence of Incarnation.
	FenceProposals []*peerpb.FenceProposal
}

// Encode returns the first effects of the incarnation.
func (s InitialState) Encode() (kv.Batch, error) {
	effects, err := cell.RecoveryEffects(s.Ownership)
	if s.Retention != nil {
		err = errors.Join(err,
			cell.WriteRecoveredRetention(&effects, s.Retention, s.Incarnation, s.StartTime, s.FenceProposals...))
	}
	err = errors.Join(err, s.Verdict.AppendProof(&effects, s.AcceptsFreedLocations))
	return slices.Concat(s.SourceEffects, effects), err
}
