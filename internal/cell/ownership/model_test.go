package ownership

import (
	"errors"
	"fmt"
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

// The model runs the production transitions on two cells and one bucket.
//
// Its network keeps every message that a cell could ever have sent, and may
// deliver any of them at any time, any number of times, or never. A crash needs no
// step of its own: committed state survives it, a new leader may take any local
// step, and what a deposed leader sends is a late message.

var modelKey = routing.Key{1}

// cursors are the positions of a copy of the bucket's two objects.
var cursors = []string{"", "object-1", EndCursor}

// objects holds, for each object, the bit set of the writes that it reflects.
type objects [2]uint8

type modelCell struct {
	state    *State
	sequence Sequence
	objects  objects
	receipt  Receipt
	// journal holds the writes of each sequence while a move is outgoing.
	journal [8]objects
}

type messageKind uint8

const (
	acceptMessage messageKind = iota
	batchMessage
	progressMessage
	proofMessage
	canceledMessage
	activatedMessage
)

type message struct {
	kind      messageKind
	moveIndex int
	from, to  Progress
	changes   objects
	proof     string
}

type modelState struct {
	moves []Move
	// cells is indexed by routing.CellID minus 1.
	cells   [2]modelCell
	network []message
	// acknowledged is the bucket as its clients know it.
	acknowledged                                objects
	remainingWrites, remainingFences, nextIndex int
	// isWriteRepeated is set when a batch applies a write for the second time.
	isWriteRepeated bool
}

func newModelState(writeCount, fenceCount int, moves ...Move) modelState {
	w := modelState{moves: moves, remainingWrites: writeCount, remainingFences: fenceCount}
	w.cells[0].state, w.cells[1].state = NewState(1, routing.FullSpan), NewState(2)
	w.cells[0].objects, w.acknowledged = objects{1, 1}, objects{1, 1}
	return w
}

func (w *modelState) getSource(move Move) *modelCell      { return &w.cells[move.Source-1] }
func (w *modelState) getDestination(move Move) *modelCell { return &w.cells[move.Destination-1] }

func (c *modelCell) commit(next *State, err error) bool {
	if err == nil {
		c.state = next
	} else if !errors.Is(err, ErrRefused) {
		panic(err)
	}
	return err == nil
}

// endMove mirrors what package cell deletes when a move ends.
func (c *modelCell) endMove(next *State, err error) {
	if next == c.state {
		return
	}
	isCommitted := c.commit(next, err)
	if !isCommitted {
		return
	}
	c.receipt, c.journal = Receipt{}, [8]objects{}
	if next.FindOwned(modelKey.Start()) == nil {
		c.objects = objects{}
	}
}

func (c *modelCell) acceptsWrites() bool {
	return c.state.FindOwned(modelKey.Start()) != nil && !c.state.IsFenced(routing.SingleKeySpan(modelKey))
}

func (w *modelState) write(c *modelCell, objectIndex int) {
	if w.remainingWrites == 0 || !c.acceptsWrites() {
		return
	}
	bit := uint8(1) << w.remainingWrites
	w.remainingWrites--
	c.sequence++
	c.objects[objectIndex] |= bit
	w.acknowledged[objectIndex] |= bit
	if len(c.state.Outgoing) > 0 {
		c.journal[c.sequence][objectIndex] = bit
	}
}

func (w *modelState) startNextMove() {
	if w.nextIndex == len(w.moves) {
		return
	}
	move := w.moves[w.nextIndex]
	source := w.getSource(move)
	isStarted := source.commit(source.state.StartMove(move))
	if isStarted {
		w.nextIndex++
	}
}

func (w *modelState) fenceSource(move Move) {
	if w.remainingFences <= 0 {
		return
	}
	source := w.getSource(move)
	isFenced := source.commit(source.state.Fence(move, source.sequence+1))
	if isFenced {
		source.sequence++
		w.remainingFences--
	}
}

func (w *modelState) unfenceSource(move Move) {
	w.getSource(move).commit(w.getSource(move).state.Unfence(move))
}

func (w *modelState) cancelMove(move Move) {
	if source := w.getSource(move); source.state.CheckRunning(move) == nil {
		source.endMove(source.state.Cancel(move.ID, ""))
	}
}

func (w *modelState) deliverMessage(m message) {
	move := w.moves[m.moveIndex]
	source, destination := w.getSource(move), w.getDestination(move)
	switch m.kind {
	case acceptMessage:
		destination.commit(destination.state.Accept(move))
	case batchMessage:
		receipt, err := destination.receipt.Advance(m.from, m.to, 0, 0)
		if errors.Join(err, destination.state.CheckIncoming(move)) != nil {
			return
		}
		destination.receipt = receipt
		for i, writes := range m.changes {
			w.isWriteRepeated = w.isWriteRepeated || destination.objects[i]&writes != 0
			destination.objects[i] |= writes
		}
	case progressMessage:
		source.commit(source.state.HandOff(move, m.to, 0))
	case proofMessage:
		next, err := destination.state.Activate(move, []byte(m.proof), destination.receipt, 0)
		destination.endMove(next, err)
		if err == nil {
			w.send(message{kind: activatedMessage, moveIndex: m.moveIndex})
		}
	case canceledMessage:
		destination.endMove(destination.state.Discard(move))
	case activatedMessage:
		source.endMove(source.state.Finish(move))
	}
}

func (w *modelState) send(m message) {
	if !slices.Contains(w.network, m) {
		w.network = append(slices.Clip(w.network), m)
	}
}

// sendAll adds every message that the current state justifies.
func (w *modelState) sendAll() {
	for i, move := range w.moves[:w.nextIndex] {
		source, destination := w.getSource(move), w.getDestination(move)
		w.send(message{kind: acceptMessage, moveIndex: i})
		decision := source.state.Decide(move)
		// The earlier progress messages already test a source that has decided.
		if destination.state.CheckIncoming(move) == nil && !decision.Canceled && decision.Proof == nil {
			w.send(message{kind: progressMessage, moveIndex: i, to: destination.receipt.Progress})
		}
		switch {
		case decision.Canceled:
			w.send(message{kind: canceledMessage, moveIndex: i})
		case decision.Proof != nil:
			w.send(message{kind: proofMessage, moveIndex: i, proof: string(decision.Proof)})
		default:
			for _, known := range w.network {
				if known.kind == progressMessage && known.moveIndex == i {
					w.send(source.exportBatch(i, known.to))
				}
			}
		}
	}
}

// exportBatch mirrors cell.MoveView.Export, and copies one object.
func (c *modelCell) exportBatch(moveIndex int, from Progress) message {
	copiedCount := slices.Index(cursors, from.Cursor)
	batch := message{
		kind:      batchMessage,
		moveIndex: moveIndex,
		from:      from,
		to:        Progress{Cursor: EndCursor, Sequence: c.sequence},
	}
	for _, writes := range c.journal[from.Sequence+1:] {
		for i := range copiedCount {
			batch.changes[i] |= writes[i]
		}
	}
	if copiedCount < len(c.objects) {
		batch.changes[copiedCount], batch.to.Cursor = c.objects[copiedCount], cursors[copiedCount+1]
	}
	return batch
}

type step struct {
	name string
	run  func(*modelState)
}

func (w *modelState) listSteps() []step {
	steps := []step{{"start", (*modelState).startNextMove}}
	for cellIndex := range w.cells {
		for objectIndex := range w.acknowledged {
			steps = append(steps, step{"write", func(w *modelState) { w.write(&w.cells[cellIndex], objectIndex) }})
		}
		for _, outgoing := range w.cells[cellIndex].state.Outgoing {
			steps = append(steps,
				step{"fence", func(w *modelState) { w.fenceSource(outgoing.Move) }},
				step{"unfence", func(w *modelState) { w.unfenceSource(outgoing.Move) }},
				step{"cancel", func(w *modelState) { w.cancelMove(outgoing.Move) }})
		}
	}
	names := [...]string{"accept", "batch", "progress", "proof", "canceled", "activated"}
	for _, m := range w.network {
		steps = append(steps, step{names[m.kind], func(w *modelState) { w.deliverMessage(m) }})
	}
	return steps
}

func (w *modelState) checkSafety() error {
	ownerCount := 0
	for _, c := range w.cells {
		if c.state.FindOwned(modelKey.Start()) == nil {
			continue
		}
		ownerCount++
		if c.objects != w.acknowledged {
			return fmt.Errorf("lost write: %v has %b, expected %b", c.state.Cell, c.objects, w.acknowledged)
		}
	}
	switch {
	case ownerCount > 1:
		return errors.New("two owners")
	case w.isWriteRepeated:
		return errors.New("repeated write")
	}
	return nil
}

// checkRecovery checks that each source can remove its fence alone, and that
// afterwards the messages of the cutover end all moves with one serving owner.
func (w modelState) checkRecovery() error {
	for _, move := range w.moves {
		w.unfenceSource(move)
	}
	for _, c := range w.cells {
		if c.state.IsFenced(routing.FullSpan) {
			return fmt.Errorf("%v cannot remove its fence", c.state.Cell)
		}
	}
	for _, move := range w.moves {
		w.cancelMove(move)
	}
	for _, kind := range []messageKind{proofMessage, activatedMessage, canceledMessage} {
		w.sendAll()
		for _, m := range w.network {
			if m.kind == kind {
				w.deliverMessage(m)
			}
		}
	}
	first, second := &w.cells[0], &w.cells[1]
	if first.acceptsWrites() == second.acceptsWrites() ||
		len(first.state.ListMoves())+len(second.state.ListMoves()) > 0 {
		return fmt.Errorf("no recovery: the cells end in %+v and %+v", first.state, second.state)
	}
	return w.checkSafety()
}
