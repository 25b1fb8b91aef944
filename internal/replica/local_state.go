package replica

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// localState is what all parts know about their replica. Only its methods that count ticks need executor.mu.
type localState struct {
	id     uint64
	logger *slog.Logger
	// termState and descriptor are immutable values, which are replaced under executor.mu and read without it.
	termState  atomic.Pointer[TermState]
	descriptor atomic.Pointer[peerpb.CellDescriptor]

	// executor.mu guards the fields below.
	tickCount uint64
	// slowRoundTripTicks is the round trip to a majority of the voters if that is slow, and otherwise 0.
	slowRoundTripTicks uint64
	counters           peerpb.ReplicaCounters
}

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
	// DescriptorVersion is the version of the applied descriptor, which lists Voters.
	DescriptorVersion uint64
	// Replaced is closed once the replica has published the next state.
	Replaced chan struct{}
}

// CanConfirmReads reports whether the replica may count toward a majority that a client collects.
//
// A replica knows a leader only while it runs, and after that leader's message. So neither the last
// state of a stopped replica nor the term on a restarted replica's disk counts. See journal/term-checks.md.
func (s *TermState) CanConfirmReads() bool {
	return s.Leader != nil && slices.Contains(s.Voters, s.ReplicaID)
}

func (s *localState) publishTermState(state *TermState) {
	state.Replaced = make(chan struct{})
	previous := s.termState.Swap(state)
	if previous != nil {
		close(previous.Replaced)
	}
}

func (s *localState) ticksSince(tick uint64) uint64 { return s.tickCount - tick }

// measureStall returns the time since startTick once that has reached limitTicks, and otherwise 0.
func (s *localState) measureStall(startTick, limitTicks uint64) time.Duration {
	if s.ticksSince(startTick) < limitTicks {
		return 0
	}
	return time.Duration(s.ticksSince(startTick)) * tickInterval
}

// getSilenceTimeoutTicks returns how long a working member may be silent.
func (s *localState) getSilenceTimeoutTicks() uint64 { return electionTicks + s.slowRoundTripTicks }

func (s *localState) isRecipient(cellID uint32, incarnation, replicaID uint64) bool {
	descriptor := s.descriptor.Load()
	return cellID == descriptor.CellId && incarnation == descriptor.Incarnation && replicaID == s.id
}

func (s *localState) newNotLeaderError() error {
	leader := s.termState.Load().Leader
	if leader.GetReplicaId() == s.id {
		leader = nil
	}
	return &NotLeaderError{Leader: leader}
}
