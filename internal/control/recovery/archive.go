package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// NewestArchive as RecoverCellRequest.Archive selects the most complete archived replica.
const NewestArchive = "newest"

// recoverArchive replaces the replicas of a cell, which may be serving, by an archived one.
// They are archived in turn, so the same command undoes or completes it.
func (r Region) recoverArchive(
	ctx context.Context, id routing.CellID, request *cellindexv1.RecoverCellRequest,
) (*cellindexv1.CellRecoveryPlan, error) {
	fence := r.Fences.GetFence(id)
	recovery, err := r.planArchiveRecovery(ctx, id, fence, request)
	if err != nil || request.DryRun {
		return recovery.summary, err
	}
	if err := r.archiveCell(ctx, recovery, request); err != nil {
		return nil, err
	}
	incarnation := recovery.descriptor.Incarnation
	// The cell can have changed its spans until now.
	request = request.CloneVT()
	request.SourceNode, request.Archive = recovery.source.node.Name, recovery.source.Archive
	recovery, err = r.planArchiveRecovery(ctx, id, fence, request)
	if err != nil {
		return nil, fmt.Errorf("the replicas of %s are archived, so recover it from one of them: %s",
			id, grpcstatus.Convert(err).Message())
	}
	recovery.descriptor.Incarnation, recovery.summary.Incarnation = incarnation, incarnation
	if err := cell.BindIncarnationStart(&recovery.effects, incarnation); err != nil {
		return nil, err
	}
	return r.startIncarnation(ctx, recovery)
}

// archiveCell checks request, fences the cell for recovery, and has every node archive its replicas.
func (r Region) archiveCell(ctx context.Context, recovery plan, request *cellindexv1.RecoverCellRequest) error {
	if err := checkRecoveryRequest(recovery.summary, request); err != nil {
		return err
	}
	s := recovery.inventory
	s.mayBeServing = true
	if err := r.fenceCell(ctx, s, recovery.descriptor.Incarnation, recovery.effects, recovery.fork); err != nil {
		return err
	}
	// A replica that misses this call is archived when it learns of the new incarnation.
	peer.CallAll(ctx, r.Pool, r.Map.Nodes(), inspectionTimeout, func(
		ctx context.Context, node routing.Node, connection *grpc.ClientConn,
	) (*peerpb.ArchiveReplicasResponse, error) {
		return peerpb.NewHostServiceClient(connection).ArchiveReplicas(ctx, r.newTarget(node, s.cell))
	})
	return nil
}

// planArchiveRecovery takes the fence that the cell had before this recovery.
func (r Region) planArchiveRecovery(
	ctx context.Context, id routing.CellID, fence *peerpb.Fence, request *cellindexv1.RecoverCellRequest,
) (plan, error) {
	node, archive := request.SourceNode, request.Archive
	s := r.inspectRegion(ctx, id)
	s.fence = fence
	archives := r.inspectDirectories(ctx, id, r.Map.Nodes(), peerpb.HostServiceClient.InspectArchives)
	s.copies = slices.Concat(s.copies, archives.copies)
	archives.copies = slices.DeleteFunc(archives.copies, func(c replicaCopy) bool {
		return archive != NewestArchive && c.Archive != archive
	})
	source, found := archives.findMostCompleteCopy(node)
	if !found {
		return plan{}, newRefusal("%s has no readable archive %q on %s",
			id, archive, cmp.Or(node, "any reachable node"))
	}
	recovery := s.newPlan(source)
	if err := r.checkLoss(ctx, s, recovery.summary); err != nil {
		return plan{}, err
	}
	if err := r.completeSource(ctx, &recovery, request); err != nil {
		return plan{}, err
	}
	latest, _ := s.findMostCompleteCopy("")
	archived, archivedErr := recovery.source.parseState(id)
	current, currentErr := latest.parseState(id)
	err := errors.Join(archivedErr, currentErr)
	switch {
	case err != nil:
	case compareCompleteness(latest, source) == 0 || s.isFenced(latest):
		archived.IsFenced = s.isFenced(source)
		recovery.effects, err = r.correctOwnership(ctx, archived, recovery.summary)
	default:
		recovery.effects, err = revertOwnership(current.State, archived.State)
	}
	if err == nil {
		err = r.protectLocations(ctx, s, &recovery, request)
	}
	return recovery, err
}

func revertOwnership(current, archived *ownership.State) (kv.Batch, error) {
	recovery, err := ownership.Revert(current, archived)
	if err != nil {
		return nil, newRefusal("%v: read its buckets with 'cellindex cell export-archive'", err)
	}
	return cell.RecoveryEffects(recovery)
}
