package replica

import "context"

// TermStart is what a leader knew when it was elected.
type TermStart struct {
	Term uint64
	// PreviousIndex is the last entry of the earlier terms.
	PreviousIndex uint64
	// FollowedTerm is the last term whose leader sent this replica a heartbeat since it started,
	// and ReleasedIndex the last entry that this leader no longer retained. Both are 0 without one.
	FollowedTerm, ReleasedIndex uint64
}

// WaitForTermStart returns once the replica serves, which is slightly after StateMachine.BeginTerm.
// It fails unless the replica leads.
func (r *Replica) WaitForTermStart(ctx context.Context) (start TermStart, _ error) {
	lead, err := r.role.waitForServing(ctx)
	if err != nil {
		return start, err
	}
	isCurrent := lead.runEvent(func() {
		start = TermStart{lead.term, r.log.appliedIndex, r.follower.heartbeatTerm, r.follower.replicatedIndex}
		for ; start.PreviousIndex >= r.log.firstIndex; start.PreviousIndex-- {
			// An applied entry that is not synced yet is from this term.
			if term, err := r.log.Term(start.PreviousIndex); err == nil && term < lead.term {
				break
			}
		}
	})
	if !isCurrent {
		return start, r.local.newNotLeaderError()
	}
	return start, nil
}

// MayHaveDiscardedEntries is false only if the replica leads, and every member has stored an entry of
// its term. Until then, a member's log can end in entries of an earlier term that will never commit.
func (r *Replica) MayHaveDiscardedEntries() (mayHave bool) {
	r.executor.readState(func() {
		lead := r.role.leading
		if mayHave = lead == nil || !lead.serving; mayHave || lead.hasReplacedAllLogs {
			return
		}
		for _, member := range lead.peers.byID {
			mayHave = mayHave || member.matchIndex < lead.servingIndex
		}
		lead.hasReplacedAllLogs = !mayHave
	})
	return mayHave
}
