package client

import (
	"context"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// GetObject returns the metadata of one version. It serves S3's GET and HEAD.
func (c *Client) GetObject(
	ctx context.Context,
	request *cellindexv1.GetObjectRequest,
) (*cellindexv1.GetObjectResponse, error) {
	response, err := c.Do(ctx, request.Envelope())
	return response.GetGetObject(), err
}

// PutObject writes a version. A copy is a GetObject and a PutObject with a new location.
func (c *Client) PutObject(
	ctx context.Context,
	request *cellindexv1.PutObjectRequest,
) (*cellindexv1.PutObjectResponse, error) {
	response, err := c.Do(ctx, request.Envelope())
	return response.GetPutObject(), err
}

// DeleteObject removes a version or adds a delete marker. A missing key is not an error.
func (c *Client) DeleteObject(
	ctx context.Context,
	request *cellindexv1.DeleteObjectRequest,
) (*cellindexv1.DeleteObjectResponse, error) {
	response, err := c.Do(ctx, request.Envelope())
	return response.GetDeleteObject(), err
}

// ListObjects returns a page of current versions and common prefixes in byte order.
func (c *Client) ListObjects(
	ctx context.Context,
	request *cellindexv1.ListObjectsRequest,
) (*cellindexv1.ListObjectsResponse, error) {
	response, err := c.Do(ctx, request.Envelope())
	return response.GetListObjects(), err
}

// DeleteObjects applies up to 1,000 deletions to one bucket.
func (c *Client) DeleteObjects(
	ctx context.Context,
	request *cellindexv1.DeleteObjectsRequest,
) (*cellindexv1.DeleteObjectsResponse, error) {
	response, err := c.Do(ctx, request.Envelope())
	return response.GetDeleteObjects(), err
}

// ListObjectVersions returns a page of versions, delete markers and common prefixes.
func (c *Client) ListObjectVersions(
	ctx context.Context,
	request *cellindexv1.ListObjectVersionsRequest,
) (*cellindexv1.ListObjectVersionsResponse, error) {
	response, err := c.Do(ctx, request.Envelope())
	return response.GetListObjectVersions(), err
}

// PutObjectTagging replaces or removes the tags of one version.
func (c *Client) PutObjectTagging(
	ctx context.Context,
	request *cellindexv1.PutObjectTaggingRequest,
) (*cellindexv1.PutObjectTaggingResponse, error) {
	response, err := c.Do(ctx, request.Envelope())
	return response.GetPutObjectTagging(), err
}

// GetObjectTagging returns the tags of one version.
func (c *Client) GetObjectTagging(
	ctx context.Context,
	request *cellindexv1.GetObjectTaggingRequest,
) (*cellindexv1.GetObjectTaggingResponse, error) {
	response, err := c.Do(ctx, request.Envelope())
	return response.GetGetObjectTagging(), err
}

// UpdateObjectLocation replaces the location of a version or part, if it is the expected one.
func (c *Client) UpdateObjectLocation(
	ctx context.Context, request *cellindexv1.UpdateObjectLocationRequest,
) (*cellindexv1.UpdateObjectLocationResponse, error) {
	response, err := c.Do(ctx, request.Envelope())
	return response.GetUpdateObjectLocation(), err
}

// CreateBucket creates an empty, unversioned bucket.
func (c *Client) CreateBucket(
	ctx context.Context,
	request *cellindexv1.CreateBucketRequest,
) (*cellindexv1.CreateBucketResponse, error) {
	response, err := c.Do(ctx, request.Envelope())
	return response.GetCreateBucket(), err
}

// DeleteBucket deletes a bucket that has no version or delete marker, and aborts its uploads.
func (c *Client) DeleteBucket(
	ctx context.Context,
	request *cellindexv1.DeleteBucketRequest,
) (*cellindexv1.DeleteBucketResponse, error) {
	response, err := c.Do(ctx, request.Envelope())
	return response.GetDeleteBucket(), err
}

// GetBucket returns a bucket's ID and versioning state.
func (c *Client) GetBucket(
	ctx context.Context,
	request *cellindexv1.GetBucketRequest,
) (*cellindexv1.GetBucketResponse, error) {
	response, err := c.Do(ctx, request.Envelope())
	return response.GetGetBucket(), err
}

// PutBucketVersioning enables or suspends versioning.
func (c *Client) PutBucketVersioning(
	ctx context.Context,
	request *cellindexv1.PutBucketVersioningRequest,
) (*cellindexv1.PutBucketVersioningResponse, error) {
	response, err := c.Do(ctx, request.Envelope())
	return response.GetPutBucketVersioning(), err
}

// GetBucketUsage returns exact counts without a scan.
func (c *Client) GetBucketUsage(
	ctx context.Context,
	request *cellindexv1.GetBucketUsageRequest,
) (*cellindexv1.GetBucketUsageResponse, error) {
	response, err := c.Do(ctx, request.Envelope())
	return response.GetGetBucketUsage(), err
}

// ListBuckets returns a page of one account's buckets.
func (c *Client) ListBuckets(
	ctx context.Context,
	request *cellindexv1.ListBucketsRequest,
) (*cellindexv1.ListBucketsResponse, error) {
	response, err := c.Do(ctx, request.Envelope())
	return response.GetListBuckets(), err
}

// CreateMultipartUpload opens an upload, which GetObject and the object listings do not see.
func (c *Client) CreateMultipartUpload(
	ctx context.Context,
	request *cellindexv1.CreateMultipartUploadRequest,
) (*cellindexv1.CreateMultipartUploadResponse, error) {
	response, err := c.Do(ctx, request.Envelope())
	return response.GetCreateMultipartUpload(), err
}

// UploadPart adds or replaces one part of an open upload.
func (c *Client) UploadPart(
	ctx context.Context,
	request *cellindexv1.UploadPartRequest,
) (*cellindexv1.UploadPartResponse, error) {
	response, err := c.Do(ctx, request.Envelope())
	return response.GetUploadPart(), err
}

// CompleteMultipartUpload writes the object and closes the upload. Repeating the call within 24 hours
// returns the original result.
func (c *Client) CompleteMultipartUpload(
	ctx context.Context,
	request *cellindexv1.CompleteMultipartUploadRequest,
) (*cellindexv1.CompleteMultipartUploadResponse, error) {
	response, err := c.Do(ctx, request.Envelope())
	return response.GetCompleteMultipartUpload(), err
}

// AbortMultipartUpload closes an upload and records its parts as garbage.
func (c *Client) AbortMultipartUpload(
	ctx context.Context,
	request *cellindexv1.AbortMultipartUploadRequest,
) (*cellindexv1.AbortMultipartUploadResponse, error) {
	response, err := c.Do(ctx, request.Envelope())
	return response.GetAbortMultipartUpload(), err
}

// ListParts returns a page of an open upload's parts.
func (c *Client) ListParts(
	ctx context.Context,
	request *cellindexv1.ListPartsRequest,
) (*cellindexv1.ListPartsResponse, error) {
	response, err := c.Do(ctx, request.Envelope())
	return response.GetListParts(), err
}

// ListMultipartUploads returns a page of open uploads and common prefixes.
func (c *Client) ListMultipartUploads(
	ctx context.Context,
	request *cellindexv1.ListMultipartUploadsRequest,
) (*cellindexv1.ListMultipartUploadsResponse, error) {
	response, err := c.Do(ctx, request.Envelope())
	return response.GetListMultipartUploads(), err
}

// FetchGarbage returns locations that the data plane may free. Delivery is at least once.
func (c *Client) FetchGarbage(
	ctx context.Context,
	request *cellindexv1.FetchGarbageRequest,
) (*cellindexv1.FetchGarbageResponse, error) {
	response, err := c.Do(ctx, request.Envelope())
	return response.GetFetchGarbage(), err
}

// AcknowledgeGarbage removes the records of freed locations.
func (c *Client) AcknowledgeGarbage(
	ctx context.Context,
	request *cellindexv1.AcknowledgeGarbageRequest,
) (*cellindexv1.AcknowledgeGarbageResponse, error) {
	response, err := c.Do(ctx, request.Envelope())
	return response.GetAcknowledgeGarbage(), err
}

// ResolveLocation reports what became of a location whose write has no known outcome.
func (c *Client) ResolveLocation(
	ctx context.Context,
	request *cellindexv1.ResolveLocationRequest,
) (*cellindexv1.ResolveLocationResponse, error) {
	response, err := c.Do(ctx, request.Envelope())
	return response.GetResolveLocation(), err
}
