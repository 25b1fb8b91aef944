package index

import (
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// Scope is what the cell knows about a request that the request does not say.
type Scope struct {
	// Key is the routing key of the request.
	Key routing.Key
	// Span contains the request's partition and bounds a span-scoped request. The cell owns all of
	// it and, if the request is a mutation, accepts writes to all of it.
	Span routing.Span
	// Epoch is that of the cell's ownership of Span. Only GetObject uses it.
	Epoch routing.Epoch
	// UnappliedKeys, unless it is nil, limits a DeleteObjects to keys of its part that no result covers.
	UnappliedKeys *cellindexv1.KeyRange
	// Time is the span time.
	//
	// Invariant for ResolveLocation: every mutation that the kv.Reader does not
	// reflect is evaluated at Time or later. Otherwise a location could be
	// reported as unreferenced and then be committed.
	Time time.Duration
	// SkippedTime is the part of Time that has not elapsed. Stored garbage and completion times omit it.
	SkippedTime time.Duration
	// HistoryID is that of Time.
	HistoryID uint64
	// Handovers is that of the cell's settings. It may be nil.
	Handovers *cellindexv1.Handovers
	// HandoverEpoch is its epoch at ResumeTime.
	HandoverEpoch uint64
	// HasFreedLocations means that a recovery of Span has left versions whose locations can have been freed.
	HasFreedLocations bool
	// ForeignHistoryTime is a span time at which the history of a ResolveLocation request already existed.
	ForeignHistoryTime time.Duration
	// ResumeTime is the span time at which that history began, an upper bound of it, or 0.
	ResumeTime time.Duration
	// Only ReadChanges uses RecentBuckets, which may be nil.
	RecentBuckets RecentBuckets
	// HasDefaultChangeFeed gives a bucket that the mutation creates a change feed.
	HasDefaultChangeFeed bool
	// WallTime is stored for display and decides no result. Reads ignore it.
	WallTime time.Time
	// EntryWallTime is the time by which the backup finds the entry. WallTime can be a correction of it.
	EntryWallTime time.Time
	// Clocks decides when a retention starts and ends. Only a write to a bucket with Object Lock uses it.
	Clocks VoterClocks
	// MinIdentifier is the lowest number for a new version, upload, garbage record or
	// bucket. A bucket's numbers increase with any value. One above those of lost writes
	// also keeps a recovered bucket from reusing them.
	MinIdentifier uint64
	// IdentifierClass separates those numbers from the ones of the cell's other incarnations.
	IdentifierClass IdentifierClass
	// ProtocolVersion is that of the cell. A write uses no encoding of a later one. It is 0 for a read.
	ProtocolVersion uint32
	// IsRegionUpgraded means that every node accepts the garbage record IDs of protocol version 5.
	IsRegionUpgraded bool
	// GarbageGracePeriod is the span time for which FetchGarbage withholds a record.
	GarbageGracePeriod time.Duration
	// BackupStartTime precedes every restorable state. A restore to an earlier time withholds nothing.
	BackupStartTime time.Time
	// Retention may be nil. It lists the restores to earlier times that the region has inherited.
	Retention *cellindexv1.RetentionSettings
	// Mutations add to Offers. It may be nil if no garbage is fetched.
	Offers *OfferLog
	// Rejection, if set, is the result of a mutation.
	Rejection error
	// KeepsOffer means that a rejection does not release the offered location.
	KeepsOffer bool
	// Lookahead is nil, or that of the mutation's last LongScanError after its Read.
	Lookahead *Lookahead
	// Uploads may be nil. Only ExchangeBucketState uses it.
	Uploads *UploadCheck
	// PublishedState, unless it is nil, has been the state of the first partition during the read, and has since
	// reached all others.
	PublishedState *peerpb.BucketState
	// Only ListBuckets uses BucketCache, which may be nil.
	BucketCache *BucketCache
	// Revision is the one that a mutation creates, or that ListBuckets or FetchGarbage reads.
	Revision Revision
}

// SupportsProtocol reports whether a write may use the encodings of version.
func (s *Scope) SupportsProtocol(version uint32) bool { return s.ProtocolVersion >= version }
