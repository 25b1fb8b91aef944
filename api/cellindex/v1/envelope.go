package cellindexv1

import "google.golang.org/protobuf/proto"

// RequestBody is the request message of any IndexService method.
type RequestBody interface {
	proto.Message
	// Envelope returns a Request that refers to the message without copying it.
	Envelope() *Request
}

// Envelope implements RequestBody.
func (m *GetObjectRequest) Envelope() *Request {
	return &Request{Body: &Request_GetObject{m}}
}

// Envelope implements RequestBody.
func (m *PutObjectRequest) Envelope() *Request {
	return &Request{Body: &Request_PutObject{m}}
}

// Envelope implements RequestBody.
func (m *DeleteObjectRequest) Envelope() *Request {
	return &Request{Body: &Request_DeleteObject{m}}
}

// Envelope implements RequestBody.
func (m *ListObjectsRequest) Envelope() *Request {
	return &Request{Body: &Request_ListObjects{m}}
}

// Envelope implements RequestBody.
func (m *DeleteObjectsRequest) Envelope() *Request {
	return &Request{Body: &Request_DeleteObjects{m}}
}

// Envelope implements RequestBody.
func (m *ListObjectVersionsRequest) Envelope() *Request {
	return &Request{Body: &Request_ListObjectVersions{m}}
}

// Envelope implements RequestBody.
func (m *PutObjectTaggingRequest) Envelope() *Request {
	return &Request{Body: &Request_PutObjectTagging{m}}
}

// Envelope implements RequestBody.
func (m *GetObjectTaggingRequest) Envelope() *Request {
	return &Request{Body: &Request_GetObjectTagging{m}}
}

// Envelope implements RequestBody.
func (m *UpdateObjectLocationRequest) Envelope() *Request {
	return &Request{Body: &Request_UpdateObjectLocation{m}}
}

// Envelope implements RequestBody.
func (m *CreateBucketRequest) Envelope() *Request {
	return &Request{Body: &Request_CreateBucket{m}}
}

// Envelope implements RequestBody.
func (m *DeleteBucketRequest) Envelope() *Request {
	return &Request{Body: &Request_DeleteBucket{m}}
}

// Envelope implements RequestBody.
func (m *GetBucketRequest) Envelope() *Request {
	return &Request{Body: &Request_GetBucket{m}}
}

// Envelope implements RequestBody.
func (m *PutBucketVersioningRequest) Envelope() *Request {
	return &Request{Body: &Request_PutBucketVersioning{m}}
}

// Envelope implements RequestBody.
func (m *GetBucketUsageRequest) Envelope() *Request {
	return &Request{Body: &Request_GetBucketUsage{m}}
}

// Envelope implements RequestBody.
func (m *ListBucketsRequest) Envelope() *Request {
	return &Request{Body: &Request_ListBuckets{m}}
}

// Envelope implements RequestBody.
func (m *CreateMultipartUploadRequest) Envelope() *Request {
	return &Request{Body: &Request_CreateMultipartUpload{m}}
}

// Envelope implements RequestBody.
func (m *UploadPartRequest) Envelope() *Request {
	return &Request{Body: &Request_UploadPart{m}}
}

// Envelope implements RequestBody.
func (m *CompleteMultipartUploadRequest) Envelope() *Request {
	return &Request{Body: &Request_CompleteMultipartUpload{m}}
}

// Envelope implements RequestBody.
func (m *AbortMultipartUploadRequest) Envelope() *Request {
	return &Request{Body: &Request_AbortMultipartUpload{m}}
}

// Envelope implements RequestBody.
func (m *ListPartsRequest) Envelope() *Request {
	return &Request{Body: &Request_ListParts{m}}
}

// Envelope implements RequestBody.
func (m *ListMultipartUploadsRequest) Envelope() *Request {
	return &Request{Body: &Request_ListMultipartUploads{m}}
}

// Envelope implements RequestBody.
func (m *FetchGarbageRequest) Envelope() *Request {
	return &Request{Body: &Request_FetchGarbage{m}}
}

// Envelope implements RequestBody.
func (m *AcknowledgeGarbageRequest) Envelope() *Request {
	return &Request{Body: &Request_AcknowledgeGarbage{m}}
}

// Envelope implements RequestBody.
func (m *ResolveLocationRequest) Envelope() *Request {
	return &Request{Body: &Request_ResolveLocation{m}}
}

