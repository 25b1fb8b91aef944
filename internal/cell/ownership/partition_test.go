package ownership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
)

var modelBoundary = getPartitionSpan(1).Start()

func (m *regionModel) splitOrMerge(c *recoverableCell) {
	if boundary := m.routes[1+m.random.IntN(modelKeyCount-1)].Span.Start(); m.random.IntN(3) == 0 {
		c.commit(c.Merge(boundary, 0, 0))
	} else {
		c.commit(c.Split(boundary))
	}
}

func runPartitionModels(t *testing.T, seedCount uint64) {
	for seed := range seedCount {
		harsh, stepCount := newHarshModel(seed)
		m := newRegionModelWithSpans(seed, routing.CellID(3+seed%2), getPartitionSpan)
		m.stopPeriod, m.controlPeriod = harsh.stopPeriod, harsh.controlPeriod
		if err := m.run(2 * stepCount); err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, m.formatTrace())
		}
	}
}

func TestEachKeyHasOneOwnerAfterRecoveriesThatForgetSplitsAndMerges(t *testing.T) {
	t.Parallel()
	runPartitionModels(t, 500)
}

func listOwnedSpans(state *State) (spans []routing.Span) {
	for _, record := range state.ListOwned() {
		spans = append(spans, record.Span)
	}
	return spans
}

func newPartitionMove(span routing.Span) Move {
	return Move{ID: "partition", Span: span, Source: 1, Destination: 2, Epoch: 2}
}

func TestSplitAndMergeAreIdempotent(t *testing.T) {
	whole := NewState(1, routing.SingleKeySpan(splitBucketKey))
	split := mustCommit(whole.Split(modelBoundary))
	require.Len(t, split.Records, 2)
	require.Same(t, split, mustCommit(split.Split(modelBoundary)))
	merged := mustCommit(split.Merge(modelBoundary, 0, 0))
	require.Equal(t, whole.Records, merged.Records)
	require.Same(t, merged, mustCommit(merged.Merge(modelBoundary, 0, 0)))
}

func TestBoundariesDoNotChangeDuringAMove(t *testing.T) {
	split := mustCommit(NewState(1, routing.FullSpan).Split(modelBoundary))
	moving := mustCommit(split.StartMove(newPartitionMove(routing.FullSpan)))
	_, err := moving.Split(getPartitionSpan(2).Start())
	require.ErrorContains(t, err, "must end first")
	_, err = moving.Merge(modelBoundary, 0, 0)
	require.ErrorContains(t, err, "must end first")
}

func TestMoveOfPartOfAPartitionIsRefused(t *testing.T) {
	whole := NewState(1, routing.FullSpan)
	for _, span := range []routing.Span{getPartitionSpan(0), getPartitionSpan(2)} {
		_, err := whole.StartMove(newPartitionMove(span))
		require.ErrorContains(t, err, "has no partition that starts at")
	}
}

func TestMergeRequiresBothPartitions(t *testing.T) {
	split := mustCommit(NewState(1, routing.FullSpan).Split(modelBoundary))
	_, err := handOff(split, newPartitionMove(getPartitionSpan(0)), 0).Merge(modelBoundary, 0, 0)
	require.ErrorContains(t, err, "does not own the partition before")
}

func TestRecoveryKeepsTheBoundariesOfTheSurvivor(t *testing.T) {
	split := mustCommit(NewState(1, routing.FullSpan).Split(modelBoundary))
	recovery, err := Recover(ReplicaState{State: split}, Evidence{Routes: routing.InitialRoutes(1)})
	require.NoError(t, err)
	require.Equal(t, listOwnedSpans(split), listOwnedSpans(recovery.State))
	require.Empty(t, recovery.Spans)
}

func TestRecoveryThatForgetsASplitKeepsTheBucket(t *testing.T) {
	whole := NewState(1, routing.FullSpan)
	var routes []routing.Route
	for _, record := range mustCommit(whole.Split(modelBoundary)).Records {
		routes = append(routes, record.toRoute())
	}
	recovery, err := Recover(ReplicaState{State: whole}, Evidence{Routes: routes})
	require.NoError(t, err)
	require.Equal(t, whole.Records, recovery.State.Records)
}

func TestMergeOpensNoDeadlineAndShortensNoDelay(t *testing.T) {
	const newHistoryID = 9
	// lower has the later time, and upper the later elapsed time.
	lower := Record{Span: getPartitionSpan(0), Cell: 1, Epoch: 2, TimeOffset: 5 * time.Hour, SkippedTime: 4 * time.Hour}
	upper := Record{
		Span: getPartitionSpan(1), Cell: 1, Epoch: 3, TimeOffset: 3 * time.Hour, SkippedTime: time.Hour,
		ResumeTime: 10 * time.Hour, HistoryID: 7,
	}
	for _, swapsTimes := range []bool{false, true} {
		if swapsTimes {
			lower, upper = upper, lower
			lower.Span, upper.Span = upper.Span, lower.Span
		}
		state := &State{Cell: 1, Records: []Record{lower, upper}}
		require.Equal(t, []Record{{
			Span: routing.NewSpan(lower.Span.Start(), upper.Span.End()), Cell: 1, Epoch: 3,
			TimeOffset: 5 * time.Hour, SkippedTime: 4 * time.Hour, ResumeTime: 12 * time.Hour, HistoryID: newHistoryID,
			LostReleases: LostReleases{
				Lineage: 10 * time.Hour, LineageResumeTime: 12 * time.Hour, ReleasedElapsedTime: 3 * time.Hour,
			},
		}}, mustCommit(state.Merge(modelBoundary, time.Hour, newHistoryID)).Records)
	}
}
