package peerpb

// MinVoterCount voters survive the loss of one. A cell has fewer after a recovery.
const MinVoterCount = 3

// FindMember returns the member with replicaID, or nil.
func (d *CellDescriptor) FindMember(replicaID uint64) *Member {
	for _, member := range d.GetMembers() {
		if member.ReplicaId == replicaID {
			return member
		}
	}
	return nil
}

// FindMemberOn returns the first of members that is on node, or nil.
func FindMemberOn(members []*Member, node string) *Member {
	for _, member := range members {
		if member.Node == node {
			return member
		}
	}
	return nil
}

// IsVoter reports whether m exists and votes in either half of the configuration.
func (m *Member) IsVoter() bool {
	return m != nil && m.Role != Member_LEARNER
}
