package locationcheck

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/celltest"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

const stateIncarnation = 4

// captureState returns the state and the cell time of a cell that has run for a minute and committed grants.
func captureState(t *testing.T, protocolVersion uint32, grants ...*peerpb.ReleaseLimit) (state State, cellTime int64) {
	synctest.Test(t, func(t *testing.T) {
		leaders := make(chan *cell.Leader, 1)
		replicated := celltest.Start(t, celltest.Options{
			ID: 1, Spans: []routing.Span{routing.FullSpan}, ProtocolVersion: protocolVersion, HoldsGarbage: true,
			Lead: func(_ context.Context, _ *replicatest.Node, leader *cell.Leader) { leaders <- leader },
		})
		leader := <-leaders
		for _, grant := range grants {
			leader.Limiter.Grant(grant)
			time.Sleep(time.Second)
		}
		time.Sleep(time.Minute)
		view := replicated.Nodes()[0].Store().NewView()
		defer view.Close()
		writes, err := kv.ReadKeyspaces(view, cell.OwnershipKeyspaces)
		require.NoError(t, err)
		entryTime, err := cell.ParseLastEntryTime(writes)
		require.NoError(t, err)
		state, cellTime = State{Incarnation: stateIncarnation, CommittedWrites: writes}, int64(entryTime.Cell)
	})
	return state, cellTime
}

func newRecord(incarnation uint64, cellTime int64, controlEpoch uint64) *peerpb.ReleaseRecord {
	return &peerpb.ReleaseRecord{Incarnation: incarnation, CellTime: cellTime, ControlEpoch: controlEpoch}
}

func TestOnlyALimitBeforeTheStateProvesItSafe(t *testing.T) {
	state, now := captureState(t, peerpb.CurrentProtocol)
	earlier, moved := newRecord(stateIncarnation, now-1, 1), routing.SpanSet{routing.FullSpan}
	for name, test := range map[string]struct {
		evidence Evidence
		expected Level
	}{
		"no answer":              {Evidence{}, Unverified},
		"no limit":               {Evidence{Limit: newRecord(0, 0, 1)}, Safe},
		"earlier limit":          {Evidence{Limit: earlier}, Safe},
		"limit at the entry":     {Evidence{Limit: newRecord(stateIncarnation, now, 1)}, Freed},
		"earlier incarnation":    {Evidence{Limit: newRecord(stateIncarnation-1, now+1, 1)}, Safe},
		"later incarnation":      {Evidence{Limit: newRecord(stateIncarnation+1, 0, 1)}, Unverified},
		"recovered control cell": {Evidence{Limit: newRecord(0, 0, 2)}, Unverified},
		"undated copy":           {Evidence{Limit: earlier, UndatedCopies: moved}, Unverified},
		"mark without an answer": {Evidence{Release: errors.New("a mark")}, Freed},
	} {
		verdict := Check(state, test.evidence)
		require.Equal(t, test.expected, verdict.Level, name)
		require.Equal(t, test.expected == Safe, verdict.Reason == "", name)
	}
}

func TestUncommittedWritesAreUnverifiedOnceALaterLeaderHasALimit(t *testing.T) {
	state, now := captureState(t, peerpb.CurrentProtocol)
	record := newRecord(stateIncarnation, now-1, 1)
	record.Term = 7
	for uncommittedTerm, expected := range map[uint64]Level{0: Safe, 6: Unverified, 7: Safe, 8: Safe} {
		state.UncommittedTerm = uncommittedTerm
		require.Equal(t, expected, Check(state, Evidence{Limit: record}).Level, uncommittedTerm)
	}
}

func TestStateThatAnUnlimitedLeaderCanFollowIsUnverified(t *testing.T) {
	state, _ := captureState(t, peerpb.ProtocolV4)
	require.Equal(t, Unverified, Check(state, Evidence{Limit: newRecord(0, 0, 1)}).Level)
}

func TestStateThatKnowsTheRecoveredControlCellCarriesTheEarlierLimit(t *testing.T) {
	const distantTime = int64(time.Hour)
	bound, record := &peerpb.ReleaseLimit{ControlEpoch: 2}, Evidence{Limit: newRecord(0, 0, 2)}
	distant := &peerpb.ReleaseLimit{ControlEpoch: 1, CellTime: new(distantTime)}

	state, _ := captureState(t, peerpb.CurrentProtocol, distant, bound)
	require.Equal(t, Freed, Check(state, record).Level)
	state, _ = captureState(t, peerpb.CurrentProtocol, bound, distant)
	require.Equal(t, Safe, Check(state, record).Level, "the cell ignores the earlier control cell")
}

func TestCellWithoutDataNeedsNoLimit(t *testing.T) {
	require.Equal(t, Safe, Check(State{}, Evidence{}).Level)
	require.Equal(t, Unverified, Check(State{}, Evidence{UndatedCopies: routing.SpanSet{routing.FullSpan}}).Level)
}

