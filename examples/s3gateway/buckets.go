package main

import (
	"context"
	"encoding/xml"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func (g *gateway) CreateBucket(ctx context.Context, input *s3.CreateBucketInput, _ []byte) error {
	normalizeRequest(ctx) // versitygw reads no ACL before this operation.
	if err := checkElements(getExchange(ctx).Request.Body(), "LocationConstraint"); err != nil {
		return err
	}
	_, err := callIndex(ctx, g.index.CreateBucket, &cellindexv1.CreateBucketRequest{
		Account:           g.getAccount(ctx),
		Bucket:            *input.Bucket,
		ObjectLockEnabled: strings.EqualFold(getHeader(ctx, lockEnabledHeader), "true"),
	})
	return convertError(err)
}

func (g *gateway) DeleteBucket(ctx context.Context, bucket string) error {
	_, err := callIndex(ctx, g.index.DeleteBucket, &cellindexv1.DeleteBucketRequest{
		Account: g.getAccount(ctx), Bucket: bucket,
	})
	return convertError(err)
}

// getBucket needs only the partition of key, unless that is empty.
func (g *gateway) getBucket(ctx context.Context, bucket, key string) (*cellindexv1.Bucket, error) {
	response, err := callIndex(ctx, g.index.GetBucket, &cellindexv1.GetBucketRequest{
		Account: g.getAccount(ctx), Bucket: bucket, Key: key, OmitSpanTime: true,
	})
	return response.GetBucket(), convertError(err)
}

func (g *gateway) HeadBucket(ctx context.Context, input *s3.HeadBucketInput) (*s3.HeadBucketOutput, error) {
	_, err := g.getBucket(ctx, *input.Bucket, "")
	return &s3.HeadBucketOutput{}, err
}

func (g *gateway) PutBucketVersioning(ctx context.Context, bucket string, status types.BucketVersioningStatus) error {
	if err := checkVersioningDocument(getExchange(ctx).Request.Body()); err != nil {
		return err
	}
	_, err := callIndex(ctx, g.index.PutBucketVersioning, &cellindexv1.PutBucketVersioningRequest{
		Account: g.getAccount(ctx), Bucket: bucket, Enabled: status == types.BucketVersioningStatusEnabled,
	})
	return convertError(err)
}

func checkVersioningDocument(document []byte) error {
	var configuration struct{ MfaDelete types.MFADelete }
	if err := xml.Unmarshal(document, &configuration); err != nil {
		return s3err.GetAPIError(s3err.ErrMalformedXML)
	}
	if configuration.MfaDelete != "" && configuration.MfaDelete != types.MFADeleteDisabled {
		return newNotImplemented("MfaDelete is %q, but only Disabled is supported", configuration.MfaDelete)
	}
	return checkElements(document, "Status", "MfaDelete")
}

func (g *gateway) GetBucketVersioning(
	ctx context.Context,
	name string,
) (output s3response.GetBucketVersioningOutput, err error) {
	// The server also asks before each write, for a check of locks that the index performs itself.
	if getOperationName(ctx) != "GetBucketVersioning" && !hasLockParameters(ctx) {
		return output, nil
	}
	bucket, err := g.getBucket(ctx, name, "")
	switch bucket.GetVersioning() {
	case cellindexv1.Bucket_ENABLED:
		output.Status = new(types.BucketVersioningStatusEnabled)
	case cellindexv1.Bucket_SUSPENDED:
		output.Status = new(types.BucketVersioningStatusSuspended)
	}
	return output, err
}

func (g *gateway) ListBuckets(
	ctx context.Context,
	input s3response.ListBucketsInput,
) (s3response.ListAllMyBucketsResult, error) {
	account := g.getAccount(ctx)
	page, err := g.index.ListBuckets(ctx, &cellindexv1.ListBucketsRequest{
		Account:           account,
		Prefix:            input.Prefix,
		ContinuationToken: input.ContinuationToken,
		MaxBuckets:        input.MaxBuckets,
	})
	result := s3response.ListAllMyBucketsResult{
		Owner:             s3response.CanonicalUser{ID: account},
		Prefix:            input.Prefix,
		ContinuationToken: page.GetNextContinuationToken(),
	}
	for _, bucket := range page.GetBuckets() {
		result.Buckets.Bucket = append(result.Buckets.Bucket,
			s3response.ListAllMyBucketsEntry{Name: bucket.Name, CreationDate: *convertTime(bucket.CreationTimeMs)})
	}
	return result, convertError(err)
}
