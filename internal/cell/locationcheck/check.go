// Package locationcheck decides whether an older state of a cell can reference freed locations.
//
// A leader delivers a garbage record, or calls a location unreferenced, only if the record or the write
// deadline is at or before its release limit. The control cell commits each limit before the leader learns of it.
// Every record that follows a committed entry has at least the cell time of that entry. So a state whose last
// committed entry is after all limits of its incarnation references nothing that the lost entries have freed.
// Neither do its uncommitted entries, unless a leader of a later term has received a limit.
//
// That is the only proof. It uses no wall clock, backup store or retention setting. Other evidence can only
// turn Unverified into Freed. See journal/release-limit.md.
package locationcheck

import (
	"errors"
	"fmt"
	"time"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// State is the state of a replica, an archive or a backup from which a cell would continue.
type State struct {
	Incarnation uint64
	// CommittedWrites reproduce the cell.OwnershipKeyspaces as of a committed entry. An uncommitted one proves
	// nothing, because a replaced leader can append it long after its successor's entries. They are empty for
	// a cell that starts without data.
	CommittedWrites kv.Batch
	// UncommittedTerm is the Raft term of the last entry if the state keeps uncommitted writes to buckets, or 0.
	UncommittedTerm uint64
	// IsFenced means that a later recovery or restore of the cell has begun.
	IsFenced bool
}

// Evidence is what a command has collected about the states that State lacks.
type Evidence struct {
	// Limit is the result of FetchLimit.
	Limit *peerpb.ReleaseRecord
	// UndatedCopies is the result of ownership.Recovery.ListUndatedCopies.
	UndatedCopies routing.SpanSet
	// Release, if not nil, describes a record of a backup store which shows that later garbage was released.
	Release error
}

// Check performs no I/O. A verdict is final only if the FetchLimit of evidence has closed the state's incarnation.
func Check(state State, evidence Evidence) Verdict {
	verdict := checkOwnReleases(state, evidence.Limit)
	switch {
	case evidence.Release != nil:
		verdict.Level, verdict.Reason = Freed, evidence.Release.Error()
	case verdict.Level == Safe && len(evidence.UndatedCopies) > 0:
		cause := "a move, and its later owner"
		if state.IsFenced {
			cause = "the cell's last recovery or restore, so its owners since then are unknown, and"
		}
		verdict.Level, verdict.Reason = Unverified, fmt.Sprintf(
			"span %v can be served from a copy that precedes %s can have released garbage",
			evidence.UndatedCopies[0], cause)
	}
	return verdict
}

// checkOwnReleases covers the garbage that the cell of state has released.
func checkOwnReleases(state State, record *peerpb.ReleaseRecord) Verdict {
	if len(state.CommittedWrites) == 0 {
		return Verdict{Level: Safe}
	}
	committed, err := cell.ParseReleaseState(state.CommittedWrites)
	if err != nil {
		return NewUnverified(err)
	}
	limit := committed.Limit.CellTime
	if record != nil && record.Incarnation == state.Incarnation && (limit == nil || record.CellTime > *limit) {
		limit = &record.CellTime
	}
	verdict := compareWithLimit(committed.Time.Cell, (*time.Duration)(limit),
		findMissingEvidence(state, committed, record))
	if committed.IsRecovering {
		return verdict // A proof would replace the pending one, which can be unverified.
	}
	verdict.lostLimit = limit
	for _, owned := range committed.Ownership.ListOwned() {
		verdict.spans = append(verdict.spans, owned.Span.Proto())
	}
	return verdict
}

// findMissingEvidence returns nil if record has every limit under which a later state than committed can have run.
func findMissingEvidence(state State, committed cell.ReleaseState, record *peerpb.ReleaseRecord) error {
	switch {
	case record == nil:
		return errors.New("the control cell, which records the released garbage, did not answer")
	case record.Incarnation > state.Incarnation:
		return fmt.Errorf("incarnation %d has replaced the state's incarnation %d, and can have released garbage",
			record.Incarnation, state.Incarnation)
	case record.Incarnation == state.Incarnation && state.UncommittedTerm != 0 && record.Term > state.UncommittedTerm:
		return errors.New("a later leader can have discarded the uncommitted writes, and released a location that " +
			"one of them references again; --discard-uncommitted avoids that")
	case committed.ProtocolVersion < peerpb.ProtocolV5 && !committed.Time.IsInitial():
		return fmt.Errorf("the state precedes protocol version %d, before which no leader records the released garbage",
			peerpb.ProtocolV5)
	case committed.Limit.GetEffectiveControlEpoch() != record.ControlEpoch:
		return errors.New("the state precedes 'cellindex control recover', which has lost the record of the " +
			"released garbage")
	default:
		return nil
	}
}

// CheckEarlierCopy is Check for a bucket restore, whose evidence the recoveries since then have left in current.
// earlier and spanTime are the results of ownership.State.DateCopy. The bucket itself records the other deliveries.
func CheckEarlierCopy(earlier ownership.Record, spanTime time.Duration, current ownership.Record) Verdict {
	if earlier.ResumeTime == current.ResumeTime {
		return Verdict{Level: Safe}
	}
	var missingEvidence error
	if earlier.GetLineage() != current.GetLineage() {
		missingEvidence = errors.New("a later recovery of the bucket has no record of the garbage that its " +
			"lost states have released")
	}
	limit := max(current.ReleasedTime, current.ReleasedElapsedTime+earlier.SkippedTime)
	return compareWithLimit(spanTime, &limit, missingEvidence)
}

// compareWithLimit takes the highest known limit of the lost states, or nil.
func compareWithLimit(stateTime time.Duration, limit *time.Duration, missingEvidence error) Verdict {
	switch {
	case limit != nil && *limit >= stateTime:
		return NewFreed(errors.New("the cell has released garbage that is newer than the state"))
	case missingEvidence != nil:
		return NewUnverified(missingEvidence)
	default:
		return Verdict{Level: Safe}
	}
}
