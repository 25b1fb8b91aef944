package cell

import (
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/cell/dedup"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// A caller that sets a request ID and no deadline gets a new deadline with
// each call. Its results are retained for deduplicationWindow.
const deduplicationWindow = 10 * time.Minute

var errRequestIDReused = cellindexv1.NewError(cellindexv1.Error_INVALID_ARGUMENT,
	"request_id was already used for a different request in this bucket")

// resultKeeper finds and retains the result of one mutation in the entry being evaluated.
//
// Invariant: a result outlives every deadline with which it was returned.
type resultKeeper struct {
	call   *mutation
	entry  *entry
	record *ownership.Record
}

func (k resultKeeper) findResult(reader kv.Reader) (dedup.Match, error) {
	return k.entry.results.Find(reader, k.call.identity, k.record.GetElapsedTimeOffset())
}

// getDeadlineExpiry returns the cell time up to which an attempt with the call's deadline needs its result.
func (k resultKeeper) getDeadlineExpiry() time.Duration {
	latestDeadline := k.entry.time + k.record.TimeOffset + ownership.MaxDeadlineDistance
	deadline := min(max(time.Duration(k.call.Request.CommitDeadline()), 0), latestDeadline)
	return deadline - k.record.TimeOffset + ownership.RetentionMargin
}

func (k resultKeeper) needsFullWindow() bool { return k.call.GeneratedDeadline && !k.call.GeneratedID }

// retainResult stores the call's result under identity.
func (k resultKeeper) retainResult(identity dedup.Identity, expiryTime time.Duration) error {
	result := dedup.Result{Response: k.call.result.Response, Rejection: k.call.result.Error}
	retention := dedup.Retention{
		ExpiryTime:    expiryTime,
		TimeOffset:    k.record.GetElapsedTimeOffset(),
		HasFullWindow: k.needsFullWindow(),
	}
	result.RemoveRequestFields(k.call.Request)
	defer result.RestoreRequestFields(k.call.Request)
	return k.entry.results.Add(identity, result, retention)
}

// retainFirstResult stores the result of an executed call.
func (k resultKeeper) retainFirstResult(identity dedup.Identity) error {
	if k.needsFullWindow() {
		return k.retainResult(identity, k.entry.time+deduplicationWindow)
	}
	return k.retainResult(identity, k.getDeadlineExpiry())
}

// repeatResult answers the call with match, which it retains for longer if the call has a later deadline.
func (k resultKeeper) repeatResult(match dedup.Match) error {
	m, expiryTime := k.call, k.getDeadlineExpiry()
	if k.needsFullWindow() && !match.HasFullWindow {
		expiryTime = k.entry.time + deduplicationWindow
	}
	// No attempt with a foreign deadline is executed, so none needs the result to be retained.
	isForeign := m.hasForeignDeadline()
	isExtended := expiryTime > match.ExpiryTime && !isForeign
	if !m.GeneratedDeadline && !isForeign {
		m.result.Error = m.checkDeadlineDistance()
	}
	if isExtended && m.result.Error == nil {
		m.result.Error = k.entry.results.CheckCapacity(m.Key)
	}
	if m.result.Error != nil {
		return nil
	}
	m.cell.counters.duplicates.Add(1)
	match.RestoreRequestFields(m.Request)
	m.result.Response, m.result.Error = match.Response, match.Rejection
	if !isExtended {
		return nil
	}
	// The surplus limits a call that is repeated with ever later deadlines to one copy per second.
	return k.retainResult(match.Identity, max(expiryTime, match.ExpiryTime+time.Second))
}
