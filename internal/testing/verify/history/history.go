// Package history defines what a verification run records: every call that its clients made, and the
// final content of its buckets. Package load writes a History and package check validates it, so a
// check can be repeated offline.
package history

import (
	"crypto/md5"
	"encoding/hex"
	"time"
)

// History is the record of one run. Its times count from the run's start on one monotonic clock.
type History struct {
	Seed uint64 `json:"seed"`
	// StartTime relates the run's times to those of Outages.
	StartTime time.Time `json:"start_time"`
	Outages   []Outage  `json:"outages,omitempty"`
	Buckets   []Bucket  `json:"buckets"`
	// Calls are stored one per line after the other fields.
	Calls []Call `json:"-"`
}

// Method is the kind of a Call.
type Method string

// The methods whose results are checked.
const (
	Get        Method = "GetObject"
	List       Method = "ListObjects"
	Put        Method = "PutObject"
	Delete     Method = "DeleteObject"
	UploadPart Method = "UploadPart"
	Complete   Method = "CompleteMultipartUpload"
)

// WritesKey reports whether a call of m can change the current version of its key.
func (m Method) WritesKey() bool { return m == Put || m == Delete || m == Complete }

// Outcome is what the client learned about a Call.
type Outcome string

// The outcomes. The last three are those of cellindexv1.Error.
const (
	Succeeded  Outcome = "SUCCEEDED"
	Rejected   Outcome = "REJECTED"
	NotApplied Outcome = "NOT_APPLIED"
	Unknown    Outcome = "UNKNOWN"
)

// IsAnswer reports whether the cell evaluated the call and the client received the result.
func (o Outcome) IsAnswer() bool { return o == Succeeded || o == Rejected }

// Call is one call of the Go client, with all of the client's own retries.
type Call struct {
	Method Method        `json:"method"`
	Bucket string        `json:"bucket"`
	Worker int           `json:"worker"`
	Start  time.Duration `json:"start"`
	End    time.Duration `json:"end"`
	// Cell is the client's route to Bucket at End.
	Cell string `json:"cell,omitempty"`
	// OtherCells have further partitions that a listing can reach.
	OtherCells []string `json:"other_cells,omitempty"`

	// Key is the prefix of a listing.
	Key         string `json:"key,omitempty"`
	StartAfter  string `json:"start_after,omitempty"`
	IfMatch     string `json:"if_match,omitempty"`
	IfNoneMatch string `json:"if_none_match,omitempty"`
	// RequestID is set for a mutation that is deliberately sent twice.
	RequestID string `json:"request_id,omitempty"`
	// These are the input of a write, unique to it, or the result of a GET.
	ETag     string `json:"etag,omitempty"`
	Location string `json:"location,omitempty"`

	Outcome     Outcome   `json:"outcome"`
	Reason      string    `json:"reason,omitempty"`
	Message     string    `json:"message,omitempty"`
	VersionID   string    `json:"version_id,omitempty"`
	Listed      []Version `json:"listed,omitempty"`
	IsTruncated bool      `json:"is_truncated,omitempty"`
}

// Version is an object version or delete marker. Only an audit sets the last three fields.
type Version struct {
	Key            string   `json:"key"`
	VersionID      string   `json:"version_id"`
	ETag           string   `json:"etag,omitempty"`
	IsLatest       bool     `json:"is_latest,omitempty"`
	IsDeleteMarker bool     `json:"is_delete_marker,omitempty"`
	Locations      []string `json:"locations,omitempty"`
}

// Bucket is the audit of one bucket, taken after every Call had ended.
type Bucket struct {
	Name        string `json:"name"`
	Cell        string `json:"cell"`
	IsVersioned bool   `json:"is_versioned"`

	AuditTime         time.Duration `json:"audit_time"`
	Versions          []Version     `json:"versions"`
	OpenPartLocations []string      `json:"open_part_locations"`
	// Deliveries holds the first delivery of each garbage record, by hexadecimal
	// record ID. All of them have been acknowledged.
	Deliveries map[string]Delivery `json:"deliveries"`
	// Usage is nil if other clients use the bucket too.
	Usage *Usage `json:"usage"`
}

// Delivery is a location that the index allowed the data plane to free.
type Delivery struct {
	Location string        `json:"location"`
	Time     time.Duration `json:"time"`
}

// Usage holds counters that GetBucketUsage returned.
type Usage struct {
	ObjectCount            int64 `json:"object_count"`
	NoncurrentVersionCount int64 `json:"noncurrent_version_count"`
	DeleteMarkerCount      int64 `json:"delete_marker_count"`
	PartCount              int64 `json:"part_count"`
	// GarbageRecordCount counts the records that were still in their grace period.
	GarbageRecordCount int64 `json:"garbage_record_count"`
}

// ComputeETag returns the ETag with which a run writes location.
func ComputeETag(location string) string {
	digest := md5.Sum([]byte(location))
	return hex.EncodeToString(digest[:])
}
