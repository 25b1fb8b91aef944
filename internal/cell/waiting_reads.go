package cell

import (
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// maxLongWaitCount reads of a bucket may wait for a publication until their timeout.
	maxLongWaitCount = 16
	// The others wait only until the bucket's publications have made no progress for maxPublicationStall.
	maxPublicationStall = 250 * time.Millisecond
)

// waitingReads limits the reads that wait for a lost partition. Each counts among the active calls of its
// account, in the client and in the node, which the account's other buckets need. A refused read waits in neither.
// The zero value is ready for concurrent use.
type waitingReads struct {
	mutex   sync.Mutex
	buckets map[routing.Key]*bucketWaits
}

type bucketWaits struct {
	readCount, longWaitCount int
	// progressTime is when the first read has arrived, or the last publication has succeeded.
	progressTime time.Time
}

// addRead returns the deadline of a read's wait, which is requested for a long wait, and the function that must
// follow the wait. That is nil if the read may not wait.
func (w *waitingReads) addRead(key routing.Key, requested time.Time) (deadline time.Time,
	leave func(isPublished bool)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	waits := w.buckets[key]
	if waits == nil {
		if waits = (&bucketWaits{progressTime: time.Now()}); w.buckets == nil {
			w.buckets = map[routing.Key]*bucketWaits{}
		}
		w.buckets[key] = waits
	}
	deadline, longWaitCount := requested, 1
	if waits.longWaitCount == maxLongWaitCount {
		if deadline, longWaitCount = waits.progressTime.Add(maxPublicationStall), 0; time.Until(deadline) <= 0 {
			return deadline, nil
		}
	}
	waits.readCount++
	waits.longWaitCount += longWaitCount
	return deadline, func(isPublished bool) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if waits.longWaitCount -= longWaitCount; isPublished {
			waits.progressTime = time.Now()
		}
		if waits.readCount--; waits.readCount == 0 {
			delete(w.buckets, key)
		}
	}
}
