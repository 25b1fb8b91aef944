package transport

import (
	"context"
	"crypto/tls"
	"os"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// The alternatives that journal/transport.md compares with the default. Each
// affects the streams that this process dials.
var (
	// useGRPCStreams sends each frame as one message of a bidirectional gRPC stream.
	useGRPCStreams = os.Getenv("EXPERIMENT_TRANSPORT") == "grpc"
	// maxFramesInFlight, if not 0, holds further frames until the peer sends anything.
	maxFramesInFlight, _ = strconv.Atoi(os.Getenv("EXPERIMENT_FRAMES_IN_FLIGHT"))
)

const frameServiceName = "cellindex.peer.v1.FrameService"

// grpcLink is a link over a gRPC stream.
type grpcLink struct {
	stream interface {
		SendMsg(message any) error
		RecvMsg(message any) error
	}
	cancel func()
	unread []byte
	unsent []byte
}

func (l *grpcLink) Read(buffer []byte) (int, error) {
	if len(l.unread) == 0 {
		var frame wrapperspb.BytesValue
		if err := l.stream.RecvMsg(&frame); err != nil {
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

// tryWrite sends nothing, because SendMsg can block on flow control.
func (l *grpcLink) tryWrite(frame []byte) (bool, error) {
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
	return l.stream.SendMsg(wrapperspb.Bytes(frame))
}

func (d Dialer) connectGRPC(ctx context.Context, address string) (link, error) {
	pool := NewPool(d)
	context.AfterFunc(ctx, pool.Close)
	connection, err := pool.Get(address)
	if err != nil {
		return nil, err
	}
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/"+frameServiceName+"/Exchange")
	return &grpcLink{stream: stream, cancel: pool.Close}, err
}

func (s *Server) registerFrameService() {
	s.grpc.RegisterService(&grpc.ServiceDesc{
		ServiceName: frameServiceName,
		Streams:     []grpc.StreamDesc{{StreamName: "Exchange", ClientStreams: true, ServerStreams: true, Handler: s.serveGRPCStream}},
	}, nil)
}

func (s *Server) serveGRPCStream(_ any, serverStream grpc.ServerStream) error {
	ctx, cancel := context.WithCancel(serverStream.Context())
	defer cancel()
	var tlsState *tls.ConnectionState
	caller, _ := peer.FromContext(ctx)
	if info, ok := caller.AuthInfo.(credentials.TLSInfo); ok {
		tlsState = &info.State
	}
	established := &grpcLink{stream: serverStream, cancel: cancel}
	stream, receiver, err := s.acceptStream(established, tlsState)
	if err == nil && s.spawn(func() { stream.run(established, receiver) }) {
		<-ctx.Done()
	}
	return err
}

// isWindowFullLocked reports whether the stream must hold its next frame.
func (s *Stream) isWindowFullLocked() bool {
	return s.frameLimit > 0 && s.framesInFlight >= s.frameLimit
}

// countFrameLocked makes the frame that fills the window ask for an answer.
func (s *Stream) countFrameLocked() {
	if len(s.queue) == 0 {
		return
	}
	if s.framesInFlight++; s.isWindowFullLocked() {
		s.queue = appendRecordHeader(s.queue, recordPing, 0)
	}
}
