package replica

import (
	"math/rand/v2"
	"slices"

	"github.com/vokara/cellindex/internal/peerpb"
)

const (
	readIndexRequest  peerpb.RaftMessage_Type = 68
	readIndexResponse peerpb.RaftMessage_Type = 69
)

// followerReads has at most one round in flight. With three voters, the asking
// follower and the answering leader are a majority, so the leader asks nobody.
type followerReads struct {
	queued, inFlight []func(error)
	// id is random, so that a response from before a restart matches no round.
	id, startTick uint64
	// index is 0 until the leader has answered.
	index uint64
}

// AwaitReadIndex calls complete(nil) once this follower's store includes every
// write that was acknowledged before the call.
func (r *Replica) AwaitReadIndex(complete func(error)) {
	if !r.update(func() { r.followerReads.queued = append(r.followerReads.queued, complete) }) {
		complete(r.newNotLeaderError())
	}
}

func (r *Replica) advanceFollowerReadsLocked() {
	f := &r.followerReads
	if applied := f.index != 0 && r.log.appliedIndex >= f.index; applied || r.tickCount-f.startTick > heartbeatTicks {
		for _, complete := range f.inFlight {
			var err error
			if !applied {
				err = r.newNotLeaderError()
			}
			r.callbacks = append(r.callbacks, func() { complete(err) })
		}
		f.inFlight, f.index = nil, 0
	}
	if f.index != 0 && len(r.machine.committed.entries) > 0 {
		r.machine.committed.due = true
	}
	if f.inFlight == nil && f.queued != nil {
		*f = followerReads{inFlight: f.queued, id: rand.Uint64(), startTick: r.tickCount}
		r.sendLocked(&peerpb.RaftMessage{Type: readIndexRequest, To: r.softState.Lead, Term: r.hardState.GetTerm(), ReadRound: f.id})
	}
}

func (r *Replica) receiveReadIndexLocked(message *peerpb.RaftMessage) {
	state := r.TermState()
	switch {
	case message.Term != state.Term:
	case message.Type == readIndexResponse && message.ReadRound == r.followerReads.id:
		r.followerReads.index = message.Index
		if message.Index > r.hardState.GetCommit() {
			message.Type, message.Commit = peerpb.RaftMessage_APPEND, message.Index
			r.stepPeerMessageLocked(message)
		}
	case message.Type == readIndexRequest && state.Serving && len(state.Voters) == 3 && slices.Contains(state.Voters, message.From):
		r.sendLocked(&peerpb.RaftMessage{
			Type: readIndexResponse, To: message.From, Term: state.Term, ReadRound: message.ReadRound, Index: r.log.appliedIndex, LogTerm: state.Term,
		})
	}
}
