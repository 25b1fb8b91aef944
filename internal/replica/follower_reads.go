package replica

import (
	"math/rand/v2"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// readIndexTicks is how long a read waits on a follower.
const readIndexTicks = 2

// followerReads holds the callers of AwaitReadIndex. It mirrors the leader's
// confirmation: the follower numbers the rounds, and the leader answers them.
type followerReads struct {
	local     *localState
	raft      *raftNode
	outbox    *outbox
	committed *applyQueue

	readQueue
	leader link
}

// resetRounds removes and returns all reads. It continues at a random round, so that no
// earlier response matches, also from before a restart.
func (f *followerReads) resetRounds() []pendingRead {
	waiting := f.waiting
	firstRound := rand.Uint64() >> 1
	f.readQueue, f.leader = readQueue{sentRound: firstRound, answeredRound: firstRound}, link{}
	return waiting
}

// hasExpired reports whether the oldest read, which must exist, has lost its leader or timed out.
func (f *followerReads) hasExpired() bool {
	return f.local.ticksSince(f.waiting[0].startTick) > readIndexTicks || !f.raft.hasLeader()
}

// requestProgress schedules an apply and asks for a read index, as needed. waiting must not be empty.
func (f *followerReads) requestProgress() {
	if f.waiting[0].index != 0 {
		f.committed.requestApply()
	}
	if now := time.Now(); f.needsRound() && f.mayStartRound(f.leader.estimateRoundTrip(now), now) {
		round := f.startRound(now)
		f.leader.recordPromptMessage(round, now)
		f.outbox.sendMessage(&peerpb.RaftMessage{
			Type: peerpb.RaftMessage_READ_INDEX, To: f.raft.leaderID(), Term: f.raft.term(), ReadRound: round,
		})
	}
}

func (f *followerReads) receiveReadIndex(response *peerpb.RaftMessage) {
	wasOutstanding := f.recordAnswer(response.ReadRound, response.Index)
	if !wasOutstanding {
		return
	}
	f.leader.recordAnswer(response.ReadRound, time.Now())
	if response.Index > f.raft.commitIndex() {
		// The response doubles as a commit notice. A serving leader's applied entry is of its own term.
		f.raft.stepPeerMessage(&peerpb.RaftMessage{
			Type: peerpb.RaftMessage_APPEND, From: response.From, To: f.local.id, Term: response.Term,
			LogTerm: response.Term, Index: response.Index, Commit: response.Index,
		})
	}
}
