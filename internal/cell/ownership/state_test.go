package ownership

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
)

var completeCopy = Progress{Cursor: EndCursor, Sequence: 1}

func mustCommit(state *State, err error) *State {
	if err != nil {
		panic(err)
	}
	return state
}

func handOff(source *State, move Move, now time.Duration) *State {
	fenced := mustCommit(mustCommit(source.StartMove(move)).Fence(move, completeCopy.Sequence))
	return mustCommit(fenced.HandOff(move, completeCopy, now))
}

func TestStartMoveRefusals(t *testing.T) {
	moving := mustCommit(NewState(1, routing.SplitEvenly(2)[0]).StartMove(firstMove))
	for expected, modify := range map[string]func(*Move){
		"does not own all":  func(m *Move) { m.Span = routing.FullSpan },
		"overlaps first":    func(m *Move) { m.Span.First = routing.Key{} },
		"knows epoch 1":     func(m *Move) { m.Epoch = 1 },
		"another data cell": func(m *Move) { m.Destination = 1 },
	} {
		move := retriedMove
		modify(&move)
		_, err := moving.StartMove(move)
		require.ErrorIs(t, err, ErrRefused)
		require.ErrorContains(t, err, expected)
	}
}

func TestCancelRefusesLateStartAndIsBounded(t *testing.T) {
	state := mustCommit(NewState(1, routing.FullSpan).Cancel(firstMove.ID, "by operator"))
	_, err := state.StartMove(firstMove)
	require.ErrorContains(t, err, "was canceled")

	for i := range 2 * maxCancellationCount {
		state = mustCommit(state.Cancel(fmt.Sprint(i), ""))
	}
	require.Len(t, state.Canceled, maxCancellationCount)
}

func TestSourceDecidesNothingBeforeTheHandoff(t *testing.T) {
	copying := mustCommit(NewState(1, routing.FullSpan).StartMove(firstMove))
	require.Zero(t, copying.Decide(firstMove))
	require.Zero(t, mustCommit(copying.Fence(firstMove, 1)).Decide(firstMove))
}

func TestActivateRefusesAlteredProof(t *testing.T) {
	proof := handOff(NewState(1, routing.FullSpan), firstMove, time.Hour).FindProof(modelKey.Start())
	require.NoError(t, CheckProof(firstMove, proof))
	require.ErrorIs(t, CheckProof(retriedMove, proof), ErrRefused)

	destination := mustCommit(NewState(2).Accept(firstMove))
	for i := range proof {
		proof[i] ^= 1
		_, err := destination.Activate(firstMove, proof, Receipt{Progress: completeCopy}, 0)
		require.ErrorIs(t, err, ErrRefused)
		proof[i] ^= 1
	}
}

func TestActivateRefusesIncompleteCopy(t *testing.T) {
	proof := handOff(NewState(1, routing.FullSpan), firstMove, time.Hour).FindProof(modelKey.Start())
	destination := mustCommit(NewState(2).Accept(firstMove))
	for _, progress := range []Progress{{Cursor: EndCursor}, {Sequence: completeCopy.Sequence}} {
		_, err := destination.Activate(firstMove, proof, Receipt{Progress: progress}, 0)
		require.ErrorIs(t, err, ErrRefused)
	}
}

func TestActivateContinuesSpanTime(t *testing.T) {
	const handoffTime, lastBatchTime = 5 * time.Hour, time.Minute
	for delay, expectedSkip := range map[time.Duration]time.Duration{
		0:           0,
		time.Second: time.Second,
		time.Hour:   MaxDeadlineDistance + RetentionMargin,
	} {
		proof := handOff(NewState(1, routing.FullSpan), firstMove, handoffTime).FindProof(modelKey.Start())
		receipt, err := Receipt{}.Advance(Progress{}, completeCopy, handoffTime, lastBatchTime)
		require.NoError(t, err)

		now := lastBatchTime + delay
		actual := mustCommit(
			mustCommit(NewState(2).Accept(firstMove)).Activate(firstMove, proof, receipt, now),
		).FindOwned(modelKey.Start())
		require.Equal(t, handoffTime+expectedSkip, now+actual.TimeOffset)
		require.Equal(t, expectedSkip, actual.SkippedTime)
	}
}

func TestWideMoveKeepsTheTimeOfEachPart(t *testing.T) {
	source := NewState(1, routing.FullSpan)
	source.setRecord(Record{Span: routing.SingleKeySpan(modelKey), Cell: 1, Epoch: 4, TimeOffset: time.Hour})
	move := newTestMove("wide", 1, 2, 5)
	move.Span = routing.SplitEvenly(2)[0]

	source = handOff(source, move, 0)
	destination := mustCommit(
		mustCommit(NewState(2).Accept(move)).Activate(
			move,
			source.FindProof(modelKey.Start()),
			Receipt{Progress: completeCopy},
			0,
		),
	)
	require.Equal(t, time.Hour, destination.FindOwned(modelKey.Start()).TimeOffset)
	require.Zero(t, destination.FindOwned(modelKey.Next().Start()).TimeOffset)
	require.Nil(t, destination.FindOwned(routing.MaxKey.Start()))
	require.Equal(t,
		[]Record{{Span: move.Span, Cell: 2, Epoch: 5}, {Span: routing.SplitEvenly(2)[1], Cell: 1, Epoch: 1}},
		source.Records,
	)
}

func TestStateSurvivesEncoding(t *testing.T) {
	incoming := newTestMove("incoming", 3, 1, 2)
	incoming.Span = routing.SingleKeySpan(routing.MaxKey)
	expected := handOff(NewState(1, routing.SplitEvenly(2)[0]), firstMove, time.Hour)
	expected = mustCommit(mustCommit(expected.Accept(incoming)).Cancel("other", "by operator"))
	expected.Disputes = []Dispute{{Record{Cell: 2, Epoch: 9}, 2, 3, Copy{true, CopyVersion{4, 5, 6, 7}}, true, true}}

	actual, err := ParseState(expected.Proto())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
