// Package indexservice implements the unary IndexService on top of one function
// that executes request envelopes. Nodes and routers both serve it.
package indexservice

import (
	"context"
	"errors"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/security"
)

// ExecuteFunc executes one request. It must be safe for concurrent use.
type ExecuteFunc func(context.Context, *cellindexv1.Request) (*cellindexv1.Response, error)

type server struct {
	cellindexv1.UnsafeIndexServiceServer
	execute ExecuteFunc
}

// New returns a server that checks the caller's role and accounts and then
// calls execute. Every error that it returns is a *cellindexv1.Error.
func New(execute ExecuteFunc) cellindexv1.IndexServiceServer { return &server{execute: execute} }

func (s *server) serveRequest(ctx context.Context, request *cellindexv1.Request) (*cellindexv1.Response, error) {
	caller := security.IdentifyCaller(ctx)
	err := errors.Join(caller.Authorize(security.AccessData), caller.AuthorizeAccount(request.Account()))
	if err != nil {
		return nil, cellindexv1.NewError(cellindexv1.Error_PERMISSION_DENIED, err.Error())
	}
	response, err := s.execute(ctx, request)
	if err != nil {
		return nil, cellindexv1.AsError(err)
	}
	return response, nil
}

func (s *server) GetObject(
	ctx context.Context,
	request *cellindexv1.GetObjectRequest,
) (*cellindexv1.GetObjectResponse, error) {
	response, err := s.serveRequest(ctx, request.Envelope())
	return response.GetGetObject(), err
}

func (s *server) PutObject(
	ctx context.Context,
	request *cellindexv1.PutObjectRequest,
) (*cellindexv1.PutObjectResponse, error) {
	response, err := s.serveRequest(ctx, request.Envelope())
	return response.GetPutObject(), err
}

func (s *server) DeleteObject(
	ctx context.Context,
	request *cellindexv1.DeleteObjectRequest,
) (*cellindexv1.DeleteObjectResponse, error) {
	response, err := s.serveRequest(ctx, request.Envelope())
	return response.GetDeleteObject(), err
}

func (s *server) ListObjects(
	ctx context.Context,
	request *cellindexv1.ListObjectsRequest,
) (*cellindexv1.ListObjectsResponse, error) {
	response, err := s.serveRequest(ctx, request.Envelope())
	return response.GetListObjects(), err
}

func (s *server) DeleteObjects(
	ctx context.Context,
	request *cellindexv1.DeleteObjectsRequest,
) (*cellindexv1.DeleteObjectsResponse, error) {
	response, err := s.serveRequest(ctx, request.Envelope())
	return response.GetDeleteObjects(), err
}

func (s *server) ListObjectVersions(
	ctx context.Context,
	request *cellindexv1.ListObjectVersionsRequest,
) (*cellindexv1.ListObjectVersionsResponse, error) {
	response, err := s.serveRequest(ctx, request.Envelope())
	return response.GetListObjectVersions(), err
}

func (s *server) PutObjectTagging(
	ctx context.Context,
	request *cellindexv1.PutObjectTaggingRequest,
) (*cellindexv1.PutObjectTaggingResponse, error) {
	response, err := s.serveRequest(ctx, request.Envelope())
	return response.GetPutObjectTagging(), err
}

func (s *server) GetObjectTagging(
	ctx context.Context,
	request *cellindexv1.GetObjectTaggingRequest,
) (*cellindexv1.GetObjectTaggingResponse, error) {
	response, err := s.serveRequest(ctx, request.Envelope())
	return response.GetGetObjectTagging(), err
}

func (s *server) UpdateObjectLocation(
	ctx context.Context, request *cellindexv1.UpdateObjectLocationRequest,
) (*cellindexv1.UpdateObjectLocationResponse, error) {
	response, err := s.serveRequest(ctx, request.Envelope())
	return response.GetUpdateObjectLocation(), err
}

func (s *server) CreateBucket(
	ctx context.Context,
	request *cellindexv1.CreateBucketRequest,
) (*cellindexv1.CreateBucketResponse, error) {
	response, err := s.serveRequest(ctx, request.Envelope())
	return response.GetCreateBucket(), err
}

