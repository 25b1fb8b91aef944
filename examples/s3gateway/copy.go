package main

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

const maxCopyAttemptCount = 3

var errSourceReplaced = errors.New("the object was changed during its copy onto itself")

// findCopySource returns the version that an x-amz-copy-source header names.
func (g *gateway) findCopySource(
	ctx context.Context,
	header string,
	dateConditions backend.PreConditions,
) (objectVersion, error) {
	bucket, key, versionID, err := backend.ParseCopySource(header)
	if err != nil {
		return objectVersion{}, err
	}
	if owner := getHeader(ctx, "X-Amz-Source-Expected-Bucket-Owner"); owner != "" && owner != g.getAccount(ctx) {
		return objectVersion{}, s3err.GetAPIError(s3err.ErrAccessDenied)
	}
	response, err := callIndex(ctx, g.index.GetObject, &cellindexv1.GetObjectRequest{
		Account:   g.getAccount(ctx),
		Bucket:    bucket,
		Key:       key,
		VersionId: versionID,
	})
	if errors.Is(err, cellindexv1.Error_METHOD_NOT_ALLOWED) {
		return objectVersion{}, newInvalidRequest("version %q of the copy source is a delete marker", versionID)
	}
	if err != nil {
		return objectVersion{}, convertError(err)
	}
	source := objectVersion{bucket, response.Object}
	conditions := addETagConditions(ctx, "X-Amz-Copy-Source-", source.Etag, dateConditions)
	return source, backend.EvaluateCopySourcePreconditions(source.Etag, source.getHTTPTime(), conditions)
}

// CopyObject copies the bytes too, because a location belongs to one key.
func (g *gateway) CopyObject(
	ctx context.Context, input s3response.CopyObjectInput,
) (output s3response.CopyObjectOutput, err error) {
	for range maxCopyAttemptCount {
		if output, err = g.attemptCopy(ctx, input); !errors.Is(err, errSourceReplaced) {
			return output, err
		}
	}
	return output, convertError(cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE, err.Error()))
}

func (g *gateway) attemptCopy(
	ctx context.Context,
	input s3response.CopyObjectInput,
) (output s3response.CopyObjectOutput, err error) {
	source, err := g.findCopySource(ctx, *input.CopySource, backend.PreConditions{
		IfModSince: input.CopySourceIfModifiedSince, IfUnmodeSince: input.CopySourceIfUnmodifiedSince,
	})
	if err != nil {
		return output, err
	}
	if isUnchangedSelfCopy(source, input) {
		return output, s3err.GetAPIError(s3err.ErrInvalidCopyDest)
	}
	request, err := buildCopyRequest(ctx, source.Object, input)
	if err != nil {
		return output, err
	}
	replacesSource, err := requireUnchangedSource(request, source, input)
	if err != nil {
		return output, err
	}
	content, err := g.openContent(ctx, source, 0, source.Size)
	if err != nil {
		return output, err
	}
	defer content.Close()
	response, err := g.writeObject(ctx, request, content)
	if replacesSource && hasFailedIfMatch(err) && g.hasSourceChanged(ctx, request, source) {
		return output, errSourceReplaced
	}
	return s3response.CopyObjectOutput{
		CopyObjectResult: &s3response.CopyObjectResult{
			ETag:         quoteETag(request.Etag),
			LastModified: convertTime(response.GetLastModifiedMs()),
		},
		CopySourceVersionId: omitZero(omitNullVersion(source.VersionId)),
		VersionId:           omitZero(omitNullVersion(response.GetVersionId())),
	}, err
}

// requireUnchangedSource makes request depend on source if the request can replace it: as the current
// version of the destination key, or as its null version. It reports whether it has added a condition.
func requireUnchangedSource(
	request *cellindexv1.PutObjectRequest, source objectVersion, input s3response.CopyObjectInput,
) (isConditional bool, err error) {
	_, _, versionID, _ := backend.ParseCopySource(*input.CopySource) // findCopySource has checked it.
	if source.bucket != *input.Bucket || source.Key != *input.Key || (versionID != "" && versionID != nullVersionID) {
		return false, nil
	}
	requireUnchangedAttributes(request, source.Object, input)
	if versionID == "" {
		return true, requireUnchangedETag(request, source.Etag)
	}
	request.ComparedVersionId, request.IfMatchWriteId = versionID, &source.WriteId
	return true, nil
}

