package admission

import (
	"sync"
	"sync/atomic"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

// Controller holds what the queues of one node share.
type Controller struct {
	loop   *scheduling.Loop
	budget *scheduling.Budget
	// batchCount is the sum of Stats.Batches, and batches waits for them.
	batchCount atomic.Int32
	batches    sync.WaitGroup
}

// NewController returns a controller whose queues execute their calls on loop, and report overloads to budget.
// budget may be nil.
func NewController(loop *scheduling.Loop, budget *scheduling.Budget) *Controller {
	return &Controller{loop: loop, budget: budget}
}

// Close waits for all batches. Close every Queue first.
func (c *Controller) Close() { c.batches.Wait() }
