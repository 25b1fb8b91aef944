package admission

import (
	"sync"
	"sync/atomic"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

// Controller holds what the queues of one node share.
type Controller struct {
	idle scheduling.IdleWaiter
	// workerCount counts the goroutines that work for a queue.
	workerCount atomic.Int32
	// The other goroutines wait for tasks. A new one would first have to grow its stack.
	tasks      chan func()
	goroutines sync.WaitGroup
}

// NewController returns a controller without queues.
func NewController() *Controller { return &Controller{tasks: make(chan func())} }

// Close waits for all workers. Close every Queue first.
func (c *Controller) Close() {
	close(c.tasks)
	c.goroutines.Wait()
	c.idle.Close()
}

func (c *Controller) startTask(task func()) {
	select {
	case c.tasks <- task:
	default:
		c.goroutines.Go(func() {
			task()
			for next := range c.tasks {
				next()
			}
		})
	}
}
