package transport

import (
	"context"
	"crypto/tls"
	"os"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// raftTransport selects an alternative that journal/transport.md compares with
// framed TCP. It is off by default, and only for that measurement. All nodes of
// a region must have the same value:
//
//   - "grpc" sends each frame as one message of a bidirectional gRPC stream.
//   - "grpc-direct" also sends on the flushing goroutine. That is the best case
//     for gRPC, but a peer that stops reading then blocks the replica.
var raftTransport = os.Getenv("EXPERIMENT_RAFT_TRANSPORT")

const frameServiceName = "cellindex.peer.v1.FrameService"

func usesGRPC(protocol Protocol) bool { return raftTransport != "" && protocol == "raft" }

type grpcFrame = wrapperspb.BytesValue

// frameStream is either end of a gRPC stream.
type frameStream interface {
	Send(*grpcFrame) error
	Recv() (*grpcFrame, error)
}

// grpcLink is a link over a gRPC stream.
type grpcLink struct {
	stream         frameStream
	cancel         func()
	unread, unsent []byte
}

func (l *grpcLink) Read(buffer []byte) (int, error) {
	if len(l.unread) == 0 {
		frame, err := l.stream.Recv()
		if err != nil {
			return 0, err
		}
		l.unread = frame.Value
	}
	count := copy(buffer, l.unread)
	l.unread = l.unread[count:]
	return count, nil
}

func (l *grpcLink) Close() error {
	l.cancel()
	return nil
}

func (l *grpcLink) tryWrite(frame []byte) (bool, error) {
	if raftTransport == "grpc-direct" {
		return true, l.write(frame)
	}
	l.unsent = append(l.unsent, frame...)
	return false, nil
}

func (l *grpcLink) write(frame []byte) error {
	if len(l.unsent) > 0 {
		frame = append(l.unsent, frame...)
		l.unsent = resetBuffer(frame)
	}
	if len(frame) == 0 {
		return nil
	}
	return l.stream.Send(wrapperspb.Bytes(frame))
}

// connectGRPC gives the stream a connection of its own, which ends with ctx.
func (d Dialer) connectGRPC(ctx context.Context, address string) (link, error) {
	pool := NewPool(d)
	context.AfterFunc(ctx, pool.Close)
	connection, err := pool.Get(address)
	if err != nil {
		return nil, err
	}
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/"+frameServiceName+"/Exchange")
	if err != nil {
		return nil, err
	}
	return &grpcLink{stream: &grpc.GenericClientStream[grpcFrame, grpcFrame]{ClientStream: stream}, cancel: pool.Close}, nil
}

func (s *Server) registerFrameService() {
	if raftTransport != "" {
		s.grpc.RegisterService(&grpc.ServiceDesc{
			ServiceName: frameServiceName,
			Streams:     []grpc.StreamDesc{{StreamName: "Exchange", ClientStreams: true, ServerStreams: true, Handler: s.serveGRPCStream}},
		}, nil)
	}
}

// serveGRPCStream runs the stream on another goroutine, because only the
// handler's return interrupts Recv.
func (s *Server) serveGRPCStream(_ any, serverStream grpc.ServerStream) error {
	ctx, cancel := context.WithCancel(serverStream.Context())
	defer cancel()
	var tlsState *tls.ConnectionState
	caller, _ := peer.FromContext(ctx)
	if info, usesTLS := caller.AuthInfo.(credentials.TLSInfo); usesTLS {
		tlsState = &info.State
	}
	established := &grpcLink{stream: &grpc.GenericServerStream[grpcFrame, grpcFrame]{ServerStream: serverStream}, cancel: cancel}
	stream, receiver, err := s.acceptStream(established, tlsState)
	if err == nil && s.spawn(func() { stream.run(established, receiver) }) {
		<-ctx.Done()
	}
	return err
}
