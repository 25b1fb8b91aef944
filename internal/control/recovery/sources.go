package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/cell/locationcheck"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// NewestArchive as RecoverCellRequest.Archive selects the most complete archived replica.
const NewestArchive = "newest"

// Source is an operator's request to restart a cell from one kind of state.
type Source interface {
	locationcheck.Acceptance
	GetStoppedNodes() []string
	// selectState refuses if s shows that the cell does not need this source. It adds to s what it inspects.
	selectState(ctx context.Context, r Region, s *cellInventory) (sourceState, error)
	// checkConfirmation covers the confirmations that only this source needs.
	checkConfirmation(summary *cellindexv1.CellRecoveryPlan) error
}

// sourceState is the state from which an incarnation starts.
type sourceState struct {
	ownership.ReplicaState
	// summary has the fields that describe the source.
	summary *cellindexv1.CellRecoveryPlan
	// committedWrites and release are for locationcheck.
	committedWrites kv.Batch
	release         error
	// effects are InitialState.SourceEffects.
	effects kv.Batch
	// replica is nil unless the source is a replica or an archive.
	replica *replicaCopy
	// serving is the ownership of a later state that may still serve, or nil. The restart then changes no owner.
	serving *ownership.State
}

// replicaSource is the most complete replica of a cell without a majority.
type replicaSource struct {
	*cellindexv1.RecoverCellRequest
}

func (request replicaSource) selectState(ctx context.Context, r Region, s *cellInventory) (sourceState, error) {
	source, found := s.findMostCompleteCopy(request.SourceNode)
	if !found {
		return sourceState{}, newRefusal("%s has no readable replica on %s; "+
			"if every replica is lost, use 'cellindex cell restore', or 'cellindex cell recreate' without a backup",
			s.cell, cmp.Or(request.SourceNode, "any reachable node"))
	}
	if current := s.findNewestDescriptor(); s.hasIntactMajority() {
		return sourceState{}, newRefusal(
			"%s needs no recovery: the replicas on %s are a majority of its %d voters, and none is suspect",
			s.cell, strings.Join(s.listIntactVoters(current), ", "), len(current.ListVoters()))
	}
	return request.readState(ctx, r, *s, source)
}

// readState omits the uncommitted writes of source if the request says so.
func (request replicaSource) readState(
	ctx context.Context, r Region, s cellInventory, source replicaCopy,
) (state sourceState, err error) {
	if err := s.checkUpgraded(s.newDescriptor(source, 0).Members); err != nil {
		return state, err
	}
	writes := source.UncommittedWrites
	if writes != nil && request.UncommittedAction == cellindexv1.UncommittedWrites_DISCARD {
		if source, err = r.discardUncommitted(ctx, s, source); err != nil {
			return state, err
		}
	}
	state.summary = &cellindexv1.CellRecoveryPlan{
		Source: source.describe(), Voters: []string{source.node.Name},
		AffectedBuckets: source.Content, UncommittedWrites: writes,
	}
	state.replica, state.committedWrites = &source, source.State[:source.CommittedStateSize]
	state.ReplicaState, err = source.parseState(s.cell)
	return state, err
}

func (request replicaSource) checkConfirmation(summary *cellindexv1.CellRecoveryPlan) error {
	var backupErr error
	if summary.NewerBackup != "" && request.SourceNode == "" {
		backupErr = fmt.Errorf("%s. Use 'cellindex cell restore', or name the replica's node in --from",
			summary.NewerBackup)
	}
	return errors.Join(backupErr, checkDiscardedNodes(summary, request.DiscardedNodes),
		CheckUncommittedAction(summary.UncommittedWrites, request.UncommittedAction))
}

// archiveSource is an archived replica. It replaces the replicas of the cell even if they serve.
type archiveSource struct{ replicaSource }

