package replica

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// Bounds of the interval at which administrative calls poll the leader's state.
// Polling keeps their bookkeeping off the request path.
const (
	minPollInterval = time.Millisecond
	maxPollInterval = 50 * time.Millisecond
)

// leadership is the state of a leader for one term. Work that outlasts an event keeps a
// pointer to it and continues through update, so that it cannot affect a later term.
type leadership struct {
	executor *executor
	local    *localState

	term      uint64
	startTick uint64
	// ctx ends with the leadership.
	ctx    context.Context
	cancel context.CancelFunc
	// ended is set when role.leading no longer points here.
	ended bool
	// serving is set once the state machine has begun the term.
	serving bool
	// servingIndex is then the applied index, whose entry is of this term.
	servingIndex uint64
	// transferring is true while raft refuses proposals because of a leadership transfer.
	transferring bool
	// earlyOrderTick is 0, or the tick from which the transfer does not wait for the successor's acknowledgement.
	earlyOrderTick uint64
	// hasReplacedAllLogs caches a false result of MayHaveDiscardedEntries.
	hasReplacedAllLogs bool
	// mayBeSlow makes heartbeats ask the followers to measure their round trips.
	mayBeSlow bool
	// slowDiskTickCount counts the consecutive ticks at which the disk has read slowly.
	slowDiskTickCount int
	// skippedRaftTickCount counts the heartbeats since raft's last tick.
	skippedRaftTickCount uint64

	proposals proposalQueue
	peers     peerSet
	// firstRetainedIndex is the argument of RetainLog.
	firstRetainedIndex uint64

	// descriptorSlot serializes changes of the descriptor, from reading it to
	// applying its successor. digestSlot serializes digest comparisons.
	descriptorSlot, digestSlot *semaphore.Weighted
	// reconciling is true while a goroutine runs reconcileDescriptor.
	reconciling bool
	// exitedJoint is the joint descriptor to which a power loss could return a majority, or nil.
	exitedJoint *peerpb.CellDescriptor
}

// runEvent is like executor.runEvent, but skips event and returns false if the leadership has ended.
func (l *leadership) runEvent(event func()) (isCurrent bool) {
	l.executor.runEvent(func() {
		isCurrent = !l.ended
		if isCurrent {
			event()
		}
	})
	return isCurrent
}

// waitUntil polls condition under the mutex. It fails if the leadership or ctx ends first.
func (l *leadership) waitUntil(ctx context.Context, condition func() bool) error {
	for interval := minPollInterval; ; interval = min(2*interval, maxPollInterval) {
		satisfied := false
		isCurrent := l.runEvent(func() { satisfied = condition() })
		if !isCurrent {
			return l.local.newNotLeaderError()
		}
		if satisfied {
			return nil
		}
		if !concurrent.Sleep(ctx, interval) {
			return ctx.Err()
		}
	}
}

// commitSystemEntry returns the index of entry once it is applied. It calls
// onComplete, if not nil, when the entry is applied or the leadership has ended.
func (l *leadership) commitSystemEntry(
	ctx context.Context,
	entry *peerpb.SystemEntry,
	onComplete func(),
) (uint64, error) {
	command := &functionCommand{result: make(chan error, 1), onComplete: onComplete}
	proposal := &proposal{system: entry, commands: []Command{command}}
	isCurrent := l.runEvent(func() { l.proposals.addEvaluated(proposal) })
	if !isCurrent {
		command.Complete(l.local.newNotLeaderError())
	}
	if err := command.waitForResult(ctx); err != nil {
		return 0, err
	}
	return proposal.index, nil
}

// probeMembers commits an empty entry and returns the IDs of the members that
// sync it promptly. Unlike a recent heartbeat, that proves that a member is
// caught up, and that its process and disk worked after the call began.
func (l *leadership) probeMembers(ctx context.Context) ([]uint64, error) {
	index, err := l.commitSystemEntry(ctx, &peerpb.SystemEntry{}, nil)
	if err != nil {
		return nil, err
	}
	var deadlineTick uint64
	l.executor.readState(func() { deadlineTick = l.local.tickCount + maxLagTicks })

	var healthy []uint64
	err = l.waitUntil(ctx, func() bool {
		healthy = append(healthy[:0], l.local.id)
		complete := true
		for id, peer := range l.peers.byID {
			if peer.matchIndex >= index {
				healthy = append(healthy, id)
			} else if !l.peers.isSilent(peer) && peer.cancelSnapshot == nil {
				complete = false
			}
		}
		return complete || l.local.tickCount >= deadlineTick
	})
	return healthy, err
}

func (l *leadership) canEvaluateLocked() bool {
	return l.serving && !l.transferring && l.proposals.hasBatch()
}

// recordResponseLocked takes a response of this term. It returns the sender's record, or nil if it is not a member.
func (l *leadership) recordResponseLocked(response *peerpb.RaftMessage) *peer {
	peer := l.peers.byID[response.From]
	if peer == nil {
		return nil
	}
	peer.isDisconnected = false
	peer.lastResponseTick = l.local.tickCount
	l.peers.quorum.recordAnswer(response)
	return peer
}
