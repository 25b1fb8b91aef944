package index

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/vokara/cellindex/internal/base/changecursor"
	"github.com/vokara/cellindex/internal/base/routing"
)

// changeFloors says which cursors of a partition have lost changes. It has several ranges after a merge, because
// a cursor's positions on the two sides are not comparable.
type changeFloors struct {
	// ranges ascend, and there is at least one.
	ranges []changeFloor
	// mergeTime is the span time of the last merge, or 0 once a later change has been deleted. Until then, the ranges
	// rise separately. It needs protocol version 6.
	mergeTime time.Duration
	// historyID is the result of that merge. The former histories lead to no other.
	historyID uint64
	// formerHistories are those that merges have ended without losing a change. Those with one ID ascend.
	formerHistories []formerHistory
}

// formerHistory applies to the keys from startKey to endKey. An empty bound is that of the partition.
type formerHistory struct {
	id               uint64
	startKey, endKey string
}

// changeFloor applies to the keys from startKey to the next floor.
//
// Invariant: the streams have every change of those keys after position. Any cursor before it has lost a change.
type changeFloor struct {
	// startKey is empty in the first floor.
	startKey string
	position changePosition
}

// encode modifies the ranges. Each has its start key and position. With mergeTime, an empty key and the other
// fields follow.
func (f changeFloors) encode() (encoded []byte, entryCount int) {
	ranges := f.ranges
	if f.mergeTime == 0 {
		ranges = joinEqualFloors(ranges)
	}
	if len(ranges) == 1 && ranges[0].position == (changePosition{}) && f.mergeTime == 0 {
		return nil, 0
	}
	ranges[0].startKey = ""
	for _, floor := range ranges {
		encoded = floor.position.Append(appendField(encoded, floor.startKey))
	}
	if f.mergeTime == 0 {
		return encoded, len(ranges)
	}
	encoded = appendInteger(appendInteger(appendField(encoded, ""), f.mergeTime), f.historyID)
	for _, former := range f.formerHistories {
		encoded = appendField(appendField(appendInteger(encoded, former.id), former.startKey), former.endKey)
	}
	return encoded, len(ranges) + len(f.formerHistories)
}

func joinEqualFloors(ranges []changeFloor) []changeFloor {
	return slices.CompactFunc(ranges, func(a, b changeFloor) bool { return a.position == b.position })
}

// limitRanges joins the ranges beyond maxCount, equal ones first. That ends the cursors that precede either floor.
func (f *changeFloors) limitRanges(maxCount int) {
	ranges := f.ranges
	for len(ranges) > maxCount {
		index := 0
		for i := len(ranges) - 2; i >= 0; i-- {
			if ranges[i].position == ranges[i+1].position {
				index = i
			}
		}
		ranges[index].position = ranges[index].position.SelectLater(ranges[index+1].position)
		ranges = slices.Delete(ranges, index+1, index+2)
	}
	f.ranges, f.formerHistories = ranges, f.formerHistories[max(len(f.formerHistories)-2*maxCount, 0):]
}

// joinPassedRanges joins the neighbours whose floors do not affect segment, so that one scan reads their changes.
func (f *changeFloors) joinPassedRanges(segment changecursor.Segment) {
	isPassed := func(floor changeFloor) bool {
		return !segment.Position.IsBefore(floor.position) && !segment.GetRequiredPosition().IsBefore(floor.position)
	}
	f.ranges = slices.CompactFunc(f.ranges, func(a, b changeFloor) bool { return isPassed(a) && isPassed(b) })
}

func (b *bucketReader) readEncodedFloors() ([]byte, error) {
	return b.readOverflowField(changeFloorsRow, b.feed.encodedFloors)
}

// readFloors returns at least one range, also with an error.
func (b *bucketReader) readFloors() (changeFloors, error) {
	encoded, readErr := b.readEncodedFloors()
	floors, err := decodeFloors(encoded)
	return floors, cmp.Or(readErr, err)
}

// storeFloors modifies the ranges of floors.
func (b *bucketWriter) storeFloors(floors changeFloors) {
	encoded, entryCount := floors.encode()
	b.storeOverflowField(changeFloorsRow, &b.feed.encodedFloors, encoded, entryCount)
}

func decodeFloors(encoded []byte) (floors changeFloors, _ error) {
	d := decoder{remaining: encoded}
	for d.hasMore() {
		if startKey := d.readString(); startKey != "" || floors.ranges == nil {
			floors.ranges = append(floors.ranges, changeFloor{startKey: startKey, position: d.readChangePosition()})
			continue
		}
		floors.mergeTime, floors.historyID = time.Duration(d.readInteger()), d.readUnsigned()
		for d.hasMore() {
			former := formerHistory{d.readUnsigned(), d.readString(), d.readString()}
			floors.formerHistories = append(floors.formerHistories, former)
		}
	}
	if floors.ranges == nil {
		floors.ranges = make([]changeFloor, 1)
	}
	return floors, d.finish("change floors", encoded)
}

// findRange returns the index of the range that contains key.
func (f changeFloors) findRange(key []byte) int {
	return sort.Search(len(f.ranges), func(i int) bool { return f.ranges[i].startKey > string(key) }) - 1
}

// clipKeys returns the part of keys, which lie in one bucket, in the range with index, and whether there is one.
func (f changeFloors) clipKeys(keys routing.Span, index int) (routing.Span, bool) {
	part := routing.Span{First: keys.First, Last: keys.Last, StartKey: f.ranges[index].startKey}
	if index+1 < len(f.ranges) {
		part.EndKey = f.ranges[index+1].startKey
	}
	return part.Intersect(keys)
}

// recordDeletion raises the floor of a deleted change. Changes must be recorded in order.
func (f *changeFloors) recordDeletion(key []byte, position changePosition) {
	if position.Time <= f.mergeTime {
		floor := &f.ranges[f.findRange(key)]
		floor.position = floor.position.SelectLater(position)
		return
	}
	// No cursor from before the merge has passed this change.
	f.mergeTime, f.formerHistories = 0, nil
	for i := range f.ranges {
		f.ranges[i].position = f.ranges[i].position.SelectLater(position)
	}
}

// continuesHistory reports whether only merges have led from formerID to currentID, for all of keys.
func (f changeFloors) continuesHistory(keys routing.Span, formerID, currentID uint64) bool {
	reachedKey := keys.StartKey
	for _, former := range f.formerHistories {
		if former.id != formerID || !isInKeyRange(reachedKey, former.startKey, former.endKey) {
			continue
		}
		if reachedKey = former.endKey; reachedKey == "" || (keys.EndKey != "" && keys.EndKey <= reachedKey) {
			return f.historyID == currentID
		}
	}
	return false
}

// recordMerge follows the merge of a partition in the history sideID into one in the history mergedID.
// side has the boundary of the merge as its start or end key.
func (f *changeFloors) recordMerge(mergeTime time.Duration, side routing.Span, sideID, mergedID uint64) {
	if f.historyID != sideID { // A recovery has followed the previous merge.
		f.formerHistories = nil
	}
	if sideID != mergedID {
		f.formerHistories = append(f.formerHistories, formerHistory{id: sideID})
	}
	var clipped []formerHistory
	for _, former := range f.formerHistories {
		if keys, overlaps := side.Intersect(routing.Span{StartKey: former.startKey, EndKey: former.endKey}); overlaps {
			clipped = append(clipped, formerHistory{former.id, keys.StartKey, keys.EndKey})
		}
	}
	f.mergeTime, f.historyID, f.formerHistories = mergeTime, mergedID, clipped
}
