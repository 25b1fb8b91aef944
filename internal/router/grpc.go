package router

import (
	"runtime"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"

	"github.com/vokara/cellindex/internal/security"
	"github.com/vokara/cellindex/internal/transport"
)

// streamWorkersPerCore is high because a handler mostly waits for its cell. A call
// that finds no idle worker gets a new goroutine, whose stack must grow first.
const streamWorkersPerCore = 16

func buildGRPCOptions() []grpc.ServerOption {
	return append(security.ServerOptions(nil),
		grpc.MaxRecvMsgSize(maxRequestSize),
		grpc.NumStreamWorkers(uint32(streamWorkersPerCore*runtime.GOMAXPROCS(0))),
		grpc.ForceServerCodecV2(generatedCodec{encoding.GetCodecV2(protocodec.Name)}))
}

// generatedCodec marshals responses with generated code instead of reflection.
type generatedCodec struct {
	encoding.CodecV2
}

func (c generatedCodec) Marshal(message any) (mem.BufferSlice, error) {
	generated, isGenerated := message.(transport.Message)
	if !isGenerated {
		return c.CodecV2.Marshal(message)
	}
	buffer := make([]byte, generated.SizeVT())
	_, err := generated.MarshalToSizedBufferVT(buffer)
	return mem.BufferSlice{mem.SliceBuffer(buffer)}, err
}
