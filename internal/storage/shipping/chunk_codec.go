package shipping

import (
	"slices"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// chunkCodec decodes the chunks of one stream without allocating. The default codec clears
// 1 MiB and allocates the data for each chunk, which costs as much as writing it.
type chunkCodec struct {
	encoding.CodecV2
	buffer []byte
}

func newChunkCodec() *chunkCodec { return &chunkCodec{CodecV2: encoding.GetCodecV2(proto.Name)} }

// Unmarshal reuses the Data of message, which must be a *peerpb.FileChunk.
func (c *chunkCodec) Unmarshal(data mem.BufferSlice, message any) error {
	c.buffer = slices.Grow(c.buffer[:0], data.Len())[:data.Len()]
	data.CopyTo(c.buffer)
	chunk := message.(*peerpb.FileChunk)
	chunk.Data, chunk.PrefixChecksum = chunk.Data[:0], 0
	return chunk.UnmarshalVT(c.buffer)
}
