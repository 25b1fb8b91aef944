package indexservice

import "google.golang.org/grpc"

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
	}
}
