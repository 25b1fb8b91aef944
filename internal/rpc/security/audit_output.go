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
	"the node's disk has not accepted the audit record of the call within %v", auditWriteTimeout)

// timedOutput is a writer that returns ErrAuditStalled instead of waiting for a stalled disk, and
// writes such lines once the disk resumes. Calls of Write must not be concurrent.
type timedOutput struct {
	output io.Writer

	mutex       sync.Mutex
	backlog     [][]byte
	backlogSize int
	// isWriting is true while writeBacklog runs.
	isWriting bool
}

// Write ignores the errors of the output.
func (o *timedOutput) Write(line []byte) (int, error) {
	if isFirst := o.addLine(line); !isFirst {
		return 0, ErrAuditStalled
	}
	done := make(chan struct{})
	go o.writeBacklog(done)
	select {
	case <-done:
		return len(line), nil
	case <-time.After(auditWriteTimeout):
		return 0, ErrAuditStalled
	}
}

func (o *timedOutput) addLine(line []byte) (isFirst bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.backlogSize < maxAuditBacklogSize {
		o.backlog, o.backlogSize = append(o.backlog, append([]byte(nil), line...)), o.backlogSize+len(line)
	}
	isFirst, o.isWriting = !o.isWriting, true
	return isFirst
}

func (o *timedOutput) writeBacklog(done chan<- struct{}) {
	defer close(done)
	for lines := o.takeLines(); len(lines) > 0; lines = o.takeLines() {
		for _, line := range lines {
			_, _ = o.output.Write(line)
		}
	}
}

// takeLines ends the writing if no line remains.
func (o *timedOutput) takeLines() (lines [][]byte) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	lines, o.backlog, o.backlogSize = o.backlog, nil, 0
	o.isWriting = len(lines) > 0
	return lines
}
