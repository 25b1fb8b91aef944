package callstats

import (
	"sync"
	"time"
)

const (
	// Waits below minQueueDelay are ignored, so that a node with headroom takes no lock.
	minQueueDelay      = 50 * time.Millisecond
	queueDelayLifetime = 250 * time.Millisecond
)

// queueDelay is the longest recent wait of a call for admission.
type queueDelay struct {
	mutex      sync.Mutex
	delay      time.Duration
	recordedAt time.Time
}

func (d *queueDelay) recordWait(wait time.Duration) {
	if wait < minQueueDelay {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if wait > d.getDelayLocked() {
		d.delay, d.recordedAt = wait, time.Now()
	}
}

func (d *queueDelay) getDelayLocked() time.Duration {
	if time.Since(d.recordedAt) > queueDelayLifetime {
		return 0
	}
	return d.delay
}

// QueueDelay returns the longest recent wait of a call for admission, or 0 if all were short.
func (n *NodeStats) QueueDelay() time.Duration {
	n.queueDelay.mutex.Lock()
	defer n.queueDelay.mutex.Unlock()
	return n.queueDelay.getDelayLocked()
}
