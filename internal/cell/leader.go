package cell

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/dedup"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/replica"
)

// tickInterval is how often a leader logs its time, even when idle. It bounds
// how far its clock can be ahead of the next leader's.
const tickInterval = 4 * time.Second

// Leader is a replica's leadership for one term. Its methods are safe for
// concurrent use, and fail once the term has ended.
type Leader struct {
	leaderParts

	cell *Cell
	// term ends with the leadership.
	term    context.Context
	endTerm context.CancelFunc

	// Cell time is startCellTime, the last time logged in an earlier term, plus the
	// monotonic time since startTime. It stands still while the cell has no leader.
	startCellTime time.Duration
	startTime     time.Time
	// addedTime has one nanosecond for each entry before which the monotonic clock had not advanced.
	addedTime atomic.Int64
	// clockSeed is random.
	clockSeed ClockID

	// applied and loggedTime reflect applied entries only.
	applied    atomic.Pointer[ownership.State]
	loggedTime atomic.Int64
	// isRecovering is true until finishRecovery has succeeded.
	isRecovering atomic.Bool
	// unfence is the last removal of a fence, until it completes.
	unfence         atomic.Pointer[Proposal]
	activationTimes activationTimes
	// needsTimeJump means that the term began with recoveryKey.
	needsTimeJump bool

	// entry is accessed only by Evaluate and FinishBatch, which never overlap.
	entry entry

	load    loadTracker
	changes recentChanges

	// mutex guards the fields below, and orders them with stores to applied.
	mutex sync.Mutex
	// changed is closed and replaced when applied changes.
	changed chan struct{}
	waiting waitingCalls
}

// entry is the state after the last evaluated command, which may not commit.
type entry struct {
	head
	storedProtocolVersion uint32
	retention             *Retention
	// isOpen is true from an entry's first command until finishEntry.
	isOpen bool
	state  *ownership.State
	// finishedState is state at the end of the previous entry.
	finishedState *ownership.State
	evaluator     index.Evaluator
	results       *dedup.Results
	journal       journal
	headBuffer    [datedHeadSize]byte
	// Reads use only these fields, which have their own locks.
	buckets index.BucketCache
	offers  index.OfferLog
}

func loadLeader(c *Cell, reader kv.Reader) (*Leader, error) {
	var settings peerpb.CellSettings
	logged, headErr := readHead(reader)
	state, stateErr := readOwnership(reader)
	_, isRecovering, recoveryErr := reader.Get(recoveryKey)
	if err := errors.Join(headErr, stateErr, recoveryErr, readMessage(reader, settingsKey, &settings)); err != nil {
		return nil, err
	}
	if state.Cell != c.config.ID {
		return nil, fmt.Errorf("the store belongs to %v, expected %v", state.Cell, c.config.ID)
	}
	protocolVersion, err := readProtocolVersion(reader)
	if err != nil {
		return nil, err
	}
	results, err := dedup.Load(reader, logged.time)
	if err != nil {
		return nil, fmt.Errorf("load retry results: %w", err)
	}
	l := &Leader{
		cell:          c,
		startCellTime: logged.time,
		startTime:     time.Now(),
		clockSeed:     ClockID(rand.Uint64()),
		entry:         entry{head: logged, state: state, results: results, storedProtocolVersion: protocolVersion},
		changed:       make(chan struct{}),
	}
	l.term, l.endTerm = context.WithCancel(context.Background())
	l.entry.journal.trackMoves(state)
	l.entry.finishedState = state
	l.changes.forgetBefore(logged.time)
	l.applied.Store(state)
	l.load.getOwnership = l.applied.Load
	l.needsTimeJump = isRecovering
	lacksResumeTime := protocolVersion < peerpb.ProtocolV4 && state.RestoreResumeTimes(logged.time) != state
	l.isRecovering.Store(isRecovering || lacksResumeTime || !c.SupportsProtocol(peerpb.MinCellProtocol))
	l.leaderParts = newLeaderParts(l, &settings, logged.time)
	l.entry.retention = l.Retention
	l.loggedTime.Store(int64(logged.time))
	return l, l.Limiter.load(reader)
}

// Ownership returns the applied state, and a channel that is closed no later
// than when that state is replaced. The state can be stale; see Confirm.
func (l *Leader) Ownership() (_ *ownership.State, changed <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.applied.Load(), l.changed
}

// Confirm returns a state that includes every transition that was committed
// before the call.
func (l *Leader) Confirm(ctx context.Context) (*ownership.State, error) {
	if err := l.getReplica().ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	if l.cell.leader.Load() != l {
		return nil, &replica.NotLeaderError{}
	}
	return l.applied.Load(), nil
}

