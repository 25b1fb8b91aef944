package cell

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage"
)

// maxFollowerReadsPerTask keeps a task within a time slice. The size of an admission
// batch does not, because it reflects only the time to request the barrier.
const maxFollowerReadsPerTask = 32

// submitAsFollower answers the object reads that allow it, and refers other calls to the leader.
func (c *Cell) submitAsFollower(calls []*Call) {
	var reads, refused []*Call
	for _, call := range calls {
		if call.AllowsFollower && call.Request.IsObjectRead() {
			reads = append(reads, call)
		} else {
			refused = append(refused, call)
		}
	}
	if len(refused) > 0 {
		c.failAsFollower(refused)
	}
	if len(reads) == 0 {
		return
	}
	c.counters.reads.Add(uint64(len(reads)))
	batch := &followerReads{cell: c, running: c.replica.Load(), calls: reads}
	var start replica.ReadStart
	if batch.tryLockStore() {
		start.AppliedIndex, _ = c.config.Store.Applied()
		c.storeUsers.RUnlock()
	}
	if start.AppliedIndex == 0 {
		c.failAsFollower(reads)
		return
	}
	batch.running.ConfirmRead(start, batch.handleBarrier)
}

// followerReads are the unanswered reads that share a barrier.
type followerReads struct {
	cell    *Cell
	running *replica.Replica
	calls   []*Call
	// barrier holds the entries that the store may lack.
	barrier *replica.ReadBarrier
}

func (r *followerReads) tryLockStore() bool {
	return r.running != nil && r.running.Err() == nil && r.cell.storeUsers.TryRLock()
}

func (r *followerReads) handleBarrier(barrier *replica.ReadBarrier, err error) {
	r.barrier = barrier
	if barrier.IsCommitted() {
		// This wait needs no other member, and saves evaluating the affected reads twice.
		r.awaitBarrier()
	} else {
		r.postAnswers(err)
	}
}

func (r *followerReads) awaitBarrier() {
	barrier := r.barrier
	r.barrier = nil
	r.running.AwaitBarrier(barrier, r.postAnswers)
}

func (r *followerReads) postAnswers(err error) {
	if err != nil {
		failCalls(r.calls, ConvertError(err))
		return
	}
	for calls := range slices.Chunk(r.calls, maxFollowerReadsPerTask) {
		chunk := *r
		chunk.calls = calls
		r.running.PostTask(chunk.answerReads)
	}
}

// answerReads completes the reads, except that it repeats those which the barrier affects.
func (r *followerReads) answerReads() {
	final, affected, succeeded := r.evaluateReads()
	if !succeeded {
		r.cell.failAsFollower(r.calls)
		return
	}
	for _, call := range final {
		call.complete()
	}
	if len(affected) > 0 {
		r.calls = affected
		r.awaitBarrier()
	}
}

// evaluateReads sets the results from one view. It fails if the replica does not run.
func (r *followerReads) evaluateReads() (final, affected []*Call, succeeded bool) {
	if !r.tryLockStore() {
		return nil, nil, false
	}
	defer r.cell.storeUsers.RUnlock()
	defer r.running.ContainPanic()
	view := r.cell.config.Store.NewView()
	defer view.Close()
	state, err := r.cell.readCachedOwnership(view)
	if err != nil {
		r.running.Fail(err)
		return nil, nil, false
	}
	var reader kv.Reader = view
	var readSet *kv.ReadSet
	if r.barrier != nil {
		readSet = kv.NewReadSet(view)
		reader = readSet
	}
	final = make([]*Call, 0, len(r.calls))
	for _, call := range r.calls {
		if readSet != nil {
			readSet.Clear()
			readSet.AddKey(ownershipKey)
		}
		if err := r.cell.evaluateFollowerRead(view, reader, state, call); err != nil {
			r.running.Fail(fmt.Errorf("%s with routing key %v: %w", call.Request.Method(), call.Key, err))
			return nil, nil, false
		}
		if r.barrier.Affects(readSet) {
			index.RecycleResponse(call.result.Response)
			affected = append(affected, call)
		} else {
			final = append(final, call)
		}
	}
	return final, affected, true
}

func (c *Cell) evaluateFollowerRead(view *storage.View, reader kv.Reader, state *ownership.State, call *Call) error {
	call.result = Result{}
	record := state.FindOwned(call.Key)
	if record == nil {
		call.result = c.newRedirect(state, call.Key)
		return nil
	}
	scope := index.Scope{Key: call.Key, Span: record.Span}
	return call.result.setOutcome(c.readInForeground(view, reader, scope, call.Request))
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
