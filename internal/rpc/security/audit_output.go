package security

import (
	"bytes"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// auditWriteTimeout is the time after which a replica, too, takes its disk for stalled.
const auditWriteTimeout = 2 * time.Second

// ErrAuditStalled refuses a call before it has any effect, so another node may be asked.
var ErrAuditStalled = status.Errorf(codes.Unavailable,
	"the node's disk has not accepted the audit record of the call within %v", auditWriteTimeout)

// timedOutput is a writer that returns ErrAuditStalled instead of waiting for a stalled disk.
// It is not safe for concurrent use.
type timedOutput struct {
	output io.Writer
	// stalledWrite delivers the result of a write that has timed out, and is otherwise nil.
	stalledWrite <-chan error
}

func (o *timedOutput) Write(line []byte) (int, error) {
	if o.stalledWrite != nil && len(o.stalledWrite) == 0 {
		return 0, ErrAuditStalled
	}
	result, line := make(chan error, 1), bytes.Clone(line)
	go func() {
		_, err := o.output.Write(line)
		result <- err
	}()
	select {
	case err := <-result:
		o.stalledWrite = nil
		return len(line), err
	case <-time.After(auditWriteTimeout):
		o.stalledWrite = result
		return 0, ErrAuditStalled
	}
}
