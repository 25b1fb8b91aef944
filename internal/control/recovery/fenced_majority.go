package recovery

import (
	"context"
	"fmt"
	"slices"

	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// hasFencedMajority reports whether a majority has returned, after an interrupted recovery,
// on nodes of protocol version 3. Those ignore the fence, so it may be serving.
func (s cellInventory) hasFencedMajority() bool {
	return s.hasIntactMajority() && s.findNewestDescriptor().Incarnation < s.fence
}

// recoverFencedMajority archives the majority, which is the only way to stop it. It chooses
// the source afterwards, so that the source has every acknowledged write.
func (r Region) recoverFencedMajority(
	ctx context.Context, initial plan, request *cellindexv1.RecoverCellRequest,
) (*cellindexv1.CellRecoveryPlan, error) {
	if err := r.archiveCell(ctx, initial, request); err != nil {
		return nil, err
	}
	recovery, err := r.planFromArchivedMajority(ctx, initial.inventory, request)
	if id := initial.inventory.cell; err != nil {
		return nil, fmt.Errorf("%s: run 'cellindex cell recover %s --from-archive'",
			grpcstatus.Convert(err).Message(), id)
	}
	return r.startIncarnation(ctx, recovery)
}

// planFromArchivedMajority takes the inventory from before the replicas were archived.
func (r Region) planFromArchivedMajority(
	ctx context.Context, s cellInventory, request *cellindexv1.RecoverCellRequest,
) (plan, error) {
	archives := r.inspectDirectories(ctx, s.cell, s.listReachableNodes(), peerpb.HostServiceClient.InspectArchives)
	archives.copies = slices.DeleteFunc(archives.copies, func(c replicaCopy) bool {
		return c.OpenError != "" || !slices.ContainsFunc(s.copies, c.isSameDirectory)
	})
	for _, c := range s.copies {
		if c.isIntactVoter(s.findNewestDescriptor()) && !slices.ContainsFunc(archives.copies, c.isSameDirectory) {
			return plan{}, fmt.Errorf("%s has no readable archive of replica %d", c.node.Name, c.Manifest.ReplicaId)
		}
	}
	source, err := archives.chooseSource(request.SourceNode)
	if err != nil {
		return plan{}, err
	}
	recovery := s.newPlan(source)
	err = r.addEffects(ctx, &recovery, request)
	return recovery, err
}

func (c replicaCopy) isSameDirectory(other replicaCopy) bool {
	return c.node.Name == other.node.Name && c.Sequence == other.Sequence
}
