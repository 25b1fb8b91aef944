package datadir

import (
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// NewTarget addresses the replicas of cell on a node of the directory's region.
func (d *Directory) NewTarget(node string, cell routing.CellID) *peerpb.HostTarget {
	return &peerpb.HostTarget{RegionId: d.RegionID(), Node: node, CellId: uint32(cell)}
}

// CheckTarget refuses a call that was meant for another node or region, which
// may once have had this address.
func (d *Directory) CheckTarget(target *peerpb.HostTarget) (routing.CellID, error) {
	cell := routing.CellID(target.GetCellId())
	expected := d.NewTarget(d.NodeName(), cell)
	expected.ContentSpan, expected.TermStarts = target.GetContentSpan(), target.GetTermStarts()
	if expected.RegionId == "" || !target.EqualVT(expected) {
		return 0, status.Errorf(
			codes.FailedPrecondition,
			"call is for %s, expected %s",
			FormatTarget(target),
			FormatTarget(expected),
		)
	}
	return cell, nil
}

// FormatTarget describes target for an error message.
func FormatTarget(target *peerpb.HostTarget) string {
	return fmt.Sprintf(
		"%s on node %q of region %q",
		routing.CellID(target.GetCellId()),
		target.GetNode(),
		target.GetRegionId(),
	)
}
