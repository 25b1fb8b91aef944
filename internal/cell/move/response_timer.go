package move

import (
	"fmt"
	"sync"
	"time"
)

// responseTimeout is how long a sender waits before it looks for another leader.
const responseTimeout = 5 * time.Second

var errResponseTimeout = fmt.Errorf("the destination did not respond for %v", responseTimeout)

// responseTimer expires when a sender has waited for responseTimeout without any
// response. It is safe for concurrent use.
type responseTimer struct {
	expire func(error)

	mutex sync.Mutex
	// running is nil unless the sender waits.
	running *time.Timer
}

func (t *responseTimer) beginWait() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.running = time.AfterFunc(responseTimeout, func() { t.expire(errResponseTimeout) })
}

func (t *responseTimer) recordResponse() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.running != nil {
		t.running.Reset(responseTimeout)
	}
}

func (t *responseTimer) endWait() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.running.Stop()
	t.running = nil
}