// Replica returns the replica that leads, whose log a backup reads.
func (l *Leader) Replica() *replica.Replica { return l.getReplica() }

// Go runs task on a new goroutine of tasks. A panic fails the replica and not the node.
func (l *Leader) Go(tasks *sync.WaitGroup, task func()) {
	tasks.Go(func() {
		defer l.getReplica().ContainPanic()
		task()
	})
}

func (l *Leader) getReplica() *replica.Replica { return l.cell.replica.Load() }

func (l *Leader) readClock() time.Duration { return l.convertToCellTime(time.Now()) }

func (l *Leader) convertToCellTime(now time.Time) time.Duration {
	return l.startCellTime + now.Sub(l.startTime) + time.Duration(l.addedTime.Load())
}

func (l *Leader) getLoggedTime() time.Duration { return time.Duration(l.loggedTime.Load()) }

func (l *Leader) newScope(key routing.Key, record *ownership.Record, cellTime time.Duration) index.Scope {
	return index.Scope{
		Key:             key,
		Span:            record.Span,
		Epoch:           record.Epoch,
		Time:            cellTime + record.TimeOffset,
		BackupStartTime: l.Retention.getBackupStartTime(),
		Retention:       l.Retention.Settings(),
		SkippedTime:     record.SkippedTime,
		HistoryID:       uint64(record.HistoryID),
		ResumeTime:      record.ResumeTime,
		HandoverEpoch:   record.HandoverEpoch,
		Handovers:       l.Retention.Settings().GetHandovers(),
		Offers:          &l.entry.offers,

		HasFreedLocations: record.HasFreedLocations,
	}
}

// newWriteScope returns the scope of a write in the open entry.
func (l *Leader) newWriteScope(key routing.Key, record *ownership.Record) index.Scope {
	scope := l.newScope(key, record, l.entry.time)
	l.setWriteFields(&scope, l.entry.wallTime)
	return scope
}

// beginEntry returns the entry being evaluated, and opens it for its first command.
func (l *Leader) beginEntry() *entry {
	e := &l.entry
	if !e.isOpen {
		if l.readClock() == e.time {
			l.addedTime.Add(1) // Positions in the change feed need a time above that of the previous entry.
		}
		e.isOpen, e.head = true, head{e.sequence + 1, l.readClock(), l.cell.config.WallClock()}
		e.results.BeginEntry(uint64(e.sequence), e.time)
	}
	return e
}

// finishEntry adds the writes that the commands of the entry share.
func (l *Leader) finishEntry(transaction kv.Transaction) error {
	e := l.beginEntry()
	e.isOpen = false
	l.recordChangedBuckets(e)
	e.evaluator.Flush(transaction)
	e.results.Flush(transaction)
	transaction.Set(headKey, e.encode(e.headBuffer[:0]))
	return e.journal.flush(transaction, e.sequence)
}

// runTasks runs the background work of the term, until the term or ctx ends.
func (l *Leader) runTasks(ctx context.Context) {
	defer context.AfterFunc(ctx, l.endTerm)()
	if l.finishRecovery() != nil {
		return // No other command is queued, so the term has ended.
	}
	var tasks sync.WaitGroup
	l.Go(&tasks, l.runTicks)
	l.Go(&tasks, l.runWaitingCalls)
	l.Go(&tasks, l.Partitions.run)
	l.Go(&tasks, func() { l.trimmer.run(l.term) })
	l.Go(&tasks, func() { l.Limiter.run(l.term) })
	for _, run := range []func(context.Context) error{l.statistics.run, l.migrator.run} {
		l.Go(&tasks, func() {
			if err := run(l.term); err != nil {
				l.getReplica().Fail(err)
			}
		})
	}
	if lead := l.cell.config.Lead; lead != nil {
		l.Go(&tasks, func() { lead(l.term, l) })
	}
	tasks.Wait()
}

// LogTime commits an entry without commands.
func (l *Leader) LogTime(ctx context.Context) error { return l.proposeEntry(nil).Wait(ctx) }

func (l *Leader) runTicks() {
	// A tick fails only with the term, or under overload, when mutations log the time.
	tick := func() { _ = l.LogTime(l.term) }
	for concurrent.Sleep(l.term, tickInterval) {
		// A copy of the cell takes over the backup unless the original uploads its ticks on time.
		if l.Retention.isBackupEnabled() {
			tick()
		} else {
			l.cell.config.PeriodicEntries.RunEntry(l.term, tick)
		}
	}
}