func (s *server) DeleteBucket(
	ctx context.Context,
	request *cellindexv1.DeleteBucketRequest,
) (*cellindexv1.DeleteBucketResponse, error) {
	response, err := s.serveRequest(ctx, request.Envelope())
	return response.GetDeleteBucket(), err
}

func (s *server) GetBucket(
	ctx context.Context,
	request *cellindexv1.GetBucketRequest,
) (*cellindexv1.GetBucketResponse, error) {
	response, err := s.serveRequest(ctx, request.Envelope())
	return response.GetGetBucket(), err
}

func (s *server) PutBucketVersioning(
	ctx context.Context,
	request *cellindexv1.PutBucketVersioningRequest,
) (*cellindexv1.PutBucketVersioningResponse, error) {
	response, err := s.serveRequest(ctx, request.Envelope())
	return response.GetPutBucketVersioning(), err
}

func (s *server) GetBucketUsage(
	ctx context.Context,
	request *cellindexv1.GetBucketUsageRequest,
) (*cellindexv1.GetBucketUsageResponse, error) {
	response, err := s.serveRequest(ctx, request.Envelope())
	return response.GetGetBucketUsage(), err
}

func (s *server) ListBuckets(
	ctx context.Context,
	request *cellindexv1.ListBucketsRequest,
) (*cellindexv1.ListBucketsResponse, error) {
	response, err := s.serveRequest(ctx, request.Envelope())
	return response.GetListBuckets(), err
}

func (s *server) CreateMultipartUpload(
	ctx context.Context,
	request *cellindexv1.CreateMultipartUploadRequest,
) (*cellindexv1.CreateMultipartUploadResponse, error) {
	response, err := s.serveRequest(ctx, request.Envelope())
	return response.GetCreateMultipartUpload(), err
}

func (s *server) UploadPart(
	ctx context.Context,
	request *cellindexv1.UploadPartRequest,
) (*cellindexv1.UploadPartResponse, error) {
	response, err := s.serveRequest(ctx, request.Envelope())
	return response.GetUploadPart(), err
}

func (s *server) CompleteMultipartUpload(
	ctx context.Context,
	request *cellindexv1.CompleteMultipartUploadRequest,
) (*cellindexv1.CompleteMultipartUploadResponse, error) {
	response, err := s.serveRequest(ctx, request.Envelope())
	return response.GetCompleteMultipartUpload(), err
}

func (s *server) AbortMultipartUpload(
	ctx context.Context,
	request *cellindexv1.AbortMultipartUploadRequest,
) (*cellindexv1.AbortMultipartUploadResponse, error) {
	response, err := s.serveRequest(ctx, request.Envelope())
	return response.GetAbortMultipartUpload(), err
}

func (s *server) ListParts(
	ctx context.Context,
	request *cellindexv1.ListPartsRequest,
) (*cellindexv1.ListPartsResponse, error) {
	response, err := s.serveRequest(ctx, request.Envelope())
	return response.GetListParts(), err
}

func (s *server) ListMultipartUploads(
	ctx context.Context,
	request *cellindexv1.ListMultipartUploadsRequest,
) (*cellindexv1.ListMultipartUploadsResponse, error) {
	response, err := s.serveRequest(ctx, request.Envelope())
	return response.GetListMultipartUploads(), err
}

func (s *server) FetchGarbage(
	ctx context.Context,
	request *cellindexv1.FetchGarbageRequest,
) (*cellindexv1.FetchGarbageResponse, error) {
	response, err := s.serveRequest(ctx, request.Envelope())
	return response.GetFetchGarbage(), err
}

func (s *server) AcknowledgeGarbage(
	ctx context.Context,
	request *cellindexv1.AcknowledgeGarbageRequest,
) (*cellindexv1.AcknowledgeGarbageResponse, error) {
	response, err := s.serveRequest(ctx, request.Envelope())
	return response.GetAcknowledgeGarbage(), err
}

func (s *server) ResolveLocation(
	ctx context.Context,
	request *cellindexv1.ResolveLocationRequest,
) (*cellindexv1.ResolveLocationResponse, error) {
	response, err := s.serveRequest(ctx, request.Envelope())
	return response.GetResolveLocation(), err
}
