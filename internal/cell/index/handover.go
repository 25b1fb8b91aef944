package index

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// A recovery can return a bucket to a time before its demotion. A handover therefore announces the demotion in the
// region's settings, which every recovery and restore keeps.
//
// Invariant: outside the histories that its handover lists, a bucket with a lower demotion count changes no version,
// delivers no garbage and resolves no location as UNREFERENCED. See journal/bugs/lost-demotion.md.

// maxHandoversSize bounds the listed handovers, and again the unlisted accounts, in the routing map and in each
// leader's report. It holds about 250 buckets.
const maxHandoversSize = 4 << 10

func getBucketHash(key routing.Key) uint64 { return binary.BigEndian.Uint64(key[routing.KeySize-8:]) }

func searchHandover(listed []*cellindexv1.Handover, key routing.Key) (position int, isFound bool) {
	return slices.BinarySearchFunc(listed, getBucketHash(key), func(handover *cellindexv1.Handover, hash uint64) int {
		return cmp.Compare(handover.BucketHash, hash)
	})
}

// ValidateHandover checks all fields of request.
func ValidateHandover(request *cellindexv1.RecordHandoverRequest) error {
	if count := request.DemotionCount; count == 0 || count > math.MaxInt64 {
		return newInvalidArgument("demotion_count is %d, expected 1 to %d", count, math.MaxInt64)
	}
	if len(request.HistoryIds) == 0 {
		return newInvalidArgument("history_ids is empty, expected the history_id of each partition")
	}
	return ValidateBucketName(request.Account, request.Bucket)
}

// AddHandover returns current itself if that covers the valid request. current may be nil, and is not modified.
func AddHandover(
	current *cellindexv1.Handovers, key routing.Key, request *cellindexv1.RecordHandoverRequest,
) *cellindexv1.Handovers {
	position, isFound := searchHandover(current.GetListed(), key)
	if request.IsReceived {
		return addReceivedBucket(current, key, request)
	}
	if findUnlistedEpoch(current, request.Account) != 0 ||
		(isFound && current.Listed[position].DemotionCount >= request.DemotionCount) {
		return current
	}
	next := cmp.Or(current.CloneVT(), &cellindexv1.Handovers{})
	listed := slices.Clone(next.Listed)
	if !isFound {
		listed = slices.Insert(listed, position, nil)
	}
	listed[position] = &cellindexv1.Handover{
		BucketHash: getBucketHash(key), DemotionCount: request.DemotionCount, HistoryIds: request.HistoryIds,
		IsReceived: listed[position].GetIsReceived(),
	}
	if !request.IsUnlisted && (&cellindexv1.Handovers{Listed: listed}).SizeVT() <= maxHandoversSize {
		next.Listed = listed
	} else {
		addUnlistedAccount(next, request.Account)
	}
	return next
}

// demotionCheck is what the handovers require of one bucket in one history. The zero value requires nothing.
type demotionCheck struct {
	minDemotionCount uint64
	// minPromotionTime is 0, or the start of a history that can lack the demotion of an unlisted handover.
	minPromotionTime time.Duration
}

func (s *Scope) findDemotionCheck(b *bucketReader) (check demotionCheck) {
	if s.Handovers == nil {
		return check
	}
	position, isFound := searchHandover(s.Handovers.Listed, b.routingKey)
	if isFound && !slices.Contains(s.Handovers.Listed[position].HistoryIds, s.HistoryID) {
		check.minDemotionCount = s.Handovers.Listed[position].DemotionCount
	}
	if s.HandoverEpoch != 0 {
		if epoch := findUnlistedEpoch(s.Handovers, string(b.account)); epoch != 0 && epoch <= s.HandoverEpoch {
			check.minPromotionTime = s.ResumeTime
		}
	}
	return check
}

func (r *bucketRecord) isRoleUnconfirmed(check demotionCheck) bool {
	return r.promotionTime < check.minPromotionTime
}

func (r *bucketRecord) isUnconfirmedOwner(check demotionCheck) bool {
	return r.isRoleUnconfirmed(check) && !r.isStandby()
}

