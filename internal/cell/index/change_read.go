package index

import (
	"cmp"
	"encoding/hex"
	"errors"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/changecursor"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// These costs bound the work of a page that finds few changes. Their unit is one bucket record or item.
const (
	maxChangePageCost = 32 << 10
	changeSeekCost    = 32
	// changeMessageSize counts for the fields of a Change that its item does not store.
	changeMessageSize = 128
	// maxOwnedSegmentCount bounds the pages in which a cursor catches up, since each advanced segment copies it.
	maxOwnedSegmentCount = 1024
)

// RecentBuckets spares a read of a span the records of its unchanged buckets.
type RecentBuckets interface {
	// ListChanged returns, in any order, at least the buckets of span with a change after spanTime.
	ListChanged(span routing.Span, spanTime time.Duration) (keys []routing.Key, isKnown bool)
}

// changeRead collects one page of ReadChanges.
type changeRead struct {
	changecursor.Request
	message *cellindexv1.ReadChangesRequest
	view    kv.Reader
	scope   *Scope
	changes []*cellindexv1.Change
	// size and cost are those of the page so far.
	size, cost int
	// bucket is the partition being read. owner and ownerText are those of the last change.
	bucket        bucketReader
	account, name string
	owner         bucketID
	ownerText     string
	unusedReplies []changeReply
}

// errPageEnded ends the read of a page whose cursor has been updated.
var errPageEnded = errors.New("the page of changes has ended")

func checkReadChanges(request *cellindexv1.ReadChangesRequest) error {
	_, err := changecursor.ParseRequestedSpan(request, routing.Key{})
	return cmp.Or(err, checkSize("cursor", len(request.Cursor), 0, changecursor.MaxEncodedSize))
}

// GetChangeCursor returns the cursor that follows the changes in view, for keys inside the partition of scope.
// It returns nil if the bucket has no feed. scope is as for ReadChanges.
func GetChangeCursor(view kv.Reader, scope Scope, keys routing.Span) ([]byte, error) {
	var bucket bucketReader
	if err := bucket.load(view, scope.getPartition()); err != nil || !bucket.feed.isEnabled {
		return nil, err
	}
	end := changecursor.NewEndPosition(scope.Time)
	return changecursor.Cursor{{Span: keys, HistoryID: scope.HistoryID, Position: end}}.Encode(), nil
}

// answerReadChanges requires that scope has the ownership of view, and the span time of its last entry.
func answerReadChanges(
	view kv.Reader, scope Scope, request *cellindexv1.ReadChangesRequest,
) (*cellindexv1.Response, error) {
	parsed, err := changecursor.ParseRequest(request, scope.Key)
	if err != nil {
		return nil, err
	}
	r := changeRead{Request: parsed, message: request, view: view, scope: &scope}
	owned, _ := r.Span.Intersect(scope.Span)
	if request.Span == nil {
		if err := r.bucket.load(view, scope.getPartition()); err != nil {
			return nil, err
		}
		if err := r.bucket.checkNames(request.Account, request.Bucket); err != nil {
			return nil, err
		}
	}
	if err = r.checkSegments(owned); err == nil {
		err = r.advanceToEnd(owned)
	}
	// An error would also hide the unread keys, whose partitions can still have changes.
	isComplete := owned.End() == r.Span.End()
	if err == nil && request.Span == nil && len(r.changes) == 0 && isComplete && !request.AllowMissingFeed {
		err = r.bucket.checkHasFeed(request)
	}
	if err != nil && !errors.Is(err, errPageEnded) {
		return nil, err
	}
	response := &cellindexv1.ReadChangesResponse{Changes: r.changes, NextCursor: r.Cursor.Encode(), HasMore: err != nil}
	if !isComplete {
		response.Unread = routing.NewSpan(owned.End(), r.Span.End()).Proto()
	}
	return response.Envelope(), nil
}

// checkHasFeed does not take a bucket that an import hides for a deleted one.
func (b *bucketReader) checkHasFeed(request *cellindexv1.ReadChangesRequest) error {
	if !b.exists {
		if record, err := b.readImport(); err != nil || !record.isIncomplete() || !record.hidesBucket {
			return cmp.Or(err, newNoSuchBucket(request.Account, request.Bucket))
		}
	}
	if !b.feed.isEnabled {
		return newInvalidBucketState("bucket %q has no change feed; PutBucketChangeFeed enables it", b.name)
	}
	return nil
}

// checkSegments gives each segment in owned the current history or a start time, or fails.
func (r *changeRead) checkSegments(owned routing.Span) error {
	segments := r.Cursor.Clip(owned)
	if len(segments) > maxOwnedSegmentCount {
		return newInvalidArgument("cursor has %d ranges with different positions in span %v, expected at most %d",
			len(segments), owned, maxOwnedSegmentCount)
	}
	var err error
	for i := 0; i < len(segments) && err == nil; i++ {
		err = r.checkSegment(&segments[i])
	}
	r.Cursor = r.Cursor.Replace(segments...)
	return err
}

func (r *changeRead) checkSegment(segment *changecursor.Segment) error {
	end := changecursor.NewEndPosition(r.scope.Time)
	isNew := !segment.HasStarted() && segment.StartTime == 0
	switch isValid, err := r.belongsToHistory(*segment); {
	case err != nil:
		return err
	case isNew && r.message.StartAtEnd:
		segment.Position = end
	case isNew:
		segment.StartTime = r.scope.Time
	case isValid && !end.IsBefore(segment.GetRequiredPosition()):
	case r.isFull():
		return errPageEnded
	default:
		err := r.reportGap(segment.Span, "the cursor is from another history, as after a recovery of the cell")
		if err != nil {
			return err
		}
		segment.Position, segment.StartTime = changePosition{}, r.scope.Time
		if resumeTime := min(r.scope.ResumeTime, r.scope.Time); resumeTime > 0 {
			segment.Position, segment.StartTime = changecursor.NewEndPosition(resumeTime-1), 0
		}
	}
	if segment.HistoryID = 0; segment.HasStarted() {
		segment.HistoryID = r.scope.HistoryID
	}
	return nil
}

// belongsToHistory reports whether no recovery has followed the issue of segment.
func (r *changeRead) belongsToHistory(segment changecursor.Segment) (bool, error) {
	isCurrent := segment.HistoryID == r.scope.HistoryID
	if !segment.HasStarted() {
		isCurrent = r.scope.ResumeTime <= segment.StartTime
	}
	// A merge can change both values of the scope, for a span of one bucket.
	if isCurrent || r.scope.Span.First != r.scope.Span.Last {
		return isCurrent, nil
	}
	var bucket bucketReader
	r.cost += changeSeekCost
	if err := bucket.loadRecord(r.view, r.scope.Span.Start()); err != nil {
		return false, err
	}
	if !segment.HasStarted() {
		bounds, err := bucket.findRangeBounds(segment.Span, r.scope.ResumeTime)
		return bounds.resumeTime <= segment.StartTime, err
	}
	floors, err := bucket.readFloors()
	return floors.continuesHistory(segment.Span, segment.HistoryID, r.scope.HistoryID), err
}

// reportGap describes the bucket being read, if there is one.
func (r *changeRead) reportGap(missing routing.Span, reason string) error {
	subject := "span " + missing.String()
	if r.bucket.isStored() {
		subject = r.bucket.formatName() + " of account " + quoteValue(string(r.bucket.account))
	}
	if !r.message.ReportGaps {
		return cellindexv1.Errorf(cellindexv1.Error_CHANGES_LOST,
			"%s lacks changes after the cursor: %s; start again from an export", subject, reason)
	}
	gap := &cellindexv1.Change{Kind: cellindexv1.Change_GAP, Missing: missing.Proto()}
	if r.bucket.isStored() {
		r.describeOwner(gap, r.bucket.generation)
	}
	r.changes, r.size = append(r.changes, gap), r.size+gap.SizeVT()
	return nil
}

// advanceToEnd raises the segments that are behind to the latest one, and only then all to the end. A busy
// bucket therefore starves no other, and the segments that a page leaves behind join again.
func (r *changeRead) advanceToEnd(owned routing.Span) error {
	for end := changecursor.NewEndPosition(r.scope.Time); ; {
		segments := r.Cursor.Clip(owned)
		target := slices.MaxFunc(segments, func(a, b changecursor.Segment) int {
			return a.GetRequiredPosition().Compare(b.GetRequiredPosition())
		}).GetRequiredPosition()
		if !slices.ContainsFunc(segments, func(s changecursor.Segment) bool { return s.Position != target }) {
			if target == end {
				return nil
			}
			target = end
		}
		for _, segment := range segments {
			if segment.Position == target {
				continue
			}
			if err := r.advanceSegment(segment, target); err != nil {
				return err
			}
		}
	}
}

func (r *changeRead) isFull() bool {
	return len(r.changes) >= r.MaxChangeCount || r.size >= changecursor.MaxPageSize || r.cost >= maxChangePageCost
}

func (r *changeRead) setPosition(span routing.Span, position changePosition) {
	r.Cursor = r.Cursor.Replace(changecursor.Segment{Span: span, HistoryID: r.scope.HistoryID, Position: position})
	r.cost += changeSeekCost + len(r.Cursor)
}

// advanceSegment adds the changes of segment up to target, in the order of the buckets.
func (r *changeRead) advanceSegment(segment changecursor.Segment, target changePosition) error {
	reached := segment.Span.Start()
	err := r.scanPartitions(segment, func(partition routing.Span) error {
		keys, _ := partition.Intersect(segment.Span)
		if reached = keys.Start(); r.isFull() {
			return errPageEnded
		}
		if r.cost++; !r.bucket.feed.hasBeenEnabled || !segment.Position.IsBefore(r.bucket.feed.last) {
			return nil
		}
		floors, err := r.bucket.readFloors()
		if err := cmp.Or(err, r.bucket.checkBounds(partition)); err != nil {
			return err
		}
		floors.joinPassedRanges(segment)
		for i, floor := range floors.ranges {
			part, overlaps := floors.clipKeys(keys, i)
			if !overlaps {
				continue
			}
			reached = part.Start()
			if err := r.readKeys(part, segment, floor.position, target); err != nil {
				return err
			}
		}
		return nil
	})
	switch {
	case err == nil:
		r.setPosition(segment.Span, target)
	case errors.Is(err, errPageEnded) && reached != segment.Span.Start():
		r.setPosition(routing.NewSpan(segment.Span.Start(), reached), target)
	}
	return err
}

// scanPartitions sets bucket to each partition that can have a change after segment, and calls visit.
func (r *changeRead) scanPartitions(segment changecursor.Segment, visit func(partition routing.Span) error) error {
	if r.message.Span == nil {
		return visit(r.scope.getPartition())
	}
	if r.isFull() {
		return errPageEnded
	}
	passedTime := segment.Position.Time
	if segment.Position != changecursor.NewEndPosition(passedTime) {
		passedTime--
	}
	if recent := r.scope.RecentBuckets; recent != nil {
		if keys, isKnown := recent.ListChanged(segment.Span, passedTime); isKnown {
			return r.visitBuckets(keys, visit)
		}
	}
	buckets, _ := routing.Span{First: segment.Span.First, Last: segment.Span.Last}.Intersect(r.scope.Span)
	r.bucket.reader = r.view
	return kv.Scan(r.view, encodeSpanRange(bucketKeyspace, buckets), func(storageKey, value []byte) error {
		if err := r.bucket.decodeScanned(storageKey, value); err != nil {
			return err
		}
		if partition := buckets.ClipToBucket(r.bucket.routingKey); partition.StartKey == r.bucket.start {
			return visit(partition)
		}
		return nil // A repair will delete the record.
	})
}

func (r *changeRead) visitBuckets(keys []routing.Key, visit func(partition routing.Span) error) error {
	slices.SortFunc(keys, routing.Key.Compare)
	for _, key := range keys {
		partition := r.scope.Span.ClipToBucket(key)
		if err := r.bucket.loadRecord(r.view, partition.Start()); err != nil {
			return err
		}
		if err := visit(partition); err != nil {
			return err
		}
	}
	return nil
}

// readKeys adds the changes of keys, which have one floor, after segment and up to target.
func (r *changeRead) readKeys(keys routing.Span, segment changecursor.Segment, floor, target changePosition) error {
	if hasLoss := segment.GetRequiredPosition().IsBefore(floor); hasLoss {
		if r.message.ReportGaps && target.IsBefore(floor) {
			return nil // The next round reports it.
		}
		if r.isFull() {
			return errPageEnded
		}
		err := r.reportGap(keys, "they have expired, or an import or PutBucketChangeFeed has discarded them")
		if err != nil {
			return err
		}
	}
	passed := segment.Position.SelectLater(floor)
	if !passed.IsBefore(r.bucket.feed.last) || !passed.IsBefore(target) {
		return nil
	}
	reached, hasProgress := passed, false
	visit := func(start changePosition, chunk *changeChunk) error {
		for i := range chunk.items {
			item := &chunk.items[i]
			switch position := item.getPosition(start); {
			case !passed.IsBefore(position):
			case target.IsBefore(position):
				return kv.ErrStopScan
			// Two merged partitions can have used one position, and no cursor lies between such changes.
			case position != reached && r.isFull() && (hasProgress || len(r.changes) > 0):
				if reached != (changePosition{}) {
					r.setPosition(keys, reached)
				}
				return errPageEnded
			default:
				reached, hasProgress = position, true
				if r.cost++; !isInKeyRange(string(item.key), keys.StartKey, keys.EndKey) {
					continue
				}
				if err := r.addChange(position, chunk, item); err != nil {
					return err
				}
			}
		}
		return nil
	}
	r.cost += changeSeekCost
	return scanChanges(r.view, passed, r.bucket.listChangeStreams(), visit)
}

// changeReply holds the nested messages of a change, so that many share one allocation.
type changeReply struct {
	change  cellindexv1.Change
	version cellindexv1.ObjectVersion
}

const maxChangeReplyBatch = 64

func (r *changeRead) addChange(position changePosition, chunk *changeChunk, item *changeItem) error {
	if len(r.unusedReplies) == 0 {
		r.unusedReplies = make([]changeReply, min(len(r.changes)+1, maxChangeReplyBatch))
	}
	change, exported := &r.unusedReplies[0].change, &r.unusedReplies[0].version
	r.changes, r.unusedReplies = append(r.changes, change), r.unusedReplies[1:]
	r.size += item.size + len(item.key) + changeMessageSize
	var encodedPosition [changecursor.PositionSize]byte
	change.Kind, change.Cause, change.CommitTimeMs = item.kind, item.cause, chunk.wallTimeMs
	change.Sequencer = hex.EncodeToString(position.Append(encodedPosition[:0]))
	r.describeOwner(change, chunk.generation)
	switch item.kind {
	case cellindexv1.Change_BUCKET_DELETED:
		return nil
	case cellindexv1.Change_BUCKET_CONFIGURED:
		change.Configuration = new(cellindexv1.BucketConfiguration)
		if change.Configuration.UnmarshalVT(item.content) != nil {
			return newCorruptionError("changed configuration", item.content)
		}
		return nil
	}
	var stored version
	if err := stored.decode(item.content); err != nil {
		return err
	}
	change.Key, change.VersionId, change.WriteId = string(item.key), stored.formatID(), int64(stored.writeID())
	if item.kind == cellindexv1.Change_DELETE {
		return nil
	}
	exported.Key, exported.VersionId, exported.WriteId = change.Key, change.VersionId, change.WriteId
	exported.LastModifiedMs, exported.DeleteMarker = stored.lastModifiedMs, stored.isDeleteMarker
	change.Version = exported
	return cmp.Or(stored.exportContent(exported), r.addParts(change, &stored))
}

// addParts reads the parts in place, so that no write copies them. Only a collector deletes them.
func (r *changeRead) addParts(change *cellindexv1.Change, stored *version) error {
	if stored.partCount == 0 {
		return nil
	}
	var parts []*cellindexv1.Part
	err := r.bucket.openParts(change.Key, stored.upload).scanParts(1, func(part *partRecord) error {
		parts = append(parts, part.describe())
		r.size += parts[len(parts)-1].SizeVT()
		return nil
	})
	if change.PartsCollected = int64(len(parts)) != stored.partCount; !change.PartsCollected {
		change.Version.Parts = parts
	}
	return err
}

func (r *changeRead) describeOwner(change *cellindexv1.Change, generation uint64) {
	if owner := (bucketID{r.bucket.routingKey, generation}); owner != r.owner {
		r.owner, r.ownerText = owner, owner.String()
		if r.message.Span != nil {
			r.account, r.name = string(r.bucket.account), string(r.bucket.name)
		}
	}
	change.BucketId, change.Account, change.Bucket = r.ownerText, r.account, r.name
}
