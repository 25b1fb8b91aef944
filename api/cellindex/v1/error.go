package cellindexv1

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// reasonClass is what a reason implies for the caller.
type reasonClass struct {
	code    codes.Code
	outcome Error_Outcome
}

var reasonClasses = map[Error_Reason]reasonClass{
	Error_INVALID_ARGUMENT:    {codes.InvalidArgument, Error_REJECTED},
	Error_INVALID_BUCKET_NAME: {codes.InvalidArgument, Error_REJECTED},
	Error_KEY_TOO_LONG:        {codes.InvalidArgument, Error_REJECTED},
	Error_METADATA_TOO_LARGE:  {codes.InvalidArgument, Error_REJECTED},
	Error_INVALID_TAG:         {codes.InvalidArgument, Error_REJECTED},
	Error_ENTITY_TOO_LARGE:    {codes.InvalidArgument, Error_REJECTED},
	Error_INVALID_PART_ORDER:  {codes.InvalidArgument, Error_REJECTED},
	Error_NOT_IMPLEMENTED:     {codes.Unimplemented, Error_REJECTED},
	Error_PERMISSION_DENIED:   {codes.PermissionDenied, Error_REJECTED},

	Error_NO_SUCH_BUCKET:              {codes.NotFound, Error_REJECTED},
	Error_NO_SUCH_KEY:                 {codes.NotFound, Error_REJECTED},
	Error_NO_SUCH_VERSION:             {codes.NotFound, Error_REJECTED},
	Error_NO_SUCH_UPLOAD:              {codes.NotFound, Error_REJECTED},
	Error_BUCKET_ALREADY_OWNED_BY_YOU: {codes.AlreadyExists, Error_REJECTED},
	Error_BUCKET_NOT_EMPTY:            {codes.FailedPrecondition, Error_REJECTED},
	Error_PRECONDITION_FAILED:         {codes.FailedPrecondition, Error_REJECTED},
	Error_NOT_MODIFIED:                {codes.FailedPrecondition, Error_REJECTED},
	Error_METHOD_NOT_ALLOWED:          {codes.FailedPrecondition, Error_REJECTED},
	Error_INVALID_PART:                {codes.InvalidArgument, Error_REJECTED},
	Error_ENTITY_TOO_SMALL:            {codes.InvalidArgument, Error_REJECTED},
	Error_ROUTING_KEY_COLLISION:       {codes.AlreadyExists, Error_REJECTED},
	Error_LOCATION_COLLECTED:          {codes.FailedPrecondition, Error_REJECTED},
	Error_OBJECT_LOCKED:               {codes.FailedPrecondition, Error_REJECTED},
	Error_INVALID_BUCKET_STATE:        {codes.FailedPrecondition, Error_REJECTED},
	Error_CHANGES_LOST:                {codes.OutOfRange, Error_REJECTED},

	Error_NOT_LEADER:             {codes.Unavailable, Error_NOT_APPLIED},
	Error_WRONG_CELL:             {codes.Unavailable, Error_NOT_APPLIED},
	Error_MOVING:                 {codes.Unavailable, Error_NOT_APPLIED},
	Error_OVERLOADED:             {codes.ResourceExhausted, Error_NOT_APPLIED},
	Error_RATE_LIMITED:           {codes.ResourceExhausted, Error_NOT_APPLIED},
	Error_DISK_FULL:              {codes.ResourceExhausted, Error_NOT_APPLIED},
	Error_UNAVAILABLE:            {codes.Unavailable, Error_NOT_APPLIED},
	Error_DEADLINE_PASSED:        {codes.DeadlineExceeded, Error_NOT_APPLIED},
	Error_DEADLINE_TOO_FAR_AHEAD: {codes.InvalidArgument, Error_NOT_APPLIED},
	Error_OUTCOME_UNKNOWN:        {codes.DeadlineExceeded, Error_UNKNOWN},
	Error_INTERNAL:               {codes.Internal, Error_UNKNOWN},
}

// NewError returns an Error with the outcome that reason normally implies:
// REJECTED for the data model's reasons, UNKNOWN for OUTCOME_UNKNOWN and
// INTERNAL, and NOT_APPLIED for the other failures of the region.
func NewError(reason Error_Reason, message string) *Error {
	return &Error{Reason: reason, Outcome: reasonClasses[reason].outcome, Message: message}
}

// Errorf is NewError with a formatted message.
func Errorf(reason Error_Reason, format string, arguments ...any) *Error {
	return NewError(reason, fmt.Sprintf(format, arguments...))
}

// AsError returns the Error that err wraps or carries as a gRPC status detail.
// It converts any other error to an Error whose outcome is UNKNOWN, and returns
// nil for nil.
func AsError(err error) *Error {
	if err == nil {
		return nil
	}
	if apiError, ok := errors.AsType[*Error](err); ok {
		return apiError
	}
	grpcStatus := status.Convert(err)
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		grpcStatus = status.FromContextError(err)
	}
	for _, detail := range grpcStatus.Details() {
		if apiError, ok := detail.(*Error); ok {
			return apiError
		}
	}
	switch grpcStatus.Code() {
	case codes.PermissionDenied, codes.Unauthenticated:
		return NewError(Error_PERMISSION_DENIED, grpcStatus.Message())
	case codes.Unavailable, codes.DeadlineExceeded, codes.Canceled:
		return &Error{Reason: Error_UNAVAILABLE, Outcome: Error_UNKNOWN, Message: grpcStatus.Message()}
	default:
		return NewError(Error_INTERNAL, grpcStatus.Message())
	}
}

func (e *Error) Error() string { return e.GetMessage() }

// Is makes errors.Is(err, Error_NO_SUCH_KEY) compare reasons.
func (e *Error) Is(target error) bool {
	reason, ok := target.(Error_Reason)
	return ok && reason == e.GetReason()
}

// Code returns the gRPC and Connect code of e.
func (e *Error) Code() codes.Code {
	if class, ok := reasonClasses[e.GetReason()]; ok {
		return class.code
	}
	return codes.Unknown
}

// GRPCStatus lets a gRPC handler return e. AsError recovers e from the status.
func (e *Error) GRPCStatus() *status.Status {
	plain := status.New(e.Code(), e.GetMessage())
	if detailed, err := plain.WithDetails(e); err == nil {
		return detailed
	}
	return plain
}

// Error makes a reason usable as the target of errors.Is.
func (r Error_Reason) Error() string { return r.String() }