func (r *bucketRecord) hasLostDemotion(check demotionCheck) bool {
	return r.demotionCount < check.minDemotionCount || r.standbyWriterID == lostWriterID || r.isUnconfirmedOwner(check)
}

// newLostStandby returns the role of a bucket for which hasLostDemotion is true.
func newLostStandby() *cellindexv1.BucketStandby {
	return &cellindexv1.BucketStandby{WriterId: lostWriterID, EarlierGarbage: cellindexv1.BucketStandby_WITHHOLD}
}

// adoptStateAfterRecovery is adoptState for a partition that can have lost a change of role, and the writes before it.
//
// Invariant: a partition does not come to own a location by adopting such a change. See journal/bugs/adopted-role.md.
func (b *bucketWriter) adoptStateAfterRecovery(received *peerpb.BucketState) error {
	hasMissedDemotion := b.demotionCount < received.DemotionCount
	hasHadOtherOwner := hasMissedDemotion || b.isStandby()
	if hasMissedDemotion { // A lost write can have referenced a location of its garbage or its open uploads.
		b.lastDisownedChunk, b.modified = b.lastSequence, true
	}
	if err := b.adoptState(received); err != nil || b.stateRevision < sequence(received.Revision) {
		return err
	}
	// A partition that has rejected received gives its state to the others, whose histories the handover lists.
	b.setDemotionCount(max(b.demotionCount, received.DemotionCount))
	// The adopted promotion would also confirm an owner, although it can precede an unlisted handover.
	isHarmless := b.usage.countVersions() == 0 && b.demotionCheck.minPromotionTime == 0
	if !hasHadOtherOwner || b.isStandby() || isHarmless {
		return nil
	}
	return b.becomeLostStandby() // The other owner frees the locations of these versions, or has done so.
}

// becomeLostStandby changes the state under a higher revision, which the other partitions adopt.
func (b *bucketWriter) becomeLostStandby() error {
	b.setDemotionCount(max(b.demotionCount, b.demotionCheck.minDemotionCount))
	b.raiseLastSequence(b.stateRevision) // An adopted revision is a sequence of the first partition.
	b.recordStateChange()
	return b.updateConfiguration(func(next *cellindexv1.BucketConfiguration) *cellindexv1.BucketConfiguration {
		next.Standby = newLostStandby()
		return next
	})
}

func (r *bucketRecord) checkNoLostDemotion(check demotionCheck) error {
	if !r.hasLostDemotion(check) {
		return nil
	}
	remedy := "promote the bucket"
	if r.isUnconfirmedOwner(check) {
		remedy += ", or run 'cellindex bucket confirm-owners',"
	}
	return newInvalidBucketState("a recovery can have lost a demotion or promotion of bucket %q, so another region "+
		"can own its locations: replicate from that region with --overwrite, or %s if no other owns them",
		r.name, remedy)
}

// checkDemotionHasRevision stops a replicator of protocol version 5, which records no handover, before it demotes
// an owner that can have versions. Such a request has a checkpoint.
func (b *bucketWriter) checkDemotionHasRevision(request *cellindexv1.PutBucketStandbyRequest) error {
	isEmpty := b.usage.countVersions() == 0 && !b.isPartial() &&
		request.Standby.GetEarlierGarbage() == cellindexv1.BucketStandby_DROP
	if b.protocolVersion < roleProtocolVersion || b.isStandby() || isEmpty || request.IfRevision != nil ||
		len(request.Standby.GetCheckpoint()) == 0 {
		return nil
	}
	return newInvalidArgument("if_revision is absent, expected it in the demotion of bucket %q, after RecordHandover. "+
		"Upgrade the program that replicates it", b.name)
}

// checkMergeKeepsRole takes the scope of the merged span. A merge of two histories begins a new one, which the
// handover of an unfinished cutover does not list.
func (b *bucketReader) checkMergeKeepsRole(scope Scope) error {
	if b.exists && b.demotionCount < scope.findDemotionCheck(b).minDemotionCount {
		return newInvalidBucketState("bucket %q has a handover without a demotion, and a partition that has been "+
			"recovered: finish its cutover first", b.name)
	}
	return nil
}
