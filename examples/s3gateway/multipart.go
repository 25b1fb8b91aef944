package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func (g *gateway) CreateMultipartUpload(
	ctx context.Context,
	input s3response.CreateMultipartUploadInput,
) (s3response.InitiateMultipartUploadResult, error) {
	tags, err := parseTaggingHeader(input.Tagging)
	if err != nil {
		return s3response.InitiateMultipartUploadResult{}, err
	}
	headers := contentHeaders{
		input.CacheControl,
		input.ContentDisposition,
		input.ContentEncoding,
		input.ContentLanguage,
		input.Expires,
		input.StorageClass,
	}
	request := &cellindexv1.CreateMultipartUploadRequest{
		Account:        g.getAccount(ctx),
		Bucket:         *input.Bucket,
		Key:            *input.Key,
		ContentType:    aws.ToString(input.ContentType),
		SystemMetadata: headers.convert(),
		UserMetadata:   addQueryMetadata(ctx, input.Metadata),
		Tags:           tags,
	}
	request.Retention, request.LegalHold = convertLock(
		input.ObjectLockMode, input.ObjectLockRetainUntilDate, input.ObjectLockLegalHoldStatus)
	response, err := callIndex(ctx, g.index.CreateMultipartUpload, request)
	result := s3response.InitiateMultipartUploadResult{
		Bucket:   *input.Bucket,
		Key:      *input.Key,
		UploadId: response.GetUploadId(),
	}
	return result, convertError(err)
}

// writePart completes request with the description of content, and executes it.
func (g *gateway) writePart(ctx context.Context, request *cellindexv1.UploadPartRequest, content io.Reader) error {
	_, err := g.storeContent(ctx, request.Bucket, request.Key, content, func(stored blob, offered label) error {
		request.Account, request.BucketId = offered.Account, offered.BucketID
		request.CommitDeadline, request.HistoryId = offered.CommitDeadline, offered.HistoryID
		request.Location, request.Size, request.Etag = []byte(stored.location), stored.size, stored.etag
		_, err := callIndex(ctx, g.index.UploadPart, request)
		return err
	})
	return err
}

func (g *gateway) UploadPart(ctx context.Context, input *s3.UploadPartInput) (*s3.UploadPartOutput, error) {
	request := &cellindexv1.UploadPartRequest{
		Bucket:     *input.Bucket,
		Key:        *input.Key,
		UploadId:   *input.UploadId,
		PartNumber: *input.PartNumber,
	}
	content, err := newUploadReader(ctx, input.Body)
	if err != nil {
		return nil, err
	}
	err = g.writePart(ctx, request, content)
	return &s3.UploadPartOutput{ETag: quoteETag(request.Etag)}, err
}

func (g *gateway) UploadPartCopy(
	ctx context.Context,
	input *s3.UploadPartCopyInput,
) (output s3response.CopyPartResult, err error) {
	source, err := g.findCopySource(ctx, *input.CopySource, backend.PreConditions{
		IfModSince: input.CopySourceIfModifiedSince, IfUnmodeSince: input.CopySourceIfUnmodifiedSince,
	})
	if err != nil {
		return output, err
	}
	offset, length, err := parseCopyRange(source.Size, aws.ToString(input.CopySourceRange))
	if err != nil {
		return output, err
	}
	content, err := g.openContent(ctx, source, offset, length)
	if err != nil {
		return output, err
	}
	defer content.Close()
	request := &cellindexv1.UploadPartRequest{
		Bucket:     *input.Bucket,
		Key:        *input.Key,
		UploadId:   *input.UploadId,
		PartNumber: *input.PartNumber,
	}
	err = g.writePart(ctx, request, content)
	return s3response.CopyPartResult{
		ETag: quoteETag(request.Etag), LastModified: time.Now(), CopySourceVersionId: omitNullVersion(source.VersionId),
	}, err
}

