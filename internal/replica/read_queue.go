package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// readTimeoutTicks limits each wait of a read that did not start on a serving leader.
const readTimeoutTicks = electionTicks

var (
	errReadTimeout       = errors.New("no majority confirmed the read, or a write that affects it has not committed")
	errMembershipChanged = errors.New("the membership changed during the read")
)

// ReadStart describes a replica just before a read opened its view of the store.
type ReadStart struct {
	// LeaderTerm is the term of a TermState that was Serving, and otherwise 0.
	LeaderTerm uint64
	// AppliedIndex is that of the store. It is unused if LeaderTerm is set.
	AppliedIndex uint64
}

// readQueue holds reads until their barrier is known, and those that it affects until it is applied.
type readQueue struct {
	executor  *executor
	local     *localState
	raft      *raftNode
	log       *logView
	writer    *logWriter
	quorum    *readQuorum
	role      *role
	follower  *follower
	committed *applyQueue

	// unconfirmed is sorted by round.
	unconfirmed []pendingRead
	blocked     []pendingRead
	writeSets   writeSetCache
}

type pendingRead struct {
	ReadStart
	// No message carried round before the read began.
	round uint64
	// descriptor names the voters of which the read needs a majority.
	descriptor *peerpb.CellDescriptor
	// barrier is zero until a majority has answered round.
	barrier   logPosition
	startTick uint64
	complete  func(*ReadBarrier, error)
}

func (q *readQueue) addRead(start ReadStart, complete func(*ReadBarrier, error)) {
	if start.LeaderTerm == 0 {
		// The store gets a descriptor before the replica does, and such an entry must count as pending.
		start.AppliedIndex = min(start.AppliedIndex, q.log.appliedIndex)
		q.committed.requestApply()
	}
	q.unconfirmed = append(q.unconfirmed, pendingRead{
		ReadStart:  start,
		round:      q.quorum.requestRound(),
		descriptor: q.local.descriptor.Load(),
		startTick:  q.local.tickCount,
		complete:   complete,
	})
}

func (q *readQueue) addBlockedRead(barrier *ReadBarrier, complete func(error)) {
	q.blocked = append(q.blocked, pendingRead{
		descriptor: barrier.descriptor,
		barrier:    barrier.position,
		startTick:  q.local.tickCount,
		complete:   func(_ *ReadBarrier, err error) { complete(err) },
	})
}

// getOwnAnswer returns what this replica contributes to a round, of its own or of another member.
func (q *readQueue) getOwnAnswer() readAnswer {
	answer := readAnswer{term: q.raft.term()}
	switch lead := q.role.leading; {
	case lead != nil && lead.serving:
		// The store can be ahead of appliedIndex, and the leader's reads expose it.
		answer.basis, answer.position = peerpb.RaftMessage_LEADER, logPosition{lead.term, q.committed.lastQueuedIndex}
		answer.appliedIndex = q.log.appliedIndex
		answer.lastSentIndex = q.writer.lastQueuedIndex
	case q.follower.isLogVerified(q.log.getLastPosition()):
		answer.basis, answer.position = peerpb.RaftMessage_LOG, q.log.getLastPosition()
	}
	return answer
}

// requestRequiredLogEnd starts a round without a read, unless a leader has answered one.
func (q *readQueue) requestRequiredLogEnd() {
	if q.follower.requiredLogEnd.index == 0 {
		q.quorum.requestRound()
		q.quorum.sendChecksIfDue(0, time.Now())
	}
}

// receiveAnswer takes a READ_CHECK_RESPONSE that is not for a leadership of this replica.
func (q *readQueue) receiveAnswer(response *peerpb.RaftMessage) {
	q.quorum.recordAnswer(response)
	if sender := q.quorum.members[response.From]; sender != nil {
		q.follower.observeReadAnswer(sender.answer)
	}
}

