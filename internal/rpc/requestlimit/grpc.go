package requestlimit

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

const (
	// A gRPC message starts with a compression flag and a big-endian size.
	messageHeaderSize = 1 + 4
	// A message reserves its bytes in steps as they arrive, so a header alone holds little.
	readStepSize = 64 << 10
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
			return method.Handler(server, ctx, received.receiveMessage, interceptor)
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
}

// receiver reads the messages of one RPC. reservation covers the latest.
type receiver struct {
	limiter     *Limiter
	source      messageSource
	reservation Reservation
	header      [messageHeaderSize]byte
}

func (s *GRPCServer) newReceiver(ctx context.Context) *receiver {
	return &receiver{limiter: s.Limiter, source: grpc.ServerTransportStreamFromContext(ctx).(messageSource)}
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
	encoded, err := r.readBody(int(size))
	if err != nil {
		return err
	}
	defer encoded.Free()
	return r.reservation.Decode(encoded.ReadOnlyData(), request)
}

func (r *receiver) readBody(size int) (mem.Buffer, error) {
	var body mem.BufferSlice
	defer func() { body.Free() }()
	for remainingSize := size; remainingSize > 0; remainingSize -= readStepSize {
		stepSize := min(remainingSize, readStepSize)
		if err := r.reservation.Grow(stepSize, 0); err != nil {
			return nil, err
		}
		buffers, err := r.source.Read(stepSize)
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return nil, err
		}
		body = append(body, buffers...)
	}
	return body.MaterializeToBuffer(mem.DefaultBufferPool()), nil
}
