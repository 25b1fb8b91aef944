package cellindexv1

// routingKeySize is the length of the routing key at the start of a garbage
// cursor or record ID.
const routingKeySize = 16

// header holds the fields that the request messages have in common.
type header struct {
	method, account, bucket, bucketID string

	// These are nil for a read.
	requestID      *string
	commitDeadline *int64
	historyID      *uint64
	unknownFields  []byte
}

func (r *Request) header() header {
	switch body := r.GetBody().(type) {
	case *Request_GetObject:
		return header{method: "GetObject", account: body.GetObject.Account, bucket: body.GetObject.Bucket}
	case *Request_PutObject:
		m := body.PutObject
		return header{
			"PutObject", m.Account, m.Bucket, m.BucketId,
			&m.RequestId, &m.CommitDeadline, &m.HistoryId, m.unknownFields,
		}
	case *Request_DeleteObject:
		m := body.DeleteObject
		return header{
			"DeleteObject", m.Account, m.Bucket, m.BucketId,
			&m.RequestId, &m.CommitDeadline, &m.HistoryId, m.unknownFields,
		}
	case *Request_ListObjects:
		return header{method: "ListObjects", account: body.ListObjects.Account, bucket: body.ListObjects.Bucket}
	case *Request_DeleteObjects:
		m := body.DeleteObjects
		return header{
			"DeleteObjects", m.Account, m.Bucket, m.BucketId,
			&m.RequestId, &m.CommitDeadline, &m.HistoryId, m.unknownFields,
		}
	case *Request_ListObjectVersions:
		return header{
			method:  "ListObjectVersions",
			account: body.ListObjectVersions.Account,
			bucket:  body.ListObjectVersions.Bucket,
		}
	case *Request_PutObjectTagging:
		m := body.PutObjectTagging
		return header{
			"PutObjectTagging", m.Account, m.Bucket, m.BucketId,
			&m.RequestId, &m.CommitDeadline, &m.HistoryId, m.unknownFields,
		}
	case *Request_GetObjectTagging:
		return header{
			method: "GetObjectTagging", account: body.GetObjectTagging.Account, bucket: body.GetObjectTagging.Bucket,
		}
	case *Request_UpdateObjectLocation:
		m := body.UpdateObjectLocation
		return header{
			"UpdateObjectLocation", m.Account, m.Bucket, m.BucketId,
			&m.RequestId, &m.CommitDeadline, &m.HistoryId, m.unknownFields,
		}
	case *Request_CreateBucket:
		m := body.CreateBucket
		return header{
			"CreateBucket", m.Account, m.Bucket, m.BucketId,
			&m.RequestId, &m.CommitDeadline, &m.HistoryId, m.unknownFields,
		}
	case *Request_DeleteBucket:
		m := body.DeleteBucket
		return header{
			"DeleteBucket", m.Account, m.Bucket, m.BucketId,
			&m.RequestId, &m.CommitDeadline, &m.HistoryId, m.unknownFields,
		}
	case *Request_GetBucket:
		return header{method: "GetBucket", account: body.GetBucket.Account, bucket: body.GetBucket.Bucket}
	case *Request_PutBucketVersioning:
		m := body.PutBucketVersioning
		return header{
			"PutBucketVersioning", m.Account, m.Bucket, m.BucketId,
			&m.RequestId, &m.CommitDeadline, &m.HistoryId, m.unknownFields,
		}
	case *Request_GetBucketUsage:
		return header{
			method: "GetBucketUsage", account: body.GetBucketUsage.Account, bucket: body.GetBucketUsage.Bucket,
		}
	case *Request_ListBuckets:
		return header{method: "ListBuckets", account: body.ListBuckets.Account}
	case *Request_CreateMultipartUpload:
		m := body.CreateMultipartUpload
		return header{
			"CreateMultipartUpload", m.Account, m.Bucket, m.BucketId,
			&m.RequestId, &m.CommitDeadline, &m.HistoryId, m.unknownFields,
		}
	case *Request_UploadPart:
		m := body.UploadPart
		return header{
			"UploadPart", m.Account, m.Bucket, m.BucketId,
			&m.RequestId, &m.CommitDeadline, &m.HistoryId, m.unknownFields,
		}
	case *Request_CompleteMultipartUpload:
		m := body.CompleteMultipartUpload
		return header{
			"CompleteMultipartUpload",
			m.Account,
			m.Bucket,
			m.BucketId,
			&m.RequestId,
			&m.CommitDeadline,
			&m.HistoryId,
			m.unknownFields,
		}
	case *Request_AbortMultipartUpload:
		m := body.AbortMultipartUpload
		return header{
			"AbortMultipartUpload", m.Account, m.Bucket, m.BucketId,
			&m.RequestId, &m.CommitDeadline, &m.HistoryId, m.unknownFields,
		}
	case *Request_ListParts:
		return header{method: "ListParts", account: body.ListParts.Account, bucket: body.ListParts.Bucket}
	case *Request_ListMultipartUploads:
		return header{
			method:  "ListMultipartUploads",
			account: body.ListMultipartUploads.Account,
			bucket:  body.ListMultipartUploads.Bucket,
		}
	case *Request_FetchGarbage:
		return header{method: "FetchGarbage"}
	case *Request_AcknowledgeGarbage:
		m := body.AcknowledgeGarbage
		return header{
			method:         "AcknowledgeGarbage",
			requestID:      &m.RequestId,
			commitDeadline: &m.CommitDeadline,
			historyID:      &m.HistoryId,
			unknownFields:  m.unknownFields,
		}
	case *Request_ResolveLocation:
		return header{
			method: "ResolveLocation", account: body.ResolveLocation.Account, bucket: body.ResolveLocation.Bucket,
		}
	default:
		return header{}
	}
}

