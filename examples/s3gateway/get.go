package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

type objectVersion struct {
	bucket string
	*cellindexv1.Object
}

// getHTTPTime returns the modification time at the resolution of HTTP dates.
func (v objectVersion) getHTTPTime() time.Time {
	return convertTime(v.LastModifiedMs).Truncate(time.Second)
}

// selection is the bytes of a version that a GET or HEAD addresses.
type selection struct {
	objectVersion
	offset, length int64
	isPartial      bool
}

func (g *gateway) GetObject(ctx context.Context, input *s3.GetObjectInput) (*s3.GetObjectOutput, error) {
	selected, output, err := g.selectContent(ctx, input)
	if err == nil {
		output.Body, err = g.openContent(ctx, selected.objectVersion, selected.offset, selected.length)
	}
	return output, err
}

func (g *gateway) HeadObject(ctx context.Context, input *s3.HeadObjectInput) (*s3.HeadObjectOutput, error) {
	_, output, err := g.selectContent(ctx, &s3.GetObjectInput{
		Bucket:            input.Bucket,
		Key:               input.Key,
		VersionId:         input.VersionId,
		PartNumber:        input.PartNumber,
		IfModifiedSince:   input.IfModifiedSince,
		IfUnmodifiedSince: input.IfUnmodifiedSince,
	})
	return &s3.HeadObjectOutput{
		VersionId:          output.VersionId,
		DeleteMarker:       output.DeleteMarker,
		ETag:               output.ETag,
		LastModified:       output.LastModified,
		AcceptRanges:       output.AcceptRanges,
		ContentLength:      output.ContentLength,
		ContentRange:       output.ContentRange,
		PartsCount:         output.PartsCount,
		ContentType:        output.ContentType,
		ContentDisposition: output.ContentDisposition,
		ContentEncoding:    output.ContentEncoding,
		ContentLanguage:    output.ContentLanguage,
		CacheControl:       output.CacheControl,
		ExpiresString:      output.ExpiresString,
		StorageClass:       output.StorageClass,
		Metadata:           output.Metadata,
		TagCount:           output.TagCount,

		ObjectLockMode:            output.ObjectLockMode,
		ObjectLockRetainUntilDate: output.ObjectLockRetainUntilDate,
		ObjectLockLegalHoldStatus: output.ObjectLockLegalHoldStatus,
	}, err
}

// selectContent returns headers with an error too: those of a delete marker or of a 304.
func (g *gateway) selectContent(ctx context.Context, input *s3.GetObjectInput) (selection, *s3.GetObjectOutput, error) {
	response, err := callIndex(ctx, g.index.GetObject, &cellindexv1.GetObjectRequest{
		Account: g.getAccount(ctx), Bucket: *input.Bucket, Key: *input.Key,
		VersionId: aws.ToString(input.VersionId), PartNumber: aws.ToInt32(input.PartNumber),
		IncludeConfigurationRevision: aws.ToString(input.VersionId) == "",
	})
	if failure := cellindexv1.AsError(err); failure != nil {
		if failure.Reason == cellindexv1.Error_NO_SUCH_KEY && !failure.DeleteMarker {
			getExchange(ctx).Response.Header.Set("x-amz-delete-marker", "false")
		}
		errorOutput := &s3.GetObjectOutput{
			DeleteMarker: omitZero(failure.DeleteMarker),
			VersionId:    omitZero(failure.VersionId),
		}
		return selection{}, errorOutput, convertError(err)
	}
	selected := selection{objectVersion: objectVersion{*input.Bucket, response.Object}}
	conditions := addETagConditions(ctx, "", selected.Etag, backend.PreConditions{
		IfModSince:    input.IfModifiedSince,
		IfUnmodeSince: input.IfUnmodifiedSince,
	})
	conditionErr := backend.EvaluatePreconditions(selected.Etag, selected.getHTTPTime(), conditions)
	if len(response.Parts) > 0 {
		selected.offset, selected.length, selected.isPartial = response.Parts[0].Offset, response.Parts[0].Size, true
	} else {
		selected.offset, selected.length, selected.isPartial, err = backend.ParseObjectRange(
			selected.Size,
			getEffectiveRange(ctx, selected.Etag),
		)
	}
	g.setExpirationHeader(ctx, *input.Bucket, response.ConfigurationRevision,
		ruleSubject{selected.Key, selected.Size, selected.Tags}, selected.LastModifiedMs)
	headers := selected.buildHeaders()
	if selected.VersionId == nullVersionID {
		bucket, bucketErr := g.getBucket(ctx, *input.Bucket, *input.Key)
		if bucket.GetVersioning() == cellindexv1.Bucket_UNVERSIONED {
			headers.VersionId = nil
		}
		err = cmp.Or(err, bucketErr)
	}
	return selected, headers, cmp.Or(conditionErr, err)
}

func (s selection) buildHeaders() *s3.GetObjectOutput {
	system := s.SystemMetadata
	output := &s3.GetObjectOutput{
		VersionId:          &s.VersionId,
		ETag:               quoteETag(s.Etag),
		LastModified:       convertTime(s.LastModifiedMs),
		AcceptRanges:       new("bytes"),
		ContentLength:      &s.length,
		PartsCount:         omitZero(s.PartCount),
		ContentType:        new(cmp.Or(s.ContentType, "binary/octet-stream")),
		ContentDisposition: omitZero(system.GetContentDisposition()),
		ContentEncoding:    omitZero(system.GetContentEncoding()),
		ContentLanguage:    omitZero(system.GetContentLanguage()),
		CacheControl:       omitZero(system.GetCacheControl()),
		ExpiresString:      omitZero(system.GetExpires()),
		StorageClass:       types.StorageClass(system.GetStorageClass()),
		Metadata:           encodeMetadata(s.UserMetadata),
		TagCount:           omitZero(int32(len(s.Tags))),
	}
	if retention := s.Retention; retention != nil {
		output.ObjectLockMode = types.ObjectLockMode(retention.Mode.String())
		output.ObjectLockRetainUntilDate = convertTime(retention.RetainUntilMs)
	}
	if s.LegalHold {
		output.ObjectLockLegalHoldStatus = types.ObjectLockLegalHoldStatusOn
	}
	if s.isPartial {
		output.ContentRange = new(fmt.Sprintf("bytes %d-%d/%d", s.offset, s.offset+s.length-1, s.Size))
	}
	return output
}