// advanceReads completes the reads that can be, and requests what the others wait for.
func (q *readQueue) advanceReads() {
	if len(q.unconfirmed) > 0 {
		q.unconfirmed = q.completeReads(q.unconfirmed, q.tryConfirm)
		q.quorum.sendChecksIfDue(q.role.getLeaderTermLocked(), time.Now())
	}
	if len(q.blocked) > 0 {
		q.learnCommit()
		q.committed.requestApply()
		q.blocked = q.completeReads(q.blocked, func(read *pendingRead) (*ReadBarrier, bool) {
			return nil, read.barrier.index <= q.log.appliedIndex
		})
	}
}

// completeReads returns the reads from the first that has not failed, and for which try reports false.
func (q *readQueue) completeReads(reads []pendingRead, try func(*pendingRead) (*ReadBarrier, bool)) []pendingRead {
	count := 0
	for ; count < len(reads); count++ {
		read := &reads[count]
		if err := q.checkRead(read); err != nil {
			q.queueCompletion(read.complete, nil, err)
			continue
		}
		barrier, isComplete := try(read)
		if !isComplete {
			break
		}
		q.queueCompletion(read.complete, barrier, nil)
	}
	return slices.Delete(reads, 0, count)
}

func (q *readQueue) queueCompletion(complete func(*ReadBarrier, error), barrier *ReadBarrier, err error) {
	q.executor.queueCallbackLocked(func() { complete(barrier, err) })
}

// checkRead returns why read must fail, or nil.
func (q *readQueue) checkRead(read *pendingRead) error {
	switch {
	case read.LeaderTerm != 0 && !q.role.servesInTermLocked(read.LeaderTerm):
		return q.local.newNotLeaderError()
	case read.LeaderTerm != 0:
		return nil
	case read.descriptor != q.local.descriptor.Load():
		// The new voters may have committed entries that no majority of the previous ones has.
		return errMembershipChanged
	case q.local.ticksSince(read.startTick) > readTimeoutTicks:
		return errReadTimeout
	}
	return nil
}

// tryConfirm reports true once the log shows which entries the view of read may lack.
func (q *readQueue) tryConfirm(read *pendingRead) (*ReadBarrier, bool) {
	if read.barrier.index == 0 {
		read.barrier = q.quorum.findBarrier(read.round, q.getOwnAnswer())
	}
	switch {
	case read.barrier.index == 0:
		return nil, false
	case read.LeaderTerm != 0, read.barrier.index <= read.AppliedIndex:
		return nil, true
	case q.log.getLastPosition().isBefore(read.barrier):
		return nil, false
	}
	if term, _ := q.log.Term(read.barrier.index); term != read.barrier.term {
		// The log has an entry of a later term, and so every committed entry up to the barrier.
		read.barrier = q.log.getLastPosition()
	}
	q.learnCommit()
	return q.writeSets.newBarrier(read, q.log), true
}

// learnCommit uses the leader's latest answer as a commit notice.
func (q *readQueue) learnCommit() {
	leader := q.quorum.members[q.raft.leaderID()]
	if leader == nil || leader.answer.basis != peerpb.RaftMessage_LEADER || leader.answer.term != q.raft.term() {
		return
	}
	// A serving leader's applied entry is of its own term.
	applied := logPosition{leader.answer.term, leader.answer.appliedIndex}
	if applied.index > q.raft.commitIndex() && !q.log.getLastPosition().isBefore(applied) {
		q.raft.stepPeerMessage(&peerpb.RaftMessage{
			Type: peerpb.RaftMessage_APPEND, From: leader.id, To: q.local.id, Term: applied.term,
			LogTerm: applied.term, Index: applied.index, Commit: applied.index,
		})
	}
}

// recordTick repeats a round whose messages may have been lost.
func (q *readQueue) recordTick() {
	clear(q.writeSets)
	if len(q.unconfirmed) > 0 {
		q.quorum.requestRound()
	}
}

func (q *readQueue) failReads(err error) {
	for _, read := range slices.Concat(q.unconfirmed, q.blocked) {
		q.queueCompletion(read.complete, nil, err)
	}
	q.unconfirmed, q.blocked = nil, nil
}
