package replica

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/directio"
	"github.com/vokara/cellindex/internal/storage/raftlog"
)

// Timeouts count ticks instead of reading a clock, so a process that resumes
// after a pause does not mistake its own pause for the silence of its peers.
const (
	tickInterval = 100 * time.Millisecond
	// heartbeatTicks determines the CPU cost of an idle cell.
	heartbeatTicks = 2
	// electionTicks is how long a follower tolerates a silent leader.
	electionTicks   = 7
	electionTimeout = electionTicks * tickInterval
	// quorumCheckHeartbeats is how long a leader tolerates a silent majority or
	// an incomplete transfer.
	quorumCheckHeartbeats = 4
)

// Config holds the dependencies of a replica. The caller closes Log and Store
// after Stop.
type Config struct {
	ReplicaID uint64
	// Descriptor identifies the cell while Store is empty, which is the state
	// of a new learner. It is ignored otherwise.
	Descriptor   *peerpb.CellDescriptor
	Log          *raftlog.Log
	Store        *storage.Store
	StateMachine StateMachine
	Network      Network
	// ScrubLimiter limits the bytes per second that scrubs read. Nil means no limit.
	ScrubLimiter *rate.Limiter
	// FinishScrub, unless it is nil, is the last step of a scrub that has found no damage.
	FinishScrub func()
	// ReportMarks, unless it is nil, receives a leader's marks of the voters while one of them lags.
	// It must not block or call the replica.
	ReportMarks func([]*peerpb.LogMark)
	// ReportDamage, unless it is nil, receives what a scrub has found, and the replica runs
	// until its owner calls Fail. It must not block.
	ReportDamage func(Damage)
	// LeaderDelayAllowance is the part of the leader's call delay that does not make it slow.
	LeaderDelayAllowance time.Duration
	// FollowersProbeLeader means that every follower reports an unreachable leader, not only one that a
	// client asks. A transfer then needs the reports of most followers.
	FollowersProbeLeader bool
	Node                 NodeConfig
	// Logger may be nil.
	Logger *slog.Logger
}

// NodeConfig is the part of Config that all replicas of a node share. The zero value is usable.
type NodeConfig struct {
	// Loop runs the replica's tasks, and Ticker its timeouts. The replica creates each that is nil.
	Loop   *scheduling.Loop
	Ticker *Ticker
	// LogWrites, unless it is nil, syncs logs without blocking a thread.
	LogWrites *directio.Queue
	// ProcessDelay, Congestion and Disk may be nil.
	ProcessDelay *scheduling.DelayMeter
	Congestion   *scheduling.CongestionMeter
	Disk         *scheduling.DiskMeter
	// HasOtherHotReplica may be nil. While it is true, the replica transfers and declines the leadership.
	HasOtherHotReplica func(routing.CellID) bool
	// GetQueueDelay may be nil. It returns how long calls wait in the node's queue for a cell, and must not block.
	GetQueueDelay func(routing.CellID) time.Duration
	// ObserveLogSync may be nil. It must not block.
	ObserveLogSync func(routing.CellID, time.Duration)
}

// Network carries messages to other replicas. It may lose, duplicate, delay
// and reorder them.
type Network interface {
	// Queue sends message to the node at address soon. It must not perform I/O, retain
	// message or call the replica.
	Queue(address string, message *peerpb.RaftMessage)
	// FetchTable copies the file of table from the member at address to path, and syncs it.
	FetchTable(ctx context.Context, address string, table kv.Table, path string) error
	// SendSnapshot copies a store that includes entry header.Index to the node at address, and
	// returns the result of InstallSnapshot there.
	SendSnapshot(ctx context.Context, address string, header *peerpb.SnapshotHeader, getCheckpoint CheckpointFunc) error
}

// CheckpointFunc returns the leader's checkpoint, which the caller must not close. Its first call flushes the
// store, and advances the snapshot's header to the checkpoint. It is not safe for concurrent use.
type CheckpointFunc func() (*storage.Checkpoint, error)

// Command is a mutation. Many commands are evaluated into one log entry.
type Command interface {
	// Prefetch reads what Evaluate will need, so that Evaluate finds it cached.
	// It runs concurrently with everything else.
	Prefetch(kv.Reader)
	// Evaluate runs on the leader, in log order. A command that is rejected
	// records that as its result; an error means a fault and stops the replica.
	Evaluate(kv.Transaction) error
	// Complete is called exactly once and must not block. With nil, the effects
	// are committed and applied. With an error that wraps ErrOutcomeUnknown,
	// they may still commit. With any other error, they never will.
	//
	// Complete(nil) is serialized with Evaluate and the StateMachine methods.
	// A call with an error is not, so that a stalled disk cannot delay it.
	Complete(error)
}

// BulkCommand marks a Command whose effects are as large as those of a full batch,
// so that it does not wait for others to share its entry. It is the first command
// of that entry, and may therefore ingest tables. Later commands then wait until it is applied,
// except as UnservedCommand allows.
type BulkCommand struct{ Command }

// StateMachine keeps in-memory state that derives from the store. Its methods
// and Command.Evaluate never run concurrently. An error stops the replica.
type StateMachine interface {
	// Restore loads the state at startup, unless the store is empty.
	Restore(kv.Reader) error
	// BeginTerm loads leader-only state, before the first Evaluate of a term.
	BeginTerm(kv.Reader) error
	// EndTerm discards leader-only state, which may reflect evaluated commands
	// that never commit.
	EndTerm()
	// FinishBatch adds the writes that the commands of one entry share.
	FinishBatch(kv.Transaction) error
	// DeferredSize estimates the bytes that evaluated commands have left to FinishBatch.
	// They count toward the size of the entry, which must fit in one message.
	DeferredSize() int
	// Applied is called on every replica once the store includes an entry that
	// has effects. It may retain effects and must not modify them.
	Applied(index uint64, effects kv.Batch) error
}
