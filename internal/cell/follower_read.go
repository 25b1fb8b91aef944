package cell

import (
	"bytes"
	"fmt"
	"sync/atomic"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage"
)

// readExchanges numbers a follower's calls of ConfirmRead. The barrier of an exchange serves every read
// that arrived before the exchange began. So a read that has waited in the node's queue needs no exchange of
// its own, and is evaluated once, however often its keys are written. See journal/follower-overload.md.
type readExchanges struct {
	lastStarted atomic.Uint64
	// lastApplied is an exchange whose barrier the store includes.
	lastApplied atomic.Uint64
}

// readArrival places the arrival of a call among the exchanges of one Cell.
type readArrival struct {
	exchanges    *readExchanges
	nextExchange uint64
}

// RecordArrival lets exchanges that begin from now on confirm call. It is optional before Submit, and does not block.
func (c *Cell) RecordArrival(call *Call) {
	if call.arrival.exchanges != &c.exchanges {
		call.arrival = readArrival{&c.exchanges, c.exchanges.lastStarted.Load() + 1}
	}
}

func (e *readExchanges) recordApplied(exchange uint64) {
	for last := e.lastApplied.Load(); last < exchange; last = e.lastApplied.Load() {
		e.lastApplied.CompareAndSwap(last, exchange)
	}
}

// submitAsFollower answers the object reads that allow it, and refers other calls to the leader.
func (c *Cell) submitAsFollower(calls []*Call) {
	var confirmed, refused []*Call
	batch := &followerReads{cell: c, running: c.replica.Load()}
	lastApplied := c.exchanges.lastApplied.Load()
	for _, call := range calls {
		c.RecordArrival(call)
		switch {
		case !call.AllowsFollower || !call.Request.IsObjectRead():
			refused = append(refused, call)
		case call.arrival.nextExchange <= lastApplied:
			confirmed = append(confirmed, call)
		default:
			batch.unconfirmed = append(batch.unconfirmed, call)
		}
	}
	if len(refused) > 0 {
		c.failAsFollower(refused)
	}
	if len(refused) == len(calls) {
		return
	}
	start, isEvaluated := batch.evaluateReads(confirmed)
	if !isEvaluated {
		c.failAsFollower(append(confirmed, batch.unconfirmed...))
		return
	}
	if len(batch.unconfirmed) > 0 {
		batch.exchange = c.exchanges.lastStarted.Add(1)
		batch.running.ConfirmRead(start, batch.handleBarrier)
	}
	c.completeFollowerReads(confirmed)
}

func (c *Cell) completeFollowerReads(reads []*Call) {
	c.counters.reads.Add(uint64(len(reads)))
	for i, call := range reads {
		prefetchGroupAt(reads, i, prefetchCalls)
		call.complete()
	}
}

// followerReads are evaluated reads that share an exchange.
type followerReads struct {
	cell        *Cell
	running     *replica.Replica
	exchange    uint64
	unconfirmed []*Call
	expiry      readExpiry
}

// ownershipDependencies are those that every read has besides its own.
var ownershipDependencies = func() []kv.Dependency {
	reads := kv.NewReadSet(nil, 0)
	reads.AddKey(ownershipKey)
	return reads.TakeDependencies()
}()

// handleBarrier completes the reads that barrier does not affect, and has the store catch up for the others.
func (r *followerReads) handleBarrier(barrier *replica.ReadBarrier, err error) {
	if barrier == nil || err != nil {
		r.finishExchange(err, r.cell.completeFollowerReads)
		return
	}
	unaffected, affected := make([]*Call, 0, len(r.unconfirmed)), r.unconfirmed[:0]
	changesOwnership := barrier.Affects(ownershipDependencies)
	for i, call := range r.unconfirmed {
		prefetchGroupAt(r.unconfirmed, i, prefetchDependencies)
		if changesOwnership || barrier.Affects(call.dependencies) {
			index.RecycleResponse(call.result.Response)
			affected = append(affected, call)
		} else {
			unaffected = append(unaffected, call)
		}
	}
	r.unconfirmed = affected
	r.running.AwaitBarrier(barrier, func(err error) { r.finishExchange(err, repeatCalls) })
	r.cell.completeFollowerReads(unaffected)
}

// finishExchange passes the remaining reads to continueReads, unless err is set. The store then includes the barrier.
func (r *followerReads) finishExchange(err error, continueReads func([]*Call)) {
	if err != nil {
		failCalls(r.unconfirmed, ConvertError(err))
		return
	}
	r.cell.exchanges.recordApplied(r.exchange)
	continueReads(r.unconfirmed)
}

func repeatCalls(calls []*Call) {
	for _, call := range calls {
		call.Completer.RepeatCall()
	}
}

// evaluateReads sets the results of confirmed and r.unconfirmed from one view. It fails if the replica
// is empty or does not run.
func (r *followerReads) evaluateReads(confirmed []*Call) (start replica.ReadStart, succeeded bool) {
	c := r.cell
	isStoreLocked := r.running != nil && r.running.Err() == nil && c.storeUsers.TryRLock()
	if !isStoreLocked {
		return start, false
	}
	defer c.storeUsers.RUnlock()
	defer r.running.ContainPanic()
	start.AppliedIndex, _ = c.config.Store.Applied()
	if start.AppliedIndex == 0 {
		return start, false
	}
	view := c.config.Store.NewView()
	defer view.Close()
	if err := r.evaluateInView(view, confirmed); err != nil {
		r.running.Fail(err)
		return start, false
	}
	return start, true
}

func (r *followerReads) evaluateInView(view *storage.View, confirmed []*Call) error {
	state, err := r.cell.readCachedOwnership(view)
	if err != nil {
		return err
	}
	for i, call := range confirmed {
		prefetchObjectsAt(confirmed, i, view)
		if err := r.evaluateRead(view, view, state, call); err != nil {
			return err
		}
	}
	readSet := kv.NewReadSet(view, len(r.unconfirmed))
	for i, call := range r.unconfirmed {
		prefetchObjectsAt(r.unconfirmed, i, view)
		if err := r.evaluateRead(view, readSet, state, call); err != nil {
			return err
		}
		call.dependencies = readSet.TakeDependencies()
	}
	return nil
}

func (r *followerReads) evaluateRead(view *storage.View, reader kv.Reader, state *ownership.State, call *Call) error {
	c := r.cell
	call.result = Result{}
	if c.isLoadingTerm.Load() {
		call.result.Error = errLoadingTerm
		return nil
	}
	if r.expiry.refuseIfExpired(call) {
		return nil
	}
	record := c.findOwnedRecord(state, call)
	if record == nil {
		return nil
	}
	scope := index.Scope{Key: call.Key, Span: record.Span, Epoch: record.Epoch}
	if err := call.result.setOutcome(c.readInForeground(view, reader, scope, call.Request)); err != nil {
		return fmt.Errorf("%s with routing key %v: %w", call.Request.Method(), call.Key, err)
	}
	return nil
}

// parsedOwnership is a state with the stored value from which it was parsed.
type parsedOwnership struct {
	encoded []byte
	state   *ownership.State
}

func (c *Cell) readCachedOwnership(view *storage.View) (*ownership.State, error) {
	encoded, _, err := view.Get(ownershipKey)
	if err != nil {
		return nil, fmt.Errorf("read ownership: %w", err)
	}
	if cached := c.ownership.Load(); cached != nil && bytes.Equal(cached.encoded, encoded) {
		return cached.state, nil
	}
	state, err := readOwnership(view)
	if err == nil {
		c.ownership.Store(&parsedOwnership{encoded, state})
	}
	return state, err
}
