package cell

import (
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// readsPerClockReading keeps the cost of the clock below that of a cached read.
const readsPerClockReading = 4

var (
	errReadExpired = cellindexv1.NewError(cellindexv1.Error_OVERLOADED,
		"the read timed out behind earlier reads of the cell")
	errLoadingTerm = cellindexv1.NewError(cellindexv1.Error_NOT_LEADER,
		"the replica has been elected, and answers no read until it has loaded its state")
)

// readExpiry follows one batch of reads. Admission sizes a batch for cached reads until it has
// measured one, so a batch that meets a cold disk can last far longer than any timeout.
type readExpiry struct {
	now       time.Time
	readCount int
}

// refuseIfExpired sets the result of the next read of the batch if its timeout has ended.
func (e *readExpiry) refuseIfExpired(call *Call) (isRefused bool) {
	if e.readCount++; e.readCount%readsPerClockReading == 0 {
		e.now = time.Now()
	}
	if isRefused = e.now.After(call.ExpiryTime) && !call.ExpiryTime.IsZero(); isRefused {
		call.result = Result{Error: errReadExpired}
	}
	return isRefused
}
