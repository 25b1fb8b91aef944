package transport

import (
	"context"

	"github.com/vokara/cellindex/internal/rpc/requestlimit"
)

// replyCounter counts the large replies of a stream until its socket has taken them. The stream's mutex guards it.
type replyCounter struct {
	// share is nil unless HandleCalls has accepted the stream.
	share                   *requestlimit.ReplyShare
	queuedSize, writingSize int64
}

func (c *replyCounter) beginWrite() { c.queuedSize, c.writingSize = 0, c.writingSize+c.queuedSize }

// finishWrite follows a write that has left nothing unsent.
func (c *replyCounter) finishWrite() {
	if c.writingSize > 0 {
		c.share.RemoveReply(c.writingSize)
		c.writingSize = 0
	}
}

func (s *Stream) countReplies(share *requestlimit.ReplyShare) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replies.share = share
	context.AfterFunc(s.ctx, share.Close)
}

// SendReadReply is Send, unless message is large and the server holds too many unsent replies.
// It then sends nothing, and returns an OVERLOADED refusal.
func (s *Stream) SendReadReply(message Message) (refusal, err error) {
	size := message.SizeVT()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if size > requestlimit.MaxSmallReplySize && s.replies.share != nil {
		if refusal := s.replies.share.AddReply(int64(size), true); refusal != nil {
			return refusal, nil
		}
		s.replies.queuedSize += int64(size)
	}
	err = s.queueLocked(message, size)
	s.flushLocked()
	return nil, err
}
