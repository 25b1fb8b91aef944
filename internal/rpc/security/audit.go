package security

import (
	"context"
	"crypto/rand"
	"io"
	"log/slog"
	"strings"

	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/vokara/cellindex/internal/base/redact"
)

// maxAuditedRequestBytes bounds what one call, even an unauthorized one, adds
// to the audit log. It fits a request that names 1,000 nodes.
const maxAuditedRequestBytes = 32 << 10

// AuditLog records administrative calls as JSON lines: one when a call arrives,
// so that a crash cannot hide it, and one with its result.
type AuditLog struct {
	logger *slog.Logger
}

// NewAuditLog returns an AuditLog that makes one Write call to output per line.
func NewAuditLog(output io.Writer) *AuditLog {
	return &AuditLog{logger: slog.New(slog.NewJSONHandler(output, nil))}
}

func (a *AuditLog) recordRequest(
	ctx context.Context,
	caller Identity,
	fullMethod string,
	request proto.Message,
) (recordResult func(error)) {
	logger := a.logger.With("call_id", rand.Text(), "method", fullMethod, "caller", caller.Name, "role", caller.Role)
	if remote, found := peer.FromContext(ctx); found {
		logger = logger.With("address", remote.Addr.String())
	}
	if size := proto.Size(request); size > maxAuditedRequestBytes {
		logger.Info("request", "request_bytes", size)
	} else {
		logger.Info("request", "request", protojson.MarshalOptions{}.Format(redactURLs(request)))
	}
	return func(err error) {
		result := status.Convert(err)
		logger.Info("result", "code", result.Code().String(), "error", result.Message())
	}
}

// redactURLs returns a copy of request without credentials in the fields whose names end in _url.
// A request is recorded before its validation, which would reject them.
func redactURLs(request proto.Message) proto.Message {
	if request == nil {
		return nil
	}
	redacted := proto.Clone(request)
	request.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if text, isText := value.Interface().(string); isText && strings.HasSuffix(string(field.Name()), "_url") {
			redacted.ProtoReflect().Set(field, protoreflect.ValueOfString(redact.URL(text)))
		}
		return true
	})
	return redacted
}
