package cell

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// maxReleaseLead bounds how far a requested limit is ahead of the garbage that is due. A cell asks again
// when half of that lead is left, so 8,192 cells need under 300 grants per second.
const maxReleaseLead = time.Minute

// releaseLimitKey holds the peerpb.ReleaseLimit of the incarnation.
var releaseLimitKey = append([]byte{stateKeyspace}, "limit"...)

// ReleaseLimiter holds the limit up to which a leader lets the data plane free locations; see package
// locationcheck. It is safe for concurrent use.
type ReleaseLimiter struct {
	retention    *Retention
	entries      *EntryLimiter
	proposeEntry proposeFunc
	getOwnership func() *ownership.State
	readClock    func() time.Duration

	committed atomic.Pointer[peerpb.ReleaseLimit]
	// isGranted means that the control cell has recorded this term. Until then the leader releases nothing,
	// because it can have discarded uncommitted entries that a recovery would keep.
	isGranted atomic.Bool
	histories foreignHistories
	// grants holds the grant that waits for run.
	grants chan *peerpb.ReleaseLimit
	// holdStartTime is the cell time since which committed has been behind the due garbage, or 0.
	holdStartTime atomic.Int64
}

func (r *ReleaseLimiter) load(reader valueReader) error {
	limit := &peerpb.ReleaseLimit{}
	defer r.committed.Store(limit)
	return readMessage(reader, releaseLimitKey, limit)
}

// Grant passes a limit that the control cell has committed for this term. It does not block, and
// can drop the limit, because the leader then requests it again.
func (r *ReleaseLimiter) Grant(limit *peerpb.ReleaseLimit) {
	select {
	case r.grants <- limit:
	default:
	}
}

// run commits the grants until term ends.
func (r *ReleaseLimiter) run(term context.Context) {
	for {
		select {
		case <-term.Done():
			return
		case granted := <-r.grants:
			// After an error, the next report repeats the request.
			r.entries.RunEntry(term, func() { _ = r.commitGrant(term, granted) })
		case <-time.After(concurrent.GetDelayUntilTick(tickInterval)):
			now := r.readClock()
			if dueTime, isDue := r.findDueTime(now); isDue && r.getLimit() < dueTime {
				r.holdStartTime.CompareAndSwap(0, int64(now))
			} else {
				r.holdStartTime.Store(0)
			}
		}
	}
}

// commitGrant stores the control epoch with the limit. Every later leader therefore ignores earlier control cells,
// and the record of that control cell covers all that is released after a state with the entry.
func (r *ReleaseLimiter) commitGrant(term context.Context, granted *peerpb.ReleaseLimit) error {
	current := r.committed.Load()
	if granted.GetControlEpoch() < current.GetEffectiveControlEpoch() {
		return nil
	}
	next := granted.CloneVT()
	next.IsRegionUpgraded = next.IsRegionUpgraded || current.IsRegionUpgraded
	if current.CellTime != nil && (next.CellTime == nil || *next.CellTime < *current.CellTime) {
		next.CellTime = current.CellTime
	}
	write := func(writer kv.Transaction, _ *entry) error { return writeMessage(writer, releaseLimitKey, next) }
	if err := r.proposeEntry(write).Wait(term); err != nil {
		return err
	}
	r.committed.Store(next)
	if granted.CellTime != nil {
		r.isGranted.Store(true)
		r.holdStartTime.Store(0)
	}
	return nil
}

// getLimit returns a cell time, which precedes every garbage record if there is no limit.
func (r *ReleaseLimiter) getLimit() time.Duration {
	if limit := r.committed.Load().CellTime; limit != nil && r.isGranted.Load() {
		return time.Duration(*limit)
	}
	return -indefiniteGarbageDelay
}

// findDueTime returns the latest cell time whose garbage the retention settings release in some span.
func (r *ReleaseLimiter) findDueTime(now time.Duration) (_ time.Duration, isDue bool) {
	minDelay := time.Duration(math.MaxInt64)
	for _, record := range r.getOwnership().ListOwned() {
		minDelay = min(minDelay, r.retention.getGarbageDelay(&record, now))
	}
	return now - minDelay, minDelay < indefiniteGarbageDelay
}

func (r *ReleaseLimiter) describeStatus() *peerpb.ReleaseLimitStatus {
	now, status := r.readClock(), &peerpb.ReleaseLimitStatus{Committed: r.committed.Load()}
	// The lead takes at most half of the grace period, and nothing of the restore window.
	lead := min(r.retention.getGracePeriod()/2, maxReleaseLead)
	if dueTime, isDue := r.findDueTime(now); isDue && r.getLimit() < dueTime+lead/2 {
		status.RequestedCellTime = new(int64(dueTime + lead))
		if startTime := r.holdStartTime.Load(); startTime != 0 {
			status.HoldDuration = int64(now) - startTime
		}
	}
	return status
}

// getReleaseDelay returns how long before cellTime a garbage record or a write deadline must be, in the span
// of record, for the leader to let the data plane free its location.
func (l *Leader) getReleaseDelay(record *ownership.Record, cellTime time.Duration) time.Duration {
	delay := l.Retention.getGarbageDelay(record, cellTime)
	if !l.SupportsProtocol(peerpb.ProtocolV5) {
		return delay // The control cell can still run the previous release, which grants no limit.
	}
	return max(delay, cellTime-l.Limiter.getLimit())
}

// ReleaseState is what one state of a cell shows about the limits of later states.
type ReleaseState struct {
	Time            EntryTime
	ProtocolVersion uint32
	Ownership       *ownership.State
	// Limit is not nil.
	Limit *peerpb.ReleaseLimit
	// IsRecovering means that the state is the first of an incarnation, which has not served yet.
	IsRecovering bool
}

// ParseReleaseState decodes writes that reproduce the OwnershipKeyspaces of a replica.
func ParseReleaseState(writes kv.Batch) (ReleaseState, error) {
	values := valueMap{}
	if err := writes.ApplyTo(values); err != nil {
		return ReleaseState{}, err
	}
	latest, headErr := readHead(values)
	version, versionErr := readProtocolVersion(values)
	claims, claimsErr := readOwnership(values)
	limit := &peerpb.ReleaseLimit{}
	limitErr := readMessage(values, releaseLimitKey, limit)
	_, isRecovering := values[string(recoveryKey)]
	state := ReleaseState{EntryTime{latest.time, latest.wallTime}, version, claims, limit, isRecovering}
	return state, errors.Join(headErr, versionErr, claimsErr, limitErr)
}

// WriteRecoveryProof appends proof to effects, which include a result of RecoveryEffects.
func WriteRecoveryProof(effects *kv.Batch, proof *peerpb.RecoveryProof) error {
	return writeMessage(effects, recoveryKey, proof)
}
