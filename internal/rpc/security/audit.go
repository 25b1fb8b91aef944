package security

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/vokara/cellindex/internal/base/redact"
)

// These bound what callers without permission add to the audit log, which shares the data disk.
const (
	maxDenialBurst     = 1000
	denialInterval     = time.Minute
	maxMethodNameBytes = 128
)

// AuditLog records administrative calls as JSON lines: one when a call arrives,
// so that a crash cannot hide it, and one with its result.
type AuditLog struct {
	logger  *slog.Logger
	denials *rate.Limiter
	// omittedDenialCount counts the denials since the last recorded one.
	omittedDenialCount atomic.Uint64
}

// NewAuditLog returns an AuditLog that appends to output.
func NewAuditLog(output io.Writer) *AuditLog {
	return &AuditLog{
		logger:  slog.New(slog.NewJSONHandler(&timedOutput{output: output}, nil)),
		denials: rate.NewLimiter(rate.Every(denialInterval), maxDenialBurst),
	}
}

// recordDenial records a call whose caller lacks the permission. Its request is never read.
func (a *AuditLog) recordDenial(ctx context.Context, caller Identity, fullMethod string, denial error) {
	if !a.denials.Allow() {
		a.omittedDenialCount.Add(1)
		return
	}
	if count := a.omittedDenialCount.Swap(0); count > 0 {
		a.logger.Info("omitted denials", "count", count)
	}
	recordResult, _ := a.recordRequest(ctx, caller, fullMethod[:min(len(fullMethod), maxMethodNameBytes)], nil)
	recordResult(denial)
}

// recordRequest reports whether the disk has stalled or has refused the line.
func (a *AuditLog) recordRequest(
	ctx context.Context,
	caller Identity,
	fullMethod string,
	request proto.Message,
) (recordResult func(error), isStalled bool) {
	logger := a.logger.With("call_id", rand.Text(), "method", fullMethod, "caller", caller.Name, "role", caller.Role)
	if remote, found := peer.FromContext(ctx); found {
		logger = logger.With("address", remote.Addr.String())
	}
	record := slog.NewRecord(time.Now(), slog.LevelInfo, "request", 0)
	if request != nil {
		record.Add("request", protojson.MarshalOptions{}.Format(redactURLs(request)))
	}
	isStalled = errors.Is(logger.Handler().Handle(ctx, record), ErrAuditStalled)
	return func(err error) {
		result := status.Convert(err)
		logger.Info("result", "code", result.Code().String(), "error", result.Message())
	}, isStalled
}

// redactURLs returns a copy of request without credentials in the fields whose names end in _url.
// A request is recorded before its validation, which would reject them.
func redactURLs(request proto.Message) proto.Message {
	redacted := proto.Clone(request)
	request.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if text, isText := value.Interface().(string); isText && strings.HasSuffix(string(field.Name()), "_url") {
			redacted.ProtoReflect().Set(field, protoreflect.ValueOfString(redact.URL(text)))
		}
		return true
	})
	return redacted
}
