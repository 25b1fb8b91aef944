package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

// stallTimeout is the interval of the watchdog, which reports the inline
// executions that it sees twice.
const stallTimeout = 10 * time.Millisecond

// watched is a Queue of any call type.
type watched interface {
	// checkInline reports whether an inline execution needs another check.
	checkInline() bool
}

// Controller holds what the queues of one node share.
type Controller struct {
	idle        scheduling.IdleWaiter
	workers     sync.WaitGroup
	workerCount atomic.Int32

	// One timer serves all queues and runs only after an inline execution: a timer
	// per execution would wake the runtime's poller about once per call.
	watchdog      *time.Timer
	watchdogArmed atomic.Bool

	mutex  sync.Mutex
	queues []watched
}

// NewController returns a controller without queues.
func NewController() *Controller {
	c := &Controller{}
	c.watchdog = time.AfterFunc(time.Hour, c.checkQueues)
	c.watchdog.Stop()
	return c
}

// Close waits for all workers. Close every Queue first.
func (c *Controller) Close() {
	c.workers.Wait()
	c.watchdog.Stop()
	c.idle.Close()
}

func (c *Controller) watch(queue watched) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queues = append(c.queues, queue)
}

func (c *Controller) armWatchdog() {
	if !c.watchdogArmed.Load() && c.watchdogArmed.CompareAndSwap(false, true) {
		c.watchdog.Reset(stallTimeout)
	}
}

func (c *Controller) checkQueues() {
	c.watchdogArmed.Store(false)
	c.mutex.Lock()
	queues := c.queues
	c.mutex.Unlock()
	for _, queue := range queues {
		if queue.checkInline() {
			c.armWatchdog()
		}
	}
}