// hasSourceChanged tells a failed condition of requireUnchangedSource from one of the caller.
func (g *gateway) hasSourceChanged(
	ctx context.Context, request *cellindexv1.PutObjectRequest, source objectVersion,
) bool {
	if request.ComparedVersionId == "" || (request.IfMatch == "" && request.IfNoneMatch == "") {
		return true
	}
	response, err := callIndex(ctx, g.index.GetObject, &cellindexv1.GetObjectRequest{
		Account: g.getAccount(ctx), Bucket: source.bucket, Key: source.Key, VersionId: request.ComparedVersionId,
	})
	return err != nil || response.Object.WriteId != source.WriteId ||
		!slices.EqualFunc(response.Object.Tags, source.Tags, (*cellindexv1.Tag).EqualVT)
}

// requireUnchangedETag evaluates the conditions of request against the current etag, and replaces them by that
// ETag. Otherwise a copy of a key onto itself could undo a concurrent write.
func requireUnchangedETag(request *cellindexv1.PutObjectRequest, etag string) error {
	matchesETag := func(condition string) bool { return condition == "*" || *quoteETag(condition) == *quoteETag(etag) }
	if request.IfMatch != "" && !matchesETag(request.IfMatch) {
		return s3err.GetPreconditionFailedErr(s3err.ConditionIfMatch)
	}
	if request.IfNoneMatch != "" && matchesETag(request.IfNoneMatch) {
		return s3err.GetPreconditionFailedErr(s3err.ConditionIfNoneMatch)
	}
	request.IfMatch, request.IfNoneMatch = *quoteETag(etag), ""
	return nil
}

// requireUnchangedAttributes makes request depend on the metadata and the tags that it takes from source.
func requireUnchangedAttributes(
	request *cellindexv1.PutObjectRequest, source *cellindexv1.Object, input s3response.CopyObjectInput,
) {
	if input.MetadataDirective != types.MetadataDirectiveReplace {
		request.IfMatchWriteId = &source.WriteId
	}
	if input.TaggingDirective != types.TaggingDirectiveReplace {
		request.IfMatchTags = &cellindexv1.TagList{Tags: source.Tags}
	}
}

func hasFailedIfMatch(err error) bool {
	failure, _ := errors.AsType[s3err.APIError](err)
	return failure.Code == s3Errors[cellindexv1.Error_PRECONDITION_FAILED].code ||
		failure.Code == s3Errors[cellindexv1.Error_NO_SUCH_KEY].code
}

// isUnchangedSelfCopy is false for a source with a version ID, because such a copy restores that version.
func isUnchangedSelfCopy(source objectVersion, input s3response.CopyObjectInput) bool {
	_, _, versionID, _ := backend.ParseCopySource(*input.CopySource) // findCopySource has checked it.
	sourceClass := cmp.Or(source.SystemMetadata.GetStorageClass(), defaultStorageClass)
	return source.bucket == *input.Bucket && source.Key == *input.Key && versionID == "" &&
		input.MetadataDirective != types.MetadataDirectiveReplace &&
		cmp.Or(string(input.StorageClass), defaultStorageClass) == sourceClass
}

func buildCopyRequest(
	ctx context.Context,
	source *cellindexv1.Object,
	input s3response.CopyObjectInput,
) (request *cellindexv1.PutObjectRequest, err error) {
	request = &cellindexv1.PutObjectRequest{
		Bucket:         *input.Bucket,
		Key:            *input.Key,
		IfMatch:        getConditions(ctx).ifMatch,
		IfNoneMatch:    getConditions(ctx).ifNoneMatch,
		ContentType:    source.ContentType,
		SystemMetadata: cmp.Or(source.SystemMetadata, &cellindexv1.SystemMetadata{}),
		UserMetadata:   source.UserMetadata,
		Tags:           source.Tags,
	}
	request.Retention, request.LegalHold = convertLock(
		input.ObjectLockMode, input.ObjectLockRetainUntilDate, input.ObjectLockLegalHoldStatus)
	request.SystemMetadata.StorageClass = string(input.StorageClass)
	if input.MetadataDirective == types.MetadataDirectiveReplace {
		headers := contentHeaders{
			input.CacheControl,
			input.ContentDisposition,
			input.ContentEncoding,
			input.ContentLanguage,
			input.Expires,
			input.StorageClass,
		}
		request.ContentType = aws.ToString(input.ContentType)
		request.SystemMetadata, request.UserMetadata = headers.convert(), addQueryMetadata(ctx, input.Metadata)
	}
	if input.TaggingDirective == types.TaggingDirectiveReplace {
		request.Tags, err = parseTaggingHeader(input.Tagging)
	}
	return request, err
}
