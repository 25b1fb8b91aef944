package ownership

import (
	"errors"
	"fmt"
	"hash/maphash"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
)

var (
	firstMove   = newTestMove("first", 1, 2, 2)
	retriedMove = newTestMove("retried", 1, 2, 2)
	returnMove  = newTestMove("return", 2, 1, 3)
)

func newTestMove(id string, source, destination routing.CellID, epoch routing.Epoch) Move {
	move := Move{ID: id, Span: routing.SingleKeySpan(modelKey), Source: source, Destination: destination, Epoch: epoch}
	copy(move.Secret[:], id)
	return move
}

// explorer visits every state that the model can reach.
type explorer struct {
	seed    maphash.Seed
	visited map[uint64]bool
	// extraSteps are available in every state.
	extraSteps []step
}

func exploreStates(initial modelState, extraSteps ...step) (stateCount int, err error) {
	e := explorer{maphash.MakeSeed(), map[uint64]bool{}, extraSteps}
	err = e.visitState(initial)
	return len(e.visited), err
}

func (e *explorer) visitState(current modelState) error {
	current.sendAll()
	hash := e.hashState(current)
	if e.visited[hash] {
		return nil
	}
	e.visited[hash] = true
	if err := errors.Join(current.checkSafety(), current.checkRecovery()); err != nil {
		return err
	}
	for _, step := range append(current.listSteps(), e.extraSteps...) {
		next := current
		step.run(&next)
		if next.cells == current.cells && len(next.network) == len(current.network) {
			continue
		}
		if err := e.visitState(next); err != nil {
			return fmt.Errorf("%s, %w", step.name, err)
		}
	}
	return nil
}

func (e *explorer) hashState(w modelState) uint64 {
	type summary struct {
		cells           [2]modelCell
		states          [2]string
		acknowledged    objects
		budgets         [3]int
		isWriteRepeated bool
	}
	s := summary{
		w.cells,
		[2]string{},
		w.acknowledged,
		[3]int{w.remainingWrites, w.remainingFences, w.nextIndex},
		w.isWriteRepeated,
	}
	for i := range s.cells {
		encoded, _ := s.cells[i].state.Proto().MarshalVT()
		s.states[i], s.cells[i].state = string(encoded), nil
	}
	hash := maphash.Comparable(e.seed, s)
	for _, m := range w.network {
		hash += maphash.Comparable(e.seed, m)
	}
	return hash
}

func runExplorations(t *testing.T, worlds map[string]modelState) {
	for name, initial := range worlds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stateCount, err := exploreStates(initial)
			require.NoError(t, err)
			t.Logf("explored %d states", stateCount)
		})
	}
}

func TestEveryInterleavingIsSafeAndRecoverable(t *testing.T) {
	runExplorations(t, map[string]modelState{
		"one move":             newModelState(1, 2, firstMove),
		"canceled and retried": newModelState(0, 1, firstMove, retriedMove),
		"there and back":       newModelState(0, 2, firstMove, returnMove),
	})
}

func TestExplorationFindsPlantedBugs(t *testing.T) {
	for name, test := range map[string]struct {
		bug      func(*modelState)
		expected string
	}{
		"handoff accepts a prepare of an earlier fence": {func(w *modelState) {
			if destination := w.getDestination(firstMove); destination.receipt.Cursor == EndCursor {
				destination.receipt.Sequence = w.getSource(firstMove).sequence
			}
		}, "lost write"},
		"destination discards after a timeout": {func(w *modelState) {
			w.deliverMessage(message{kind: canceledMessage})
		}, "no recovery"},
		"source takes the span back after a timeout": {func(w *modelState) {
			if w.getDestination(firstMove).acceptsWrites() && w.getSource(firstMove).objects == w.acknowledged {
				w.getSource(firstMove).state = NewState(1, routing.FullSpan)
			}
		}, "two owners"},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := exploreStates(newModelState(1, 1, firstMove), step{"bug", test.bug})
			require.ErrorContains(t, err, test.expected)
		})
	}
}
