package main

import (
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// storeContent makes content durable under a label, then calls offer to put its
// location into the index. After a failed offer the blob stays, because the write
// may have committed; the collector finds out.
func (g *gateway) storeContent(
	ctx context.Context,
	bucket, key string,
	content io.Reader,
	offer func(blob, label) error,
) error {
	stored, err := g.blobs.receiveBlob(content)
	if err != nil {
		return err
	}
	defer g.blobs.discardIncoming(stored.location)
	target, err := g.getBucket(ctx, bucket)
	if err != nil {
		return err
	}
	owner := label{Account: g.getAccount(ctx), Bucket: bucket, BucketID: target.BucketId, Key: key}
	if owner.CommitDeadline, err = g.index.CommitDeadline(ctx, owner.Account, bucket, callTimeout); err != nil {
		return convertError(err)
	}
	if err := g.blobs.publishBlob(stored.location, owner); err != nil {
		return err
	}
	if err := offer(stored, owner); err != nil {
		return convertError(err)
	}
	_ = g.blobs.remove(labelsDirectory, stored.location) // Otherwise the collector removes the label.
	return nil
}

// writeObject completes request with the description of content, and executes it.
func (g *gateway) writeObject(
	ctx context.Context,
	request *cellindexv1.PutObjectRequest,
	content io.Reader,
) (response *cellindexv1.PutObjectResponse, err error) {
	err = g.storeContent(ctx, request.Bucket, request.Key, content, func(stored blob, owner label) (err error) {
		request.Account, request.BucketId, request.CommitDeadline = owner.Account, owner.BucketID, owner.CommitDeadline
		request.Location, request.Size, request.Etag = []byte(stored.location), stored.size, stored.etag
		response, err = g.index.PutObject(ctx, request)
		return err
	})
	return response, err
}

func (g *gateway) PutObject(ctx context.Context, input s3response.PutObjectInput) (s3response.PutObjectOutput, error) {
	if err := checkFormFields(ctx); err != nil {
		return s3response.PutObjectOutput{}, err
	}
	content, err := newUploadReader(ctx, input.Body)
	if err != nil {
		return s3response.PutObjectOutput{}, err
	}
	tags, err := parseTaggingHeader(input.Tagging)
	if err != nil {
		return s3response.PutObjectOutput{}, err
	}
	headers := contentHeaders{
		input.CacheControl,
		input.ContentDisposition,
		input.ContentEncoding,
		input.ContentLanguage,
		input.Expires,
		input.StorageClass,
	}
	request := &cellindexv1.PutObjectRequest{
		Bucket:         *input.Bucket,
		Key:            *input.Key,
		IfMatch:        getConditions(ctx).ifMatch,
		IfNoneMatch:    getConditions(ctx).ifNoneMatch,
		ContentType:    aws.ToString(input.ContentType),
		SystemMetadata: headers.convert(),
		UserMetadata:   addQueryMetadata(ctx, input.Metadata),
		Tags:           tags,
	}
	response, err := g.writeObject(ctx, request, content)
	return s3response.PutObjectOutput{
		ETag: *quoteETag(request.Etag), VersionID: omitNullVersion(response.GetVersionId()), Size: &request.Size,
	}, err
}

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
	response, err := g.index.GetObject(ctx, &cellindexv1.GetObjectRequest{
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
	content, err := g.openContent(ctx, source, 0, source.Size)
	if err != nil {
		return output, err
	}
	defer content.Close()
	response, err := g.writeObject(ctx, request, content)
	return s3response.CopyObjectOutput{
		CopyObjectResult: &s3response.CopyObjectResult{
			ETag:         quoteETag(request.Etag),
			LastModified: convertTime(response.GetLastModifiedMs()),
		},
		CopySourceVersionId: omitZero(omitNullVersion(source.VersionId)),
		VersionId:           omitZero(omitNullVersion(response.GetVersionId())),
	}, err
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