// Method returns the name of the IndexService method, or "" if r has no body.
func (r *Request) Method() string { return r.header().method }

// Account returns the account that r addresses. It is empty for FetchGarbage
// and AcknowledgeGarbage, which cover all accounts.
func (r *Request) Account() string { return r.header().account }

// Bucket returns the bucket that r addresses. It is empty if r is span-scoped.
func (r *Request) Bucket() string { return r.header().bucket }

// BucketID returns the bucket ID on which a mutation is conditional, or "".
func (r *Request) BucketID() string { return r.header().bucketID }

// IsMutation reports whether r is evaluated through the cell's log.
func (r *Request) IsMutation() bool { return r.header().requestID != nil }

// RequestID returns the request ID of a mutation, or "" if there is none.
func (r *Request) RequestID() string {
	if field := r.header().requestID; field != nil {
		return *field
	}
	return ""
}

// CommitDeadline returns the commit deadline of a mutation in nanoseconds of
// span time, or 0 if there is none.
func (r *Request) CommitDeadline() int64 {
	if field := r.header().commitDeadline; field != nil {
		return *field
	}
	return 0
}

// HistoryID returns the history to which the commit deadline of a mutation belongs, or 0 for a read.
func (r *Request) HistoryID() uint64 {
	if field := r.header().historyID; field != nil {
		return *field
	}
	return 0
}

// UnknownFields returns the encoded fields of a mutation that this version of
// the API does not define.
func (r *Request) UnknownFields() []byte { return r.header().unknownFields }

// SetRequestID modifies the message inside r, which must be a mutation.
func (r *Request) SetRequestID(requestID string) { *r.header().requestID = requestID }

// SetCommitDeadline modifies the message inside r, which must be a mutation.
func (r *Request) SetCommitDeadline(deadline int64) { *r.header().commitDeadline = deadline }

// SetHistoryID modifies the message inside r, which must be a mutation.
func (r *Request) SetHistoryID(historyID uint64) { *r.header().historyID = historyID }

// StartKey reports whether r is span-scoped and, if so, returns the routing key
// by which it is routed. Any other request is routed by Account and Bucket.
func (r *Request) StartKey() (key [routingKeySize]byte, spanScoped bool) {
	switch body := r.GetBody().(type) {
	case *Request_ListBuckets:
		copy(key[:], body.ListBuckets.GetSpan().GetFirst())
	case *Request_FetchGarbage:
		copy(key[:], body.FetchGarbage.GetSpan().GetFirst())
		copy(key[:], body.FetchGarbage.GetCursor())
	case *Request_AcknowledgeGarbage:
		if recordIDs := body.AcknowledgeGarbage.GetRecordIds(); len(recordIDs) > 0 {
			copy(key[:], recordIDs[0])
		}
	default:
		return key, false
	}
	return key, true
}

// IsObjectRead reports whether the request gets or lists objects. The answer to
// such a request does not depend on span time, so a follower can give it.
func (r *Request) IsObjectRead() bool {
	return r.GetGetObject() != nil || r.GetListObjects() != nil || r.GetListObjectVersions() != nil
}