func TestProofDoesNotCoverAPendingRecovery(t *testing.T) {
	state, _ := captureState(t, peerpb.CurrentProtocol)
	evidence := Evidence{Limit: newRecord(0, 0, 1)}
	require.Len(t, Check(state, evidence).spans, 1)

	pending, err := cell.RecoveryEffects(ownership.Recovery{State: ownership.NewState(1, routing.FullSpan)})
	require.NoError(t, err)
	state.CommittedWrites = slices.Concat(state.CommittedWrites, pending)
	require.Equal(t, Verdict{Level: Safe}, Check(state, evidence))
}

func TestEarlierCopyNeedsAProofOfEachLaterRecovery(t *testing.T) {
	now, history := time.Hour, ownership.HistoryID(0)
	provenSpan := routing.FullSpan
	recoverState := func(previous *ownership.State, limit *time.Duration, isVerified bool) *ownership.State {
		now, history = now+time.Hour, history+1
		proof := &peerpb.RecoveryProof{IsVerified: isVerified, LostCellTime: (*int64)(limit)}
		proof.Spans = append(proof.Spans, provenSpan.Proto())
		resumed, err := previous.ResumeSpans(ownership.NewState(1), now, ownership.MinResumeTime, history, 0).
			ApplyRecoveryProof(previous, proof)
		require.NoError(t, err)
		decoded, err := ownership.ParseState(resumed.Proto())
		require.NoError(t, err)
		return decoded
	}
	checkCopy := func(earlier *ownership.State, cellTime time.Duration, current *ownership.State) Level {
		record, spanTime, err := earlier.DateCopy(routing.Position{}, cellTime)
		require.NoError(t, err)
		return CheckEarlierCopy(record, spanTime, current.Records[0]).Level
	}
	const limit = 30 * time.Minute
	initial := ownership.NewState(1, routing.FullSpan)
	first := recoverState(initial, new(limit), true)
	second := recoverState(first, nil, true)
	require.Equal(t, Safe, checkCopy(initial, limit+1, second))
	require.Equal(t, Freed, checkCopy(initial, limit, second))

	unverified := recoverState(second, nil, false)
	unverifiedTime := now
	last := recoverState(unverified, nil, true)
	require.Equal(t, Unverified, checkCopy(initial, limit+1, last))
	require.Equal(t, Freed, checkCopy(initial, limit, last))
	require.Equal(t, Safe, checkCopy(unverified, unverifiedTime, last))

	// A limit before a resumption frees only what precedes it, and a later one also what the resumption has lost.
	now = time.Hour
	resumed := recoverState(initial, nil, true)
	resumeTime := now
	require.Equal(t, Safe, checkCopy(initial, limit+1, recoverState(resumed, new(limit), true)))
	require.Equal(t, Freed, checkCopy(initial, limit, recoverState(resumed, new(limit), true)))
	passed := recoverState(recoverState(resumed, &resumeTime, true), new(limit), true)
	require.Equal(t, Freed, checkCopy(initial, resumeTime+time.Minute, passed))
	require.Equal(t, Safe, checkCopy(resumed, resumeTime+time.Minute, passed))

	// The elapsed time of a survivor passes the limit of its lost states again.
	beyondLimit := recoverState(initial, new(now+10*time.Hour), false)
	require.Equal(t, Safe, checkCopy(beyondLimit, now, beyondLimit))

	disputed := last.ResumeSpans(ownership.NewState(1), now+time.Hour, ownership.MinResumeTime, history+1, 0)
	require.Equal(t, Unverified, checkCopy(last, now, disputed))

	provenSpan = routing.SplitEvenly(2)[1]
	require.Equal(t, Unverified, checkCopy(initial, limit+1, recoverState(initial, nil, true)))
}

type flags struct{ unverified, freed bool }

func (f flags) GetAcceptUnverifiedLocations() bool { return f.unverified }
func (f flags) GetAcceptFreedLocations() bool      { return f.freed }

func TestEachLevelNeedsItsFlag(t *testing.T) {
	unverified, freed := NewUnverified(errors.New("no record")), NewFreed(errors.New("a record"))
	require.NoError(t, Verdict{Level: Safe}.CheckAccepted(flags{}))
	require.Error(t, Verdict{}.CheckAccepted(flags{}))
	require.ErrorContains(t, unverified.CheckAccepted(flags{}), "--accept-unverified-locations")
	require.NoError(t, unverified.CheckAccepted(flags{unverified: true}))
	require.NoError(t, unverified.CheckAccepted(flags{freed: true}))
	require.ErrorContains(t, freed.CheckAccepted(flags{unverified: true}), "--accept-freed-locations")
	require.NoError(t, freed.CheckAccepted(flags{freed: true}))
}

// A restored region starts at the first control epoch again, and would ignore every grant.
func TestNewIncarnationHasNoLimit(t *testing.T) {
	state, _ := captureState(t, peerpb.CurrentProtocol, &peerpb.ReleaseLimit{ControlEpoch: 2, CellTime: new(int64(1))})
	effects, err := cell.RecoveryEffects(ownership.Recovery{State: ownership.NewState(1, routing.FullSpan)})
	require.NoError(t, err)
	recovered, err := cell.ParseReleaseState(slices.Concat(state.CommittedWrites, effects))
	require.NoError(t, err)
	require.Empty(t, recovered.Limit.String())
}
