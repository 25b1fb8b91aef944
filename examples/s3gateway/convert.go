package main

import (
	"maps"
	"mime"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func convertTime(unixMilliseconds int64) *time.Time {
	return new(time.UnixMilli(unixMilliseconds).UTC())
}

func omitZero[T comparable](value T) *T {
	var zero T
	if value == zero {
		return nil
	}
	return &value
}

// contentHeaders are the fields that versitygw's inputs for PUT, copy and
// multipart creation have in common.
type contentHeaders struct {
	cacheControl, disposition, encoding, language, expires *string
	storageClass                                           types.StorageClass
}

func (h contentHeaders) convert() *cellindexv1.SystemMetadata {
	return &cellindexv1.SystemMetadata{
		CacheControl:       aws.ToString(h.cacheControl),
		ContentDisposition: aws.ToString(h.disposition),
		ContentEncoding:    removeChunkedEncoding(aws.ToString(h.encoding)),
		ContentLanguage:    aws.ToString(h.language),
		Expires:            aws.ToString(h.expires),
		StorageClass:       string(h.storageClass),
	}
}

// removeChunkedEncoding removes aws-chunked, which describes the request and not the object.
func removeChunkedEncoding(contentEncoding string) string {
	codings := slices.DeleteFunc(strings.Split(contentEncoding, ","), func(coding string) bool {
		return strings.EqualFold(strings.TrimSpace(coding), "aws-chunked")
	})
	return strings.TrimSpace(strings.Join(codings, ","))
}

const (
	defaultStorageClass = "STANDARD"
	nullVersionID       = "null"
)

// omitNullVersion returns the version ID of a write's response, where S3 never sends "null".
func omitNullVersion(versionID string) string {
	if versionID == nullVersionID {
		return ""
	}
	return versionID
}

func convertTags(tags map[string]string) (converted []*cellindexv1.Tag) {
	for _, key := range slices.Sorted(maps.Keys(tags)) {
		converted = append(converted, &cellindexv1.Tag{Key: key, Value: tags[key]})
	}
	return converted
}

func parseTaggingHeader(header *string) ([]*cellindexv1.Tag, error) {
	tags, err := backend.ParseObjectTags(aws.ToString(header))
	return convertTags(tags), err
}

// quoteETag keeps the quotes of an ETag that was stored with them.
func quoteETag(etag string) *string { return new(`"` + utils.TrimQuotes(etag) + `"`) }

// encodeMetadata turns each value that is not printable ASCII into RFC 2047 words, as S3 does.
func encodeMetadata(metadata map[string]string) map[string]string {
	encoded := make(map[string]string, len(metadata))
	for name, value := range metadata {
		encoded[name] = mime.QEncoding.Encode("UTF-8", value)
	}
	return encoded
}
