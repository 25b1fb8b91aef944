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
	return s.hasIntactMajority() && s.findNewestDescriptor().Incarnation < s.fence.GetIncarnation()
}

// recoverFencedMajority archives the majority, which is the only way to stop it. It chooses
// the source afterwards, so that the source has every acknowledged write.
func (r Region) recoverFencedMajority(
	ctx context.Context, initial plan, request *cellindexv1.RecoverCellRequest,
) (*cellindexv1.CellRecoveryPlan, error) {
	s := initial.inventory
	earlierArchives := r.inspectArchives(ctx, s)
	if err := r.archiveCell(ctx, initial, request); err != nil {
		return nil, err
	}
	recovery, err := r.planFromArchivedMajority(ctx, s, earlierArchives, request)
	if err != nil {
		return nil, fmt.Errorf("%s: run 'cellindex cell recover %s --from-archive'",
			grpcstatus.Convert(err).Message(), s.cell)
	}
	return r.startIncarnation(ctx, recovery)
}

// inspectArchives covers the nodes that answered for s.
func (r Region) inspectArchives(ctx context.Context, s cellInventory) cellInventory {
	return r.inspectDirectories(ctx, s.cell, s.listReachableNodes(), peerpb.HostServiceClient.InspectArchives)
}

// planFromArchivedMajority takes both inventories from before the replicas were archived. A sequence
// does not identify a replica's archive, because the node chooses another if an earlier archive has it.
func (r Region) planFromArchivedMajority(
	ctx context.Context, s, earlierArchives cellInventory, request *cellindexv1.RecoverCellRequest,
) (plan, error) {
	archives := r.inspectArchives(ctx, earlierArchives)
	archives.copies = slices.DeleteFunc(archives.copies, func(c replicaCopy) bool {
		return c.OpenError != "" || slices.ContainsFunc(earlierArchives.copies, c.isSameDirectory) ||
			!slices.ContainsFunc(s.copies, c.isSameReplica)
	})
	for _, c := range s.copies {
		if c.isIntactVoter(s.findNewestDescriptor()) && !slices.ContainsFunc(archives.copies, c.isSameReplica) {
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

func (c replicaCopy) isSameReplica(other replicaCopy) bool {
	return c.node.Name == other.node.Name && c.Manifest.GetReplicaId() == other.Manifest.GetReplicaId() &&
		c.Manifest.GetCell().GetIncarnation() == other.Manifest.GetCell().GetIncarnation()
}
