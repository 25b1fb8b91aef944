package replica

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica/membership"
)

// Errors of a single call.
var (
	// ErrOutcomeUnknown reports that a proposal may or may not commit.
	ErrOutcomeUnknown = errors.New("outcome unknown")
	// ErrOverloaded reports that a command was not queued.
	ErrOverloaded = errors.New("proposal queue is full")
	// ErrEntryTooLarge reports that the effects of a command were discarded, because no member could receive them.
	ErrEntryTooLarge = errors.New("log entry is too large")
	// ErrRefused reports that a request would endanger the cell's majority or
	// break a placement rule. Nothing was changed.
	ErrRefused = membership.ErrRefused
	// ErrChangeInProgress reports that another membership change must finish first.
	ErrChangeInProgress = membership.ErrChangeInProgress
	// ErrStaleControlEpoch reports an order from a superseded control cell.
	ErrStaleControlEpoch = errors.New("stale control epoch")
	// ErrTruncated reports that the log no longer holds a requested entry.
	ErrTruncated = raft.ErrCompacted
)

// Causes that Replica.Err reports, besides storage errors.
var (
	// ErrStopped reports a call to Stop.
	ErrStopped = errors.New("replica is stopped")
	// ErrRemoved reports that the cell has committed the replica's removal.
	ErrRemoved = errors.New("replica was removed from its cell")
	// ErrLogBehind reports that the replica lacks entries that it has
	// acknowledged, so its disk was wiped or replaced by an old copy.
	ErrLogBehind = errors.New("log lacks acknowledged entries")
	// ErrLogConflict reports that the replica has applied an entry that its leader lacks,
	// so the leader was elected by a replica that had lost it.
	ErrLogConflict = errors.New("log conflicts with the leader's committed entries")
	// ErrScrubFailed wraps the error that ended a scrub.
	ErrScrubFailed = errors.New("scrub failed")
	// ErrPanic reports a panic in the replica, its state machine or a callback.
	ErrPanic = errors.New("panic")
)

// NotLeaderError reports that a call had no effect because the replica does not lead.
type NotLeaderError struct {
	// Leader is nil if the replica knows no other leader.
	Leader *peerpb.Member
}

func (e *NotLeaderError) Error() string {
	if e.Leader == nil {
		return "replica is not the leader, and knows no leader"
	}
	return fmt.Sprintf("replica is not the leader; the leader is replica %d on %s", e.Leader.ReplicaId, e.Leader.Node)
}
