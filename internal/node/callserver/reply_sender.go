package callserver

import (
	"sync/atomic"

	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// replySender sends the replies to the calls of one frame. While the node is congested, a
// reply waits up to one frame interval for the others, so that they share a packet.
type replySender struct {
	stream           *transport.Stream
	congestion       *congestionControl
	pendingCallCount atomic.Int64
}

func (s *replySender) sendReply(reply *callpb.Reply) {
	frameInterval := s.congestion.getFrameInterval()
	reply.FrameIntervalMicroseconds = uint32(frameInterval.Microseconds())
	var err error
	if s.pendingCallCount.Add(-1) > 0 && frameInterval > 0 {
		err = s.stream.SendWithin(reply, frameInterval)
	} else {
		err = s.stream.Send(reply)
	}
	// The client retries the calls of a closed stream, but would wait for a dropped reply.
	if err != nil {
		s.stream.Close()
	}
}
