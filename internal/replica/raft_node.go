package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// raftNode is the state machine of the Raft library, with the inputs that this package adds.
type raftNode struct {
	*raft.RawNode
	// isRunning is false after a failure, which may have been a panic of the library.
	isRunning   func() bool
	handleReady func(raft.Ready)

	// hardState and softState mirror RawNode as of the last Ready.
	hardState *raftpb.HardState
	softState raft.SoftState
}

// stateChange is the difference between two consecutive states of a raftNode.
type stateChange struct {
	// affectsRole is true if the term, the role or the leader has changed.
	affectsRole      bool
	hasNewVote       bool
	previousLeaderID uint64
}

func (n *raftNode) term() uint64        { return n.hardState.GetTerm() }
func (n *raftNode) commitIndex() uint64 { return n.hardState.GetCommit() }
func (n *raftNode) leaderID() uint64    { return n.softState.Lead }
func (n *raftNode) hasLeader() bool     { return n.softState.Lead != raft.None }
func (n *raftNode) isCandidate() bool   { return n.softState.RaftState == raft.StateCandidate }

// mirrorState records the states of a Ready. Either is nil if unchanged.
func (n *raftNode) mirrorState(hardState *raftpb.HardState, softState *raft.SoftState) stateChange {
	previous, previousLeaderID := n.hardState, n.leaderID()
	if hardState != nil {
		n.hardState = hardState
	}
	if softState != nil {
		n.softState = *softState
	}
	termChanged, vote := n.term() != previous.GetTerm(), n.hardState.GetVote()
	return stateChange{
		affectsRole:      termChanged || softState != nil,
		hasNewVote:       vote != raft.None && (termChanged || vote != previous.GetVote()),
		previousLeaderID: previousLeaderID,
	}
}

// drainReady handles the library's output until it has none.
func (n *raftNode) drainReady() {
	for n.isRunning() && n.HasReady() {
		n.handleReady(n.Ready())
	}
}

func (n *raftNode) stepMessage(message *raftpb.Message) {
	// Step fails only for a response from a replica that is no longer a member.
	_ = n.Step(message)
}

// stepPeerMessage leaves the mirrored Raft state current for the next message.
func (n *raftNode) stepPeerMessage(message *peerpb.RaftMessage) {
	n.stepMessage(decodeMessage(message))
	n.drainReady()
}

// broadcastHeartbeat tells all members the commit index at once.
func (n *raftNode) broadcastHeartbeat() {
	n.stepMessage(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
	n.drainReady()
}

func (n *raftNode) dropLeader() {
	_ = n.ForgetLeader() // It cannot fail on a follower.
}

func (n *raftNode) adoptTerm(term uint64) {
	if term > n.term() {
		n.stepMessage(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: new(term)})
		n.drainReady()
	}
}

// commitWithoutLeader raises the commit index to index, which the voter senderID has reported.
func (n *raftNode) commitWithoutLeader(senderID, index uint64) {
	// The library accepts a commit index only from a leader.
	n.stepMessage(&raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: &senderID, Term: n.hardState.Term, Commit: &index,
	})
	n.dropLeader()
	n.drainReady()
}
