package client

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	// maxReplyBatchSize bounds the replies that share one acquisition of a session's mutex.
	maxReplyBatchSize = 32
	// Decoding a reply of largeReplySize costs much more than starting a goroutine.
	largeReplySize = 4 << 10
	// A reply that arrives alone delays no other, and its goroutine would also have to wake a thread.
	largeSingleReplySize = 32 << 10
)

// replyReceiver passes the events of all streams to the sessions that they concern.
type replyReceiver struct {
	client *Client
}

func (r replyReceiver) Receive(stream *transport.Stream, messages [][]byte) error {
	small := messages[:0]
	for _, message := range messages {
		if len(message) < largeReplySize || len(messages) == 1 && len(message) < largeSingleReplySize {
			small = append(small, message)
		} else {
			r.receiveConcurrently(stream, bytes.Clone(message))
		}
	}
	for batch := range slices.Chunk(small, maxReplyBatchSize) {
		if err := r.receiveBatch(stream, batch); err != nil {
			return err
		}
	}
	return nil
}

// receiveConcurrently keeps a page of a listing from delaying the replies behind it.
func (r replyReceiver) receiveConcurrently(stream *transport.Stream, message []byte) {
	r.client.decoders.Go(func() {
		if err := r.receiveBatch(stream, [][]byte{message}); err != nil {
			stream.Close()
		}
	})
}

var replyBatchPool = sync.Pool{New: func() any { return new([maxReplyBatchSize]callpb.Reply) }}

// receiveBatch takes at most maxReplyBatchSize messages.
func (r replyReceiver) receiveBatch(stream *transport.Stream, messages [][]byte) error {
	batch := replyBatchPool.Get().(*[maxReplyBatchSize]callpb.Reply)
	defer replyBatchPool.Put(batch)
	replies := batch[:len(messages)]
	defer clear(replies)
	for i, message := range messages {
		if err := replies[i].UnmarshalVT(message); err != nil {
			return fmt.Errorf("decode reply: %w", err)
		}
	}
	r.dispatchReplies(stream, replies)
	return nil
}

func (r replyReceiver) dispatchReplies(stream *transport.Stream, replies []callpb.Reply) {
	for len(replies) > 0 {
		count := 1
		if cell := CellID(replies[0].Cell); cell == pingCell {
			r.client.pings.completePing(replies[0].Id, replies[0].Error.CloneVT())
		} else {
			for count < len(replies) && CellID(replies[count].Cell) == cell {
				count++
			}
			r.client.getSession(cell).handleReplies(stream, replies[:count])
		}
		replies = replies[count:]
	}
}

func (r replyReceiver) Closed(stream *transport.Stream, err error) {
	r.client.nodes.handleClosedStream(stream, err)
}
