package cell

import (
	"time"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// resumeSpans starts a new history in the spans that next has from a recovery.
func (e *entry) resumeSpans(previous, next *ownership.State) *ownership.State {
	// A leader of protocol version 4 would drop the ID when it encodes the record again.
	var historyID ownership.HistoryID
	if e.storedProtocolVersion >= peerpb.ProtocolV5 {
		historyID = ownership.NewHistoryID()
	}
	handoverEpoch := e.retention.Settings().GetHandovers().GetEpoch()
	return next.ResumeSpans(previous, e.time, ownership.ComputeResumeTime(e.wallTime), historyID, handoverEpoch)
}

// finishRecovery resumes all spans of a new incarnation, which answers no call as a leader until then.
// It also migrates a cell that has stopped below peerpb.MinCellProtocol.
func (l *Leader) finishRecovery() error {
	if !l.isRecovering.Load() {
		return nil
	}
	if err := l.raiseToMinProtocol(); err != nil {
		return err
	}
	err := l.proposeEntry(func(transaction kv.Transaction, e *entry) error {
		if !l.needsTimeJump {
			return nil
		}
		var proof peerpb.RecoveryProof
		if err := readMessage(transaction, recoveryKey, &proof); err != nil {
			return err
		}
		transaction.Delete(recoveryKey)
		resumed, err := e.resumeSpans(ownership.NewState(e.state.Cell), e.state).ApplyRecoveryProof(e.state, &proof)
		if err != nil {
			return err
		}
		return e.setState(transaction, resumed)
	}).Wait(l.term)
	l.isRecovering.Store(err != nil)
	return err
}

// resumedIdentifierBase puts the IDs of a resumed span above those of every wall clock before the year 2070.
const resumedIdentifierBase = ownership.MinResumeTime

func computeResumedIdentifier(spanTime time.Duration) uint64 {
	return uint64(resumedIdentifierBase.Microseconds() + spanTime.Microseconds())
}

// setWriteFields completes scope, which has its span time, for a write at wallTime.
//
// No bucket sustains a write per microsecond, so scope.MinIdentifier exceeds the IDs of earlier times.
// Span time can go back in a repeated recovery with a wrong wall clock. IDs then differ by their class.
func (l *Leader) setWriteFields(scope *index.Scope, wallTime time.Time) {
	scope.EntryWallTime, wallTime = wallTime, l.cell.config.correctSlowClock(wallTime)
	descriptor := l.getReplica().Descriptor()
	scope.WallTime, scope.ProtocolVersion = wallTime, descriptor.GetProtocolVersion()
	scope.IsRegionUpgraded = l.Limiter.committed.Load().IsRegionUpgraded
	scope.HasDefaultChangeFeed = l.Retention.Settings().GetChangeFeed().GetEnabledByDefault()
	if scope.Time < ownership.MinResumeTime {
		scope.MinIdentifier = uint64(max(wallTime.UnixMicro(), scope.Time.Microseconds(), 0))
		return
	}
	scope.MinIdentifier = computeResumedIdentifier(scope.Time)
	// The factor separates the early incarnations of cells with adjacent IDs, between which a span may have moved.
	scope.IdentifierClass = index.NewIdentifierClass(descriptor.GetIncarnation() + 5*uint64(l.cell.config.ID))
}

// AlignIncarnation returns an incarnation of at least minimum whose IDs have the class after those of previous.
func AlignIncarnation(minimum, previous uint64) uint64 {
	return index.NewIdentifierClass(previous + 1).RoundUp(max(minimum, previous+1))
}
