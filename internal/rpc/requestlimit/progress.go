package requestlimit

import (
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// A request whose bytes are reserved must deliver each further StepSize bytes, or its end, within StepTimeout.
const (
	StepSize    = 64 << 10
	StepTimeout = 10 * time.Second
)

// NewStallError returns the error of a request that has exceeded StepTimeout.
func NewStallError() *cellindexv1.Error {
	return cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE,
		"the request is incomplete, and less than %d KiB of it arrived in %v", StepSize>>10, StepTimeout)
}
