package peerpb

import (
	"cmp"
	"slices"
)

// IsNewerThan orders descriptors by incarnation, then by version. Either may be
// nil, which is older than every descriptor.
func (d *CellDescriptor) IsNewerThan(other *CellDescriptor) bool {
	return cmp.Or(
		cmp.Compare(d.GetIncarnation(), other.GetIncarnation()),
		cmp.Compare(d.GetVersion(), other.GetVersion()),
	) > 0
}

// ListVoters returns the members that vote in either half of the configuration.
func (d *CellDescriptor) ListVoters() []*Member {
	return slices.DeleteFunc(slices.Clone(d.GetMembers()), func(member *Member) bool { return !member.IsVoter() })
}
