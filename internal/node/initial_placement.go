package node

import (
	"context"
	"errors"
	"io/fs"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// initialPlacementName is the file from which an interrupted init resumes.
const initialPlacementName = "initial-placement"

// writeInitialPlacement does nothing if placement is nil.
func (n *Node) writeInitialPlacement(placement *peerpb.InitialPlacement) error {
	content, err := placement.MarshalVT()
	if placement == nil || err != nil {
		return err
	}
	return atomicfile.WriteChecksummed(n.config.FS, n.directory.Path(initialPlacementName), content)
}

// readInitialPlacement returns nil if the file is absent or damaged. The region ID covers
// the placement, so init then either computes the same one or refuses to resume.
func (n *Node) readInitialPlacement() *peerpb.InitialPlacement {
	content, err := atomicfile.ReadChecksummed(n.config.FS, n.directory.Path(initialPlacementName))
	placement := &peerpb.InitialPlacement{}
	if err != nil || placement.UnmarshalVT(content) != nil {
		return nil
	}
	return placement
}

// DeleteInitialPlacement implements peerpb.NodeServiceServer.
func (s *nodeService) DeleteInitialPlacement(
	_ context.Context, request *peerpb.DeleteInitialPlacementRequest,
) (*peerpb.DeleteInitialPlacementResponse, error) {
	n := s.node
	if current := n.maps.Current(); current == nil || current.RegionID() != request.RegionId {
		return nil, status.Errorf(codes.FailedPrecondition, "the node has no map of region %s", request.RegionId)
	}
	path := n.directory.Path(initialPlacementName)
	if err := n.config.FS.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return &peerpb.DeleteInitialPlacementResponse{}, atomicfile.SyncDirectory(n.config.FS, n.config.FS.PathDir(path))
}
