package node

import (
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
