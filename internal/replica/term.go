package replica

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/semaphore"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// TermState is an immutable summary of who leads. A replica publishes a term
// before it sends any message of that term, so a replica that reports term T
// has not voted in a later one.
type TermState struct {
	Incarnation uint64
	Term        uint64
	ReplicaID   uint64
	// Leader is nil if unknown.
	Leader *peerpb.Member
	// Serving is true if the replica leads and StateMachine.BeginTerm has returned.
	Serving bool
	// Voters lists the voters' replica IDs. It is nil in a joint configuration.
	Voters []uint64
}

// TermState returns the current state without locking.
func (r *Replica) TermState() *TermState { return r.termState.Load() }

// following is what a follower remembers from its latest leader.
type following struct {
	// readRound is the highest read confirmation round received in readTerm.
	readTerm, readRound uint64
	// replicatedIndex is the last entry that, by the leader's account, no member needs.
	replicatedIndex uint64
}

func (f *following) observeReadRound(term, round uint64) {
	if term > f.readTerm || (term == f.readTerm && round > f.readRound) {
		f.readTerm, f.readRound = term, round
	}
}

// leadership is the state of a leader for one term. Replica.mu guards its
// mutable fields.
type leadership struct {
	term      uint64
	startTick uint64
	startTime time.Time
	// ctx ends with the leadership.
	ctx    context.Context
	cancel context.CancelFunc
	// serving is set once the state machine has begun the term.
	serving bool
	// transferring is true while raft refuses proposals because of a leadership transfer.
	transferring bool
	// hasOrderedTakeover is true from the start of the term's first transfer.
	hasOrderedTakeover bool
	// mayBeSlow makes heartbeats ask the followers to measure their round trips.
	mayBeSlow bool

	// A command moves from queued to evaluated to proposed. Each list is in log order.
	queued    []Command
	evaluated []*proposal
	proposed  []*proposal

	reads readQueue
	peers peerSet
	// recentCommits holds the commit index at each of the last ticks.
	recentCommits [maxLagTicks]uint64
	// firstRetainedIndex is the argument of RetainLog.
	firstRetainedIndex uint64

	// descriptorSlot serializes changes of the descriptor, from reading it to
	// applying its successor. digestSlot serializes digest comparisons.
	descriptorSlot, digestSlot *semaphore.Weighted
	// reconciling is true while a goroutine runs reconcileDescriptor.
	reconciling bool
}

// observeStateLocked reacts to a change of term, vote, role or leader. Either
// argument is nil if unchanged.
func (r *Replica) observeStateLocked(hardState *raftpb.HardState, softState *raft.SoftState) {
	previous := r.hardState
	if hardState != nil {
		r.hardState = hardState
	}
	termChanged := r.hardState.GetTerm() != previous.GetTerm()
	if termChanged || softState != nil {
		r.observeRoleLocked(softState)
	}
	if vote := r.hardState.GetVote(); vote != raft.None && (termChanged || vote != previous.GetVote()) {
		r.awaitElectionResultLocked()
	}
}

func (r *Replica) observeRoleLocked(softState *raft.SoftState) {
	previousLeader := r.softState.Lead
	if softState != nil {
		r.softState = *softState
	}
	isLeader := r.softState.RaftState == raft.StateLeader
	if r.leading != nil && (!isLeader || r.leading.term != r.hardState.GetTerm()) {
		r.endLeadershipLocked()
	}
	if isLeader && r.leading == nil {
		r.beginLeadershipLocked()
	}
	if r.softState.Lead != previousLeader {
		r.observeLeaderLocked(previousLeader)
	}
	r.publishTermStateLocked()
}

func (r *Replica) beginLeadershipLocked() {
	ctx, cancel := context.WithCancel(r.ctx)
	r.leading = &leadership{
		term:           r.hardState.GetTerm(),
		startTick:      r.tickCount,
		startTime:      time.Now(),
		ctx:            ctx,
		cancel:         cancel,
		descriptorSlot: semaphore.NewWeighted(1),
		digestSlot:     semaphore.NewWeighted(1),
	}
	for i := range r.leading.recentCommits {
		r.leading.recentCommits[i] = r.hardState.GetCommit()
	}
	r.trackMembersLocked()
	r.logger.Info("became leader", "term", r.leading.term)
}

// endLeadershipLocked fails every call that waits for the leadership, if there is one.
func (r *Replica) endLeadershipLocked() {
	lead := r.leading
	if lead == nil {
		return
	}
	r.leading = nil
	r.updateLeaseLocked()
	r.publishTermStateLocked()
	lead.cancel()

	notLeader := r.newNotLeaderError()
	unknown := fmt.Errorf("leadership of term %d ended before the entry was applied: %w", lead.term, ErrOutcomeUnknown)
	r.callbacks = append(r.callbacks, func() {
		for _, proposal := range lead.proposed {
			completeCommands(proposal.commands, unknown)
		}
		for _, proposal := range lead.evaluated {
			completeCommands(proposal.commands, notLeader)
		}
		completeCommands(lead.queued, notLeader)
		completeReads(lead.reads.waiting, notLeader)
	})
}

func (r *Replica) publishTermStateLocked() {
	descriptor := r.Descriptor()
	state := &TermState{
		Incarnation: descriptor.GetIncarnation(),
		Term:        r.hardState.GetTerm(),
		ReplicaID:   r.id,
		Leader:      descriptor.FindMember(r.softState.Lead),
		Serving:     r.leading != nil && r.leading.serving,
	}
	if descriptor != nil && !isJoint(descriptor) {
		state.Voters = newConfState(descriptor).Voters
	}
	r.termState.Store(state)
}

func (r *Replica) newNotLeaderError() error {
	leader := r.TermState().Leader
	if leader.GetReplicaId() == r.id {
		leader = nil
	}
	return &NotLeaderError{Leader: leader}
}
