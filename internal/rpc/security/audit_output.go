package security

import (
	"io"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// auditWriteTimeout is the time after which a replica, too, takes its disk for stalled.
	auditWriteTimeout = 2 * time.Second
	// maxAuditBacklogSize bounds the lines that wait for a stalled disk. Further ones are dropped.
	maxAuditBacklogSize = 16 << 20
)

// ErrAuditStalled refuses a call before it has any effect, so another node may be asked.
var ErrAuditStalled = status.Errorf(codes.Unavailable,
	"the node's disk has not accepted the audit record of the call within %v; check that it works and has free space",
	auditWriteTimeout)

// timedOutput is a writer that returns ErrAuditStalled instead of waiting for a stalled disk, and for a failed
// write. It writes such lines once the disk resumes, or before the next line. Calls of Write must not be concurrent.
type timedOutput struct {
	output io.Writer

	mutex sync.Mutex
	// backlog has the bytes that output has not accepted yet.
	backlog []byte
	// isWriting is true while writeBacklog runs.
	isWriting bool
}

func (o *timedOutput) Write(line []byte) (int, error) {
	isAdded, isFirst := o.addLine(line)
	if !isFirst {
		return 0, ErrAuditStalled
	}
	result := make(chan error, 1)
	go func() { result <- o.writeBacklog() }()
	select {
	case err := <-result:
		if err == nil && isAdded {
			return len(line), nil
		}
	case <-time.After(auditWriteTimeout):
	}
	return 0, ErrAuditStalled
}

func (o *timedOutput) addLine(line []byte) (isAdded, isFirst bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if isAdded = len(o.backlog) < maxAuditBacklogSize; isAdded {
		o.backlog = append(o.backlog, line...)
	}
	isFirst, o.isWriting = !o.isWriting, true
	return isAdded, isFirst
}

// writeBacklog stops at the first error.
func (o *timedOutput) writeBacklog() (err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for len(o.backlog) > 0 && err == nil {
		pending := o.backlog
		o.mutex.Unlock()
		var writtenSize int
		writtenSize, err = o.output.Write(pending)
		o.mutex.Lock()
		o.backlog = o.backlog[writtenSize:]
	}
	if o.isWriting = false; err == nil {
		o.backlog = nil
	}
	return err
}
