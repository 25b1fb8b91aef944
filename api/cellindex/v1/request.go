package cellindexv1

import "google.golang.org/protobuf/proto"

// routingKeySize is the length of the routing key at the start of a garbage
// cursor or record ID.
const routingKeySize = 16

// RequestBody is the request message of any IndexService method.
type RequestBody interface {
	proto.Message
	// Envelope returns a Request that refers to the message without copying it.
	Envelope() *Request
}

// mutationFields refers to the fields that all mutations have. It is zero for a read.
type mutationFields struct {
	requestID      *string
	commitDeadline *int64
	historyID      *uint64
	unknownFields  *[]byte
}

func getValueOrZero[T any](field *T) (value T) {
	if field != nil {
		return *field
	}
	return value
}

// Method returns the name of the IndexService method, or "" if r has no body.
func (r *Request) Method() string {
	if index := r.MethodIndex(); index >= 0 {
		return IndexService_ServiceDesc.Methods[index].MethodName
	}
	return ""
}

// RequestID returns the request ID of a mutation, or "" if there is none.
func (r *Request) RequestID() string { return getValueOrZero(r.getMutationFields().requestID) }

// CommitDeadline returns the commit deadline of a mutation in nanoseconds of
// span time, or 0 if there is none.
func (r *Request) CommitDeadline() int64 { return getValueOrZero(r.getMutationFields().commitDeadline) }

// HistoryID returns the history to which the commit deadline of a mutation belongs, or 0 for a read.
func (r *Request) HistoryID() uint64 { return getValueOrZero(r.getMutationFields().historyID) }

// UnknownFields returns the encoded fields of a mutation that this version of
// the API does not define.
func (r *Request) UnknownFields() []byte { return getValueOrZero(r.getMutationFields().unknownFields) }

// SetRequestID modifies the message inside r, which must be a mutation.
func (r *Request) SetRequestID(requestID string) { *r.getMutationFields().requestID = requestID }

// SetCommitDeadline modifies the message inside r, which must be a mutation.
func (r *Request) SetCommitDeadline(deadline int64) { *r.getMutationFields().commitDeadline = deadline }

// SetHistoryID modifies the message inside r, which must be a mutation.
func (r *Request) SetHistoryID(historyID uint64) { *r.getMutationFields().historyID = historyID }

// IsLongPoll reports whether the request may wait for a change, so that its duration does not measure its cell's load.
func (r *Request) IsLongPoll() bool { return r.GetReadChanges().GetWaitMs() > 0 }

// IsObjectRead reports whether the request gets or lists objects. The answer to such a request
// does not depend on span time, so a follower can give it. The leader answers every other method.
func (r *Request) IsObjectRead() bool {
	return r.GetGetObject() != nil || r.GetListObjects() != nil || r.GetListObjectVersions() != nil
}

// Request.StartKey needs a getStartKey of each request without a bucket.

func (m *ListBucketsRequest) getStartKey() (key [routingKeySize]byte) {
	copy(key[:], m.GetSpan().GetFirst())
	return key
}

func (m *FetchGarbageRequest) getStartKey() (key [routingKeySize]byte) {
	copy(key[:], m.GetSpan().GetFirst())
	copy(key[:], m.GetCursor())
	return key
}

func (m *ScanBucketsRequest) getStartKey() (key [routingKeySize]byte) {
	copy(key[:], m.GetSpan().GetFirst())
	copy(key[:], m.GetCursor())
	return key
}

func (m *ReadChangesRequest) getStartKey() (key [routingKeySize]byte) {
	copy(key[:], m.GetSpan().GetFirst())
	return key
}

func (m *AcknowledgeGarbageRequest) getStartKey() (key [routingKeySize]byte) {
	if recordIDs := m.GetRecordIds(); len(recordIDs) > 0 {
		copy(key[:], recordIDs[0])
	}
	return key
}
