package node

import (
	"context"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/node/replicahost"
)

// hostService adds to the host's methods what concerns span time.
type hostService struct {
	*replicahost.Host
	node *Node
}

// RecoverReplica makes span time jump even if a node of the previous release has planned the recovery.
func (s hostService) RecoverReplica(
	ctx context.Context, request *peerpb.RecoverReplicaRequest,
) (*peerpb.RecoverReplicaResponse, error) {
	request.Effects = cell.MarkRecovery(request.Effects)
	return s.Host.RecoverReplica(ctx, request)
}
