package callserver

import (
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/internal/callpb"
	"github.com/vokara/cellindex/internal/transport"
)

const (
	minReplyDelay = time.Millisecond
	maxReplyDelay = 20 * time.Millisecond
)

// replySender sends the replies of one connection.
//
// With many clients, a node spends more on packets than on calls, and its
// backlog alone does not batch replies, because consecutive calls belong to
// different connections. So a reply may wait, for half the time that its call
// took, for another reply of its connection. A fast node delays nothing, and a
// slowing node sends ever fewer packets per call.
type replySender struct {
	stream           *transport.Stream
	pendingCallCount atomic.Int64
}

func (s *replySender) sendReply(reply *callpb.Reply, arrivalTime time.Time) {
	var delay time.Duration
	if s.pendingCallCount.Add(-1) > 0 && !arrivalTime.IsZero() {
		delay = min(time.Since(arrivalTime)/2, maxReplyDelay)
	}
	var err error
	if delay >= minReplyDelay {
		err = s.stream.SendWithin(reply, delay)
	} else {
		err = s.stream.Send(reply)
	}
	// The client retries the calls of a closed stream, but would wait for a dropped reply.
	if err != nil {
		s.stream.Close()
	}
}
