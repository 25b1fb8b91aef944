package main

import (
	"cmp"
	"fmt"
	"net/http"

	"github.com/versity/versitygw/s3err"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

var s3Errors = map[cellindexv1.Error_Reason]struct {
	code   string
	status int
}{
	cellindexv1.Error_INVALID_ARGUMENT:            {"InvalidArgument", http.StatusBadRequest},
	cellindexv1.Error_INVALID_BUCKET_NAME:         {"InvalidBucketName", http.StatusBadRequest},
	cellindexv1.Error_KEY_TOO_LONG:                {"KeyTooLongError", http.StatusBadRequest},
	cellindexv1.Error_METADATA_TOO_LARGE:          {"MetadataTooLarge", http.StatusBadRequest},
	cellindexv1.Error_INVALID_TAG:                 {"InvalidTag", http.StatusBadRequest},
	cellindexv1.Error_ENTITY_TOO_LARGE:            {"EntityTooLarge", http.StatusBadRequest},
	cellindexv1.Error_ENTITY_TOO_SMALL:            {"EntityTooSmall", http.StatusBadRequest},
	cellindexv1.Error_INVALID_PART:                {"InvalidPart", http.StatusBadRequest},
	cellindexv1.Error_INVALID_PART_ORDER:          {"InvalidPartOrder", http.StatusBadRequest},
	cellindexv1.Error_NOT_IMPLEMENTED:             {"NotImplemented", http.StatusNotImplemented},
	cellindexv1.Error_PERMISSION_DENIED:           {"AccessDenied", http.StatusForbidden},
	cellindexv1.Error_NO_SUCH_BUCKET:              {"NoSuchBucket", http.StatusNotFound},
	cellindexv1.Error_NO_SUCH_KEY:                 {"NoSuchKey", http.StatusNotFound},
	cellindexv1.Error_NO_SUCH_VERSION:             {"NoSuchVersion", http.StatusNotFound},
	cellindexv1.Error_NO_SUCH_UPLOAD:              {"NoSuchUpload", http.StatusNotFound},
	cellindexv1.Error_BUCKET_ALREADY_OWNED_BY_YOU: {"BucketAlreadyOwnedByYou", http.StatusConflict},
	cellindexv1.Error_ROUTING_KEY_COLLISION:       {"BucketAlreadyExists", http.StatusConflict},
	cellindexv1.Error_BUCKET_NOT_EMPTY:            {"BucketNotEmpty", http.StatusConflict},
	cellindexv1.Error_PRECONDITION_FAILED:         {"PreconditionFailed", http.StatusPreconditionFailed},
	cellindexv1.Error_OBJECT_LOCKED:               {"AccessDenied", http.StatusForbidden},
	cellindexv1.Error_INVALID_BUCKET_STATE:        {"InvalidBucketState", http.StatusConflict},
	cellindexv1.Error_METHOD_NOT_ALLOWED:          {"MethodNotAllowed", http.StatusMethodNotAllowed},
}

// convertError maps an index error to S3's. Anything but a rejection is a 503,
// which S3 clients retry.
func convertError(err error) error {
	if err == nil {
		return nil
	}
	return describeError(cellindexv1.AsError(err))
}

func describeError(failure *cellindexv1.Error) s3err.APIError {
	mapped := s3Errors[failure.Reason]
	return s3err.APIError{
		Code:           cmp.Or(mapped.code, "ServiceUnavailable"),
		HTTPStatusCode: cmp.Or(mapped.status, http.StatusServiceUnavailable),
		Description:    failure.Message,
	}
}

func newNotImplemented(format string, arguments ...any) error {
	return newS3Error("NotImplemented", http.StatusNotImplemented, format, arguments...)
}

func newInvalidArgument(format string, arguments ...any) error {
	return newS3Error("InvalidArgument", http.StatusBadRequest, format, arguments...)
}

func newInvalidRequest(format string, arguments ...any) error {
	return newS3Error("InvalidRequest", http.StatusBadRequest, format, arguments...)
}

func newMalformedXML(format string, arguments ...any) error {
	return newS3Error("MalformedXML", http.StatusBadRequest, format, arguments...)
}

func newS3Error(code string, status int, format string, arguments ...any) error {
	return s3err.APIError{Code: code, HTTPStatusCode: status, Description: fmt.Sprintf(format, arguments...)}
}