// Envelope returns a Response that refers to m.
func (m *GetObjectResponse) Envelope() *Response {
	return &Response{Body: &Response_GetObject{m}}
}

// Envelope returns a Response that refers to m.
func (m *PutObjectResponse) Envelope() *Response {
	return &Response{Body: &Response_PutObject{m}}
}

// Envelope returns a Response that refers to m.
func (m *DeleteObjectResponse) Envelope() *Response {
	return &Response{Body: &Response_DeleteObject{m}}
}

// Envelope returns a Response that refers to m.
func (m *ListObjectsResponse) Envelope() *Response {
	return &Response{Body: &Response_ListObjects{m}}
}

// Envelope returns a Response that refers to m.
func (m *DeleteObjectsResponse) Envelope() *Response {
	return &Response{Body: &Response_DeleteObjects{m}}
}

// Envelope returns a Response that refers to m.
func (m *ListObjectVersionsResponse) Envelope() *Response {
	return &Response{Body: &Response_ListObjectVersions{m}}
}

// Envelope returns a Response that refers to m.
func (m *PutObjectTaggingResponse) Envelope() *Response {
	return &Response{Body: &Response_PutObjectTagging{m}}
}

// Envelope returns a Response that refers to m.
func (m *GetObjectTaggingResponse) Envelope() *Response {
	return &Response{Body: &Response_GetObjectTagging{m}}
}

// Envelope returns a Response that refers to m.
func (m *UpdateObjectLocationResponse) Envelope() *Response {
	return &Response{Body: &Response_UpdateObjectLocation{m}}
}

// Envelope returns a Response that refers to m.
func (m *CreateBucketResponse) Envelope() *Response {
	return &Response{Body: &Response_CreateBucket{m}}
}

// Envelope returns a Response that refers to m.
func (m *DeleteBucketResponse) Envelope() *Response {
	return &Response{Body: &Response_DeleteBucket{m}}
}

// Envelope returns a Response that refers to m.
func (m *GetBucketResponse) Envelope() *Response {
	return &Response{Body: &Response_GetBucket{m}}
}

// Envelope returns a Response that refers to m.
func (m *PutBucketVersioningResponse) Envelope() *Response {
	return &Response{Body: &Response_PutBucketVersioning{m}}
}

// Envelope returns a Response that refers to m.
func (m *GetBucketUsageResponse) Envelope() *Response {
	return &Response{Body: &Response_GetBucketUsage{m}}
}

// Envelope returns a Response that refers to m.
func (m *ListBucketsResponse) Envelope() *Response {
	return &Response{Body: &Response_ListBuckets{m}}
}

// Envelope returns a Response that refers to m.
func (m *CreateMultipartUploadResponse) Envelope() *Response {
	return &Response{Body: &Response_CreateMultipartUpload{m}}
}

// Envelope returns a Response that refers to m.
func (m *UploadPartResponse) Envelope() *Response {
	return &Response{Body: &Response_UploadPart{m}}
}

// Envelope returns a Response that refers to m.
func (m *CompleteMultipartUploadResponse) Envelope() *Response {
	return &Response{Body: &Response_CompleteMultipartUpload{m}}
}

// Envelope returns a Response that refers to m.
func (m *AbortMultipartUploadResponse) Envelope() *Response {
	return &Response{Body: &Response_AbortMultipartUpload{m}}
}

// Envelope returns a Response that refers to m.
func (m *ListPartsResponse) Envelope() *Response {
	return &Response{Body: &Response_ListParts{m}}
}

// Envelope returns a Response that refers to m.
func (m *ListMultipartUploadsResponse) Envelope() *Response {
	return &Response{Body: &Response_ListMultipartUploads{m}}
}

// Envelope returns a Response that refers to m.
func (m *FetchGarbageResponse) Envelope() *Response {
	return &Response{Body: &Response_FetchGarbage{m}}
}

// Envelope returns a Response that refers to m.
func (m *AcknowledgeGarbageResponse) Envelope() *Response {
	return &Response{Body: &Response_AcknowledgeGarbage{m}}
}

// Envelope returns a Response that refers to m.
func (m *ResolveLocationResponse) Envelope() *Response {
	return &Response{Body: &Response_ResolveLocation{m}}
}