func (request archiveSource) selectState(ctx context.Context, r Region, s *cellInventory) (sourceState, error) {
	archives := r.inspectDirectories(ctx, s.cell, r.Map.Nodes(), peerpb.HostServiceClient.InspectArchives)
	s.copies, s.mayBeServing = slices.Concat(s.copies, archives.copies), true
	maps.Copy(s.protocolVersions, archives.protocolVersions)
	archives.copies = slices.DeleteFunc(archives.copies, func(c replicaCopy) bool {
		return request.Archive != NewestArchive && c.Archive != request.Archive
	})
	source, found := archives.findMostCompleteCopy(request.SourceNode)
	if !found {
		return sourceState{}, newRefusal("%s has no readable archive %q on %s",
			s.cell, request.Archive, cmp.Or(request.SourceNode, "any reachable node"))
	}
	state, err := request.readState(ctx, r, *s, source)
	latest, _ := s.findMostCompleteCopy("")
	if err != nil || compareCompleteness(latest, source) == 0 || s.isFenced(latest.Manifest.Cell.Incarnation) {
		return state, err
	}
	serving, err := latest.parseState(s.cell)
	state.serving = serving.State
	return state, err
}

// BackupSource is the end of a cell's backup.
type BackupSource struct {
	*cellindexv1.RestoreCellRequest
	State *backup.PastState
	// Writes reproduce the cell.OwnershipKeyspaces of State.
	Writes kv.Batch
	// Release is the locationcheck.Evidence.Release of State.
	Release error
}

func (b BackupSource) selectState(_ context.Context, _ Region, s *cellInventory) (sourceState, error) {
	state := sourceState{ReplicaState: b.State.Ownership, committedWrites: b.Writes, release: b.Release}
	state.summary = &cellindexv1.CellRecoveryPlan{
		BackupTime: timestamppb.New(b.State.Time), AffectedBuckets: b.State.Buckets,
	}
	state.Incarnation = ownership.Incarnation(b.State.Point.Incarnation)
	return state, s.checkNoLaterReplica(b.State.Point)
}

func (BackupSource) checkConfirmation(*cellindexv1.CellRecoveryPlan) error { return nil }

// EmptySource restarts a cell without any bucket.
type EmptySource struct {
	*cellindexv1.RecreateCellRequest
	// Effects are those of a new cell that owns no span.
	Effects kv.Batch
}

func (e EmptySource) selectState(_ context.Context, _ Region, s *cellInventory) (sourceState, error) {
	state := sourceState{ReplicaState: newEmptyState(s.cell), effects: e.Effects}
	state.summary = &cellindexv1.CellRecoveryPlan{}
	return state, s.checkNoLaterReplica(&peerpb.RestorePoint{})
}

func (e EmptySource) checkConfirmation(summary *cellindexv1.CellRecoveryPlan) error {
	return checkDiscardedNodes(summary, e.DiscardedNodes)
}

// checkNoLaterReplica refuses while a replica that reaches end is readable, or may be once it has started.
// An intact backup may replace a corrupt replica, which a recovery uses only as its last choice.
func (s cellInventory) checkNoLaterReplica(end *peerpb.RestorePoint) error {
	for _, c := range s.copies {
		isReplaceable := c.Manifest.Suspicion.GetCorrupt() && end.LastIndex > 0
		if c.LastIndex > 0 && ((c.reachesEnd(end) && !isReplaceable) || s.hasIntactMajority()) {
			return newRefusal("%s has a readable replica on %s, which 'cellindex cell recover' can keep",
				s.cell, c.node.Name)
		}
	}
	if index := slices.IndexFunc(s.copies, replicaCopy.canBecomeReadable); index >= 0 {
		return newRefusal("the replica of %s on %s is not known to be damaged: %s",
			s.cell, s.copies[index].node.Name, s.copies[index].OpenError)
	}
	return nil
}

func checkDiscardedNodes(summary *cellindexv1.CellRecoveryPlan, requested []string) error {
	if actual, expected := sortAndCompact(requested), summary.DiscardedNodes; !slices.Equal(actual, expected) {
		return fmt.Errorf("the request discards the replicas on %v, but recovering %s discards those on %v",
			actual, summary.Cell, expected)
	}
	return nil
}
