package requestlimit

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

const (
	// A gRPC message starts with a compression flag and a big-endian size.
	messageHeaderSize = 1 + 4
	// StreamWindowSize is the flow-control window that a GRPCServer needs. gRPC buffers that much of each
	// request before its handler can reserve it. One stream carries 512 MiB/s at a round trip of 1 ms.
	StreamWindowSize = 512 << 10
)

// GRPCServer is a grpc.Server whose services receive their requests through a Limiter.
//
// gRPC has one size limit for all methods, and buffers and decodes a whole message
// before any interceptor runs. So RegisterService replaces the function with which
// each handler receives its messages.
type GRPCServer struct {
	*grpc.Server
	Limiter *Limiter
}

// NewGRPCServer returns a server with a new Limiter. options must set neither credentials nor a codec.
func NewGRPCServer(handshake credentials.TransportCredentials, options ...grpc.ServerOption) *GRPCServer {
	limiter := NewLimiter()
	server := grpc.NewServer(append([]grpc.ServerOption{
		grpc.Creds(trackingCredentials{handshake, limiter}),
		grpc.ForceServerCodecV2(replyCodec{encoding.GetCodecV2(protocodec.Name)}),
	}, options...)...)
	return &GRPCServer{Server: server, Limiter: limiter}
}

// RegisterService implements grpc.ServiceRegistrar. gRPC's signatures require the type any.
func (s *GRPCServer) RegisterService(service *grpc.ServiceDesc, implementation any) {
	limited := *service
	limited.Methods, limited.Streams = slices.Clone(service.Methods), slices.Clone(service.Streams)
	for i, method := range service.Methods {
		limited.Methods[i].Handler = func(
			server any, ctx context.Context, _ func(any) error, interceptor grpc.UnaryServerInterceptor,
		) (any, error) {
			received := s.newReceiver(ctx)
			defer received.reservation.Release()
			ctx = WithReservation(ctx, &received.reservation)
			receive := func(message any) error {
				return interceptFailure(ctx, interceptor, received.receiveMessage(message))
			}
			response, err := method.Handler(server, ctx, receive, interceptor)
			if generated, isGenerated := response.(generatedResponse); isGenerated && err == nil {
				return received.connection.encodeReply(generated, received.isRead)
			}
			return response, err
		}
	}
	for i, method := range service.Streams {
		limited.Streams[i].Handler = func(server any, stream grpc.ServerStream) error {
			wrapped := &limitedStream{ServerStream: stream, received: s.newReceiver(stream.Context())}
			context.AfterFunc(stream.Context(), wrapped.releaseReservation)
			return method.Handler(server, wrapped)
		}
	}
	s.Server.RegisterService(&limited, implementation)
}

// interceptFailure shows interceptor a call without a request if receiveErr is set, so that it is audited.
func interceptFailure(ctx context.Context, interceptor grpc.UnaryServerInterceptor, receiveErr error) error {
	if receiveErr == nil || interceptor == nil {
		return receiveErr
	}
	method, _ := grpc.Method(ctx)
	_, err := interceptor(ctx, nil, &grpc.UnaryServerInfo{FullMethod: method},
		func(context.Context, any) (any, error) { return nil, receiveErr })
	return err
}

type limitedStream struct {
	grpc.ServerStream
	// mutex guards received, because a RecvMsg on another goroutine can outlive its handler.
	mutex    sync.Mutex
	received *receiver
}

func (s *limitedStream) RecvMsg(message any) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.Context().Err(); err != nil {
		return err
	}
	return s.received.receiveMessage(message)
}

func (s *limitedStream) releaseReservation() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.received.reservation.Release()
}

// messageSource has the methods by which gRPC's own parser reads a transport stream.
// They are not part of gRPC's stable API: without them, every call in every test fails.
type messageSource interface {
	ReadMessageHeader(header []byte) error
	Read(size int) (mem.BufferSlice, error)
	WriteStatus(*status.Status) error
}

// receiver reads the messages of one RPC. reservation covers the latest.
type receiver struct {
	limiter     *Limiter
	source      messageSource
	reservation Reservation
	header      [messageHeaderSize]byte
	connection  *connection
	// isRead is true after a request of the IndexService that is no mutation.
	isRead bool
}

func (s *GRPCServer) newReceiver(ctx context.Context) *receiver {
	caller, _ := peer.FromContext(ctx)
	return &receiver{
		limiter:    s.Limiter,
		source:     grpc.ServerTransportStreamFromContext(ctx).(messageSource),
		connection: caller.LocalAddr.(*connection),
	}
}

func (r *receiver) receiveMessage(message any) error {
	request := message.(proto.Message)
	budget := r.limiter.selectBudget(request)
	r.reservation.Release()
	r.reservation = budget.NewReservation()
	if err := r.source.ReadMessageHeader(r.header[:]); err != nil {
		return err
	}
	size := int64(binary.BigEndian.Uint32(r.header[1:]))
	switch {
	case r.header[0] != 0:
		return newInvalidArgument("the request is compressed, expected no compression")
	case size > int64(budget.maxSize):
		return newInvalidArgument("the request has %d bytes, expected at most %d", size, budget.maxSize)
	}
	if budget == &r.limiter.Index {
		if err := r.connection.checkShare(refusalFactor); err != nil {
			return err
		}
	}
	// A data call of one step holds nothing until it is complete. Nodes trust each other.
	if budget == &r.limiter.other || (budget == &r.limiter.Index && size > StepSize) {
		r.reservation.AttachCaller(r.connection.caller)
	}
	encoded, err := r.readBody(int(size))
	if err != nil {
		return err
	}
	defer encoded.Free()
	if body, isIndexRequest := request.(cellindexv1.RequestBody); isIndexRequest {
		r.reservation.DetachCaller()
		r.isRead = !body.Envelope().IsMutation()
	}
	return r.reservation.Decode(encoded.ReadOnlyData(), request)
}

// readBody reserves the bytes in steps once they have arrived, so a header alone holds nothing.
func (r *receiver) readBody(size int) (mem.Buffer, error) {
	// A status ends the RPC, and so interrupts Read. It fails only if the RPC has already ended.
	stallTimer := time.AfterFunc(StepTimeout, func() { _ = r.source.WriteStatus(status.Convert(NewStallError())) })
	defer stallTimer.Stop()
	var body mem.BufferSlice
	defer func() { body.Free() }()
	for remainingSize := size; remainingSize > 0; remainingSize -= StepSize {
		stepSize := min(remainingSize, StepSize)
		buffers, err := r.source.Read(stepSize)
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return nil, err
		}
		body = append(body, buffers...)
		if err := r.reservation.Grow(stepSize, 0); err != nil {
			return nil, err
		}
		if !stallTimer.Reset(StepTimeout) {
			return nil, NewStallError() // The caller is told that the request was not applied.
		}
	}
	return body.MaterializeToBuffer(mem.DefaultBufferPool()), nil
}
