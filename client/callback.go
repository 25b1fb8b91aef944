package client

import (
	"runtime"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// A refusal runs its callback on the stack of Start, so a callback that repeats a refused call
// recurses. Beyond maxCallbackFrameCount stack frames, it continues on a new goroutine after
// backoffInterval, which is also the backoff that such a caller lacks.
const maxCallbackFrameCount = 512

// limitCallbackDepth applies to a call that finished on its submission, and whose callback this goroutine runs.
func (c *call) limitCallbackDepth() {
	if !isStackDeep() {
		return
	}
	callback := c.callback
	c.callback = func(response *cellindexv1.Response, err error) {
		time.AfterFunc(backoffInterval, func() { callback(response, err) })
	}
}

func isStackDeep() bool {
	var frames [1]uintptr
	return runtime.Callers(maxCallbackFrameCount, frames[:]) > 0
}
