package cell

import (
	"sync"
	"time"
)

const maxForeignHistoryCount = 1024

// foreignHistories records when a leader has first been asked about a write of each other history. It is safe for
// concurrent use.
//
// That history can be the successor of a discarded leader, and then has the write. But no successor had started at
// a time that the release limit has since passed, because the control cell closes the limit first.
type foreignHistories struct {
	mutex          sync.Mutex
	firstTimesByID map[uint64]time.Duration
}

// recordRequest returns the cell time of the first request with historyID, or a later one.
func (h *foreignHistories) recordRequest(historyID uint64, now time.Duration) time.Duration {
	if historyID == 0 { // It can stand for any history.
		return now
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if firstTime, isKnown := h.firstTimesByID[historyID]; isKnown {
		return firstTime
	}
	if h.firstTimesByID == nil || len(h.firstTimesByID) == maxForeignHistoryCount {
		h.firstTimesByID = map[uint64]time.Duration{}
	}
	h.firstTimesByID[historyID] = now
	return now
}
