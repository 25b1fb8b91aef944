package requestlimit

import (
	"runtime"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// minReplyBufferSize is the smallest buffer that gRPC returns to its pool.
const minReplyBufferSize = 1<<10 + 1

// generatedResponse is a response of the IndexService. Its generated encoder is faster than reflection.
type generatedResponse interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	Envelope() *cellindexv1.Response
}

// encodedReply counts for its connection until gRPC has sent it. It is the mem.BufferPool of its own content.
type encodedReply struct {
	mem.NopBufferPool
	content    []byte
	connection *connection
	cleanup    runtime.Cleanup
}

// encodeReply returns OVERLOADED instead of a large reply to a read, if that exceeds the share of c.
func (c *connection) encodeReply(response generatedResponse, isRead bool) (*encodedReply, error) {
	size := response.SizeVT()
	bufferSize := int64(max(size, minReplyBufferSize))
	if err := c.AddReply(bufferSize, isRead && size > MaxSmallReplySize); err != nil {
		return nil, err
	}
	reply := &encodedReply{content: make([]byte, size, bufferSize), connection: c}
	// gRPC drops a buffer without a Put if its call is canceled just as it is queued.
	reply.cleanup = runtime.AddCleanup(reply, c.RemoveReply, bufferSize)
	_, err := response.MarshalToSizedBufferVT(reply.content)
	return reply, err
}

func (r *encodedReply) Put(*[]byte) {
	r.cleanup.Stop()
	r.connection.RemoveReply(int64(cap(r.content)))
}

// replyCodec passes an encodedReply through. gRPC's codec interface requires the type any.
type replyCodec struct {
	encoding.CodecV2
}

func (c replyCodec) Marshal(message any) (mem.BufferSlice, error) {
	if reply, isEncoded := message.(*encodedReply); isEncoded {
		return mem.BufferSlice{mem.NewBuffer(&reply.content, reply)}, nil
	}
	return c.CodecV2.Marshal(message)
}
