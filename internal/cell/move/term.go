package move

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// term holds the move workers of one cell for one leadership.
type term struct {
	// ctx ends with the leadership.
	ctx    context.Context
	config Config
	leader *cell.Leader
	// tasks counts the goroutines and RPCs that use leader.
	tasks sync.WaitGroup
	// disputePeers each have a goroutine. Only superviseWorkers accesses the map.
	disputePeers map[routing.CellID]bool
	barrier      recoveryBarrier
	relief       *reliefMoves

	mutex         sync.Mutex
	workers       map[ownership.Move]*worker
	boundaryTasks map[boundaryOrder]*boundaryTask
}

// worker advances one move, on either of its cells.
type worker struct {
	*term
	move           ownership.Move
	logger         *slog.Logger
	stop           context.CancelFunc
	copiedKeyCount atomic.Int64
	// waitReason is the failure of the last attempt, or nil once the copy has advanced again.
	waitReason atomic.Pointer[string]
}

// superviseWorkers keeps one worker running for each move and each peer of a dispute, until the term ends.
func (t *term) superviseWorkers() {
	for {
		state, changed := t.leader.Ownership()
		t.updateWorkers(state)
		t.startDisputes(state)
		if err := concurrent.WaitForClose(t.ctx, changed); err != nil {
			return
		}
	}
}

func (t *term) updateWorkers(state *ownership.State) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for move, w := range t.workers {
		if state.CheckRunning(move) != nil {
			w.stop()
			delete(t.workers, move)
		}
	}
	for _, move := range state.ListMoves() {
		if t.workers[move] != nil {
			continue
		}
		ctx, stop := context.WithCancel(t.ctx)
		w := &worker{term: t, move: move, stop: stop, logger: t.config.Logger.With("cell", state.Cell, "move", move.ID)}
		t.workers[move] = w
		run := w.runDestination
		if move.Source == state.Cell {
			run = w.runSource
		}
		t.leader.Go(&t.tasks, func() { run(ctx) })
	}
}

func (t *term) describeRunningMove(outgoing ownership.Outgoing) *peerpb.TransferStatus {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	status := &peerpb.TransferStatus{Phase: outgoing.Phase}
	if w := t.workers[outgoing.Move]; w != nil {
		status.CopiedKeyCount = w.copiedKeyCount.Load()
		if reason := w.waitReason.Load(); reason != nil {
			status.WaitReason = *reason
		}
	}
	return status
}
