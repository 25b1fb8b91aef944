package replica

// TermStart is what a leader knew when it was elected.
type TermStart struct {
	Term uint64
	// PreviousIndex is the last entry of the earlier terms.
	PreviousIndex uint64
	// FollowedTerm is the last term whose leader sent this replica a heartbeat since it started,
	// and ReleasedIndex the last entry that this leader no longer retained. Both are 0 without one.
	FollowedTerm, ReleasedIndex uint64
}

// DescribeTermStart returns the zero TermStart unless the replica leads and has applied an entry of its term.
// That holds from StateMachine.BeginTerm on, slightly before the replica serves.
func (r *Replica) DescribeTermStart() (start TermStart) {
	r.executor.readState(func() {
		lead := r.role.leading
		if lead == nil {
			return
		}
		start = TermStart{lead.term, r.log.appliedIndex, r.follower.heartbeatTerm, r.follower.replicatedIndex}
		for ; start.PreviousIndex >= r.log.firstIndex; start.PreviousIndex-- {
			// An applied entry that is not synced yet is from this term.
			if term, err := r.log.Term(start.PreviousIndex); err == nil && term < lead.term {
				break
			}
		}
		if start.PreviousIndex == r.log.appliedIndex {
			start = TermStart{}
		}
	})
	return start
}