func parseCopyRange(sourceSize int64, header string) (offset, length int64, err error) {
	if header == "" {
		return 0, sourceSize, nil
	}
	// With this size, versitygw checks only the syntax.
	const unlimitedSize = 1 << 62
	offset, length, err = backend.ParseCopySourceRange(unlimitedSize, header)
	if err == nil && offset+length > sourceSize {
		err = s3err.APIError{
			Code:           "InvalidRange",
			HTTPStatusCode: http.StatusRequestedRangeNotSatisfiable,
			Description:    fmt.Sprintf("the copy range is %q, but the source has %d bytes", header, sourceSize),
		}
	}
	return offset, length, err
}

var completionElements = []string{
	"Part/PartNumber", "Part/ETag", "Part/ChecksumCRC32", "Part/ChecksumCRC32C", "Part/ChecksumCRC64NVME",
	"Part/ChecksumMD5", "Part/ChecksumSHA1", "Part/ChecksumSHA256", "Part/ChecksumSHA512", "Part/ChecksumXXHASH3",
	"Part/ChecksumXXHASH64", "Part/ChecksumXXHASH128", "Part*",
}

func (g *gateway) CompleteMultipartUpload(
	ctx context.Context,
	input *s3.CompleteMultipartUploadInput,
) (_ s3response.CompleteMultipartUploadResult, versionID string, _ error) {
	err := checkElements(getExchange(ctx).Request.Body(), completionElements...)
	if err == nil {
		err = g.verifyCompletion(ctx, input)
	}
	if err != nil {
		return s3response.CompleteMultipartUploadResult{}, "", err
	}
	request := &cellindexv1.CompleteMultipartUploadRequest{
		Account: g.getAccount(ctx), Bucket: *input.Bucket, Key: *input.Key, UploadId: *input.UploadId,
		IfMatch: getConditions(ctx).ifMatch, IfNoneMatch: getConditions(ctx).ifNoneMatch,
	}
	for _, part := range input.MultipartUpload.Parts {
		request.Parts = append(request.Parts, &cellindexv1.CompletedPart{
			PartNumber: aws.ToInt32(part.PartNumber),
			Etag:       aws.ToString(part.ETag),
		})
	}
	response, err := callIndex(ctx, g.index.CompleteMultipartUpload, request)
	result := s3response.CompleteMultipartUploadResult{
		Bucket: input.Bucket,
		Key:    input.Key,
		ETag:   quoteETag(response.GetEtag()),
	}
	return result, omitNullVersion(response.GetVersionId()), convertError(err)
}

func (g *gateway) AbortMultipartUpload(ctx context.Context, input *s3.AbortMultipartUploadInput) error {
	_, err := callIndex(ctx, g.index.AbortMultipartUpload, &cellindexv1.AbortMultipartUploadRequest{
		Account: g.getAccount(ctx), Bucket: *input.Bucket, Key: *input.Key, UploadId: *input.UploadId,
	})
	return convertError(err)
}

func (g *gateway) ListParts(ctx context.Context, input *s3.ListPartsInput) (s3response.ListPartsResult, error) {
	// versitygw has validated the marker. An absent one parses as 0.
	marker, _ := strconv.ParseInt(aws.ToString(input.PartNumberMarker), 10, 32)
	page, err := callIndex(ctx, g.index.ListParts, &cellindexv1.ListPartsRequest{
		Account: g.getAccount(ctx), Bucket: *input.Bucket, Key: *input.Key, UploadId: *input.UploadId,
		PartNumberMarker: int32(marker), MaxParts: input.MaxParts,
	})
	result := s3response.ListPartsResult{
		Bucket:               *input.Bucket,
		Key:                  *input.Key,
		UploadID:             *input.UploadId,
		PartNumberMarker:     int(marker),
		MaxParts:             int(aws.ToInt32(input.MaxParts)),
		IsTruncated:          page.GetIsTruncated(),
		NextPartNumberMarker: int(page.GetNextPartNumberMarker()),
	}
	for _, part := range page.GetParts() {
		result.Parts = append(result.Parts, s3response.Part{
			PartNumber:   int(part.PartNumber),
			Size:         part.Size,
			ETag:         *quoteETag(part.Etag),
			LastModified: *convertTime(part.LastModifiedMs),
		})
	}
	return result, convertError(err)
}
