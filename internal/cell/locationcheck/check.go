// Package locationcheck decides whether an older state of a cell can reference freed locations.
//
// A leader delivers a garbage record, or calls a location unreferenced, only if the record or the write
// deadline is at or before its release limit. The control cell commits each limit before the leader learns of it.
// Every record and every write that follows a committed entry has at least the cell time of that entry. So
// a state whose last committed entry is after all limits of its incarnation references nothing that the lost
// entries have freed, and neither do its uncommitted entries.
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
)

// State is the state of a replica, an archive or a backup from which a cell would continue.
type State struct {
	Incarnation uint64
	// CommittedWrites reproduce the cell.OwnershipKeyspaces as of a committed entry. An uncommitted one proves
	// nothing, because a replaced leader can append it long after its successor's entries. They are empty for
	// a cell that starts without data.
	CommittedWrites kv.Batch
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
	verdict := checkOwnSpans(state, evidence.Limit)
	if verdict.Level == Safe && len(evidence.UndatedCopies) > 0 {
		verdict = NewUnverified(fmt.Errorf("span %v can be served from a copy that precedes a move, "+
			"and its later owner can have released garbage", evidence.UndatedCopies[0]))
	}
	if evidence.Release != nil {
		return NewFreed(evidence.Release)
	}
	return verdict
}

// checkOwnSpans covers the garbage that the cell of state has released.
func checkOwnSpans(state State, record *peerpb.ReleaseRecord) Verdict {
	if len(state.CommittedWrites) == 0 {
		return Verdict{Level: Safe}
	}
	committed, err := cell.ParseReleaseState(state.CommittedWrites)
	switch {
	case err != nil:
		return NewUnverified(err)
	case record == nil:
		return NewUnverified(errors.New("the control cell, which records the released garbage, did not answer"))
	case record.Incarnation > state.Incarnation:
		return NewUnverified(fmt.Errorf("incarnation %d has replaced the state's incarnation %d, "+
			"and can have released garbage", record.Incarnation, state.Incarnation))
	}
	limit := committed.Limit.CellTime
	if record.Incarnation == state.Incarnation && (limit == nil || record.CellTime > *limit) {
		limit = &record.CellTime
	}
	switch {
	case limit != nil && time.Duration(*limit) >= committed.Time.Cell:
		return NewFreed(fmt.Errorf("the cell has released its garbage until %v after the state's last committed entry",
			(time.Duration(*limit) - committed.Time.Cell).Round(time.Millisecond)))
	case committed.ProtocolVersion < peerpb.ProtocolV5 && !committed.Time.IsInitial():
		return NewUnverified(fmt.Errorf("the state has protocol version %d, and leaders before version %d "+
			"do not record the released garbage", committed.ProtocolVersion, peerpb.ProtocolV5))
	case max(committed.Limit.ControlEpoch, routing.FirstControlEpoch) != record.ControlEpoch:
		return NewUnverified(errors.New("the state precedes 'cellindex control recover', " +
			"which has lost the record of the released garbage"))
	case committed.IsRecovering:
		return Verdict{Level: Safe} // A new proof would replace the pending one, which can be absent.
	default:
		return Verdict{Level: Safe, proof: &peerpb.RecoveryProof{IsVerified: true, LostCellTime: limit}}
	}
}
