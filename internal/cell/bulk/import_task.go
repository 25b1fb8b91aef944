package bulk

import (
	"context"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell"
)

// formerLeaderTimeout is how long an import task has to report its own result after the leadership has ended.
const formerLeaderTimeout = time.Second

// runImportTask is like hosted.RunAsLeader, but does not wait for a task that outlives the leadership. A stalled
// disk blocks the task regardless of its context, and the caller must continue with the next leader.
// After an error, the task may still be running.
func runImportTask(ctx context.Context, hosted *cell.Cell, task cell.LeaderTask) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	initial := hosted.TermState()
	result := make(chan error, 1)
	go func() { result <- hosted.RunAsLeader(ctx, task) }()
	for state := initial; state.Serving && state.Term == initial.Term; state = hosted.TermState() {
		select {
		case err := <-result:
			return err
		case <-state.Replaced:
		}
	}
	select {
	case err := <-result:
		return err
	case <-time.After(formerLeaderTimeout):
		return cellindexv1.NewError(cellindexv1.Error_OUTCOME_UNKNOWN, "the leadership has ended during the call")
	}
}
