package main

import (
	"context"
	"io"

	"github.com/aws/aws-sdk-go-v2/aws"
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
) (configurationRevision uint64, _ error) {
	stored, err := g.blobs.receiveBlob(content)
	if err != nil {
		return 0, err
	}
	defer g.blobs.discardIncoming(stored.location)
	writer := owner{g.getAccount(ctx), bucket, key}
	target, err := callIndex(ctx, g.index.GetBucket,
		&cellindexv1.GetBucketRequest{Account: writer.Account, Bucket: bucket, Key: key})
	if err != nil {
		return 0, convertError(err)
	}
	offered := newLabel(writer, target)
	if err := g.blobs.publishBlob(stored.location, offered); err != nil {
		return 0, err
	}
	if err := offer(stored, offered); err != nil {
		return 0, convertError(err)
	}
	_ = g.blobs.removeFile(unresolvedDirectory, stored.location) // Otherwise the collector removes the link.
	return target.ConfigurationRevision, nil
}

// writeObject completes request with the description of content, and executes it.
func (g *gateway) writeObject(
	ctx context.Context,
	request *cellindexv1.PutObjectRequest,
	content io.Reader,
) (response *cellindexv1.PutObjectResponse, err error) {
	offer := func(stored blob, offered label) (err error) {
		request.Account, request.BucketId = offered.Account, offered.BucketID
		request.CommitDeadline, request.HistoryId = offered.CommitDeadline, offered.HistoryID
		request.Location, request.Size, request.Etag = []byte(stored.location), stored.size, stored.etag
		response, err = callIndex(ctx, g.index.PutObject, request)
		return err
	}
	revision, err := g.storeContent(ctx, request.Bucket, request.Key, content, offer)
	if err == nil {
		written := ruleSubject{request.Key, request.Size, request.Tags}
		g.setExpirationHeader(ctx, request.Bucket, revision, written, response.LastModifiedMs)
	}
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
	request.Retention, request.LegalHold = convertLock(
		input.ObjectLockMode, input.ObjectLockRetainUntilDate, input.ObjectLockLegalHoldStatus)
	response, err := g.writeObject(ctx, request, content)
	return s3response.PutObjectOutput{
		ETag: *quoteETag(request.Etag), VersionID: omitNullVersion(response.GetVersionId()), Size: &request.Size,
	}, err
}
