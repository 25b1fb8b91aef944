package indexservice

import (
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

const (
	// streamWorkerCount follows the calls in flight and not the cores, because a
	// handler mostly waits for its cell. A call that finds no idle worker gets a new
	// goroutine, whose stack must grow first.
	streamWorkerCount = 256
	// readBufferSize is held by each connection, also an idle one. gRPC's default is 32 KiB.
	readBufferSize = 4 << 10
)

// GRPCOptions returns the options of a gRPC server that serves the IndexService.
// journal/interfaces.md has the gain of each.
func GRPCOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.NumStreamWorkers(streamWorkerCount),
		grpc.ReadBufferSize(readBufferSize),
		grpc.ForceServerCodecV2(generatedCodec{encoding.GetCodecV2(protocodec.Name)}),
	}
}

// generatedCodec uses generated code instead of reflection for the responses of
// the IndexService. gRPC's codec interface requires the type any.
type generatedCodec struct {
	encoding.CodecV2
}

type generatedResponse interface {
	transport.Message
	Envelope() *cellindexv1.Response
}

func (c generatedCodec) Marshal(message any) (mem.BufferSlice, error) {
	response, isGenerated := message.(generatedResponse)
	if !isGenerated {
		return c.CodecV2.Marshal(message)
	}
	buffer := make([]byte, response.SizeVT())
	_, err := response.MarshalToSizedBufferVT(buffer)
	return mem.BufferSlice{mem.SliceBuffer(buffer)}, err
}
