package index

import (
	"slices"
	"sort"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
)

// These bound the size of a bucketRecord. A further floor is joined with another, and ends the cursors that
// precede either. A further former history replaces the oldest.
const (
	maxFloorCount         = 8
	maxFormerHistoryCount = 8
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
}

// changeFloor applies to the keys from startKey to the next floor.
//
// Invariant: the streams have every change of those keys after position. Any cursor before it has lost a change.
type changeFloor struct {
	// startKey is empty in the first floor.
	startKey string
	position changePosition
	// formerHistoryIDs are the histories of those keys that merges have ended without losing a change.
	formerHistoryIDs []uint64
}

// encode modifies the ranges. Each has its start key and position. With mergeTime, an empty key and the other
// fields follow.
func (f changeFloors) encode() (encoded []byte) {
	ranges := f.limitRanges()
	if len(ranges) == 1 && ranges[0].position == (changePosition{}) && f.mergeTime == 0 {
		return nil
	}
	ranges[0].startKey = ""
	for _, floor := range ranges {
		encoded = floor.position.Append(appendField(encoded, floor.startKey))
	}
	if f.mergeTime == 0 {
		return encoded
	}
	encoded = appendInteger(appendInteger(appendField(encoded, ""), f.mergeTime), f.historyID)
	for _, floor := range ranges {
		encoded = appendInteger(encoded, len(floor.formerHistoryIDs))
		for _, historyID := range floor.formerHistoryIDs {
			encoded = appendInteger(encoded, historyID)
		}
	}
	return encoded
}

// limitRanges joins the ranges that nothing distinguishes, and then those beyond maxFloorCount, equal ones first.
func (f changeFloors) limitRanges() []changeFloor {
	ranges := f.ranges
	if f.mergeTime == 0 {
		ranges = slices.CompactFunc(ranges, func(a, b changeFloor) bool { return a.position == b.position })
	}
	for len(ranges) > maxFloorCount {
		index := 0
		for i := len(ranges) - 2; i >= 0; i-- {
			if ranges[i].position == ranges[i+1].position {
				index = i
			}
		}
		kept, removed := &ranges[index], ranges[index+1]
		kept.position = kept.position.SelectLater(removed.position)
		kept.formerHistoryIDs = slices.DeleteFunc(slices.Clone(kept.formerHistoryIDs), func(id uint64) bool {
			return !slices.Contains(removed.formerHistoryIDs, id)
		})
		ranges = slices.Delete(ranges, index+1, index+2)
	}
	return ranges
}

func (f *feedState) decodeFloors() (floors changeFloors, _ error) {
	d := decoder{remaining: f.encodedFloors}
	for d.hasMore() {
		if startKey := d.readString(); startKey != "" || floors.ranges == nil {
			floors.ranges = append(floors.ranges, changeFloor{startKey: startKey, position: d.readChangePosition()})
			continue
		}
		floors.mergeTime, floors.historyID = time.Duration(d.readInteger()), d.readUnsigned()
		for i := range floors.ranges {
			for range min(d.readUnsigned(), maxFormerHistoryCount) {
				floors.ranges[i].formerHistoryIDs = append(floors.ranges[i].formerHistoryIDs, d.readUnsigned())
			}
		}
		break
	}
	if floors.ranges == nil {
		floors.ranges = make([]changeFloor, 1)
	}
	return floors, d.finish("change floors", f.encodedFloors)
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
	f.mergeTime = 0
	for i := range f.ranges {
		f.ranges[i].position = f.ranges[i].position.SelectLater(position)
	}
}

// continuesHistory reports whether only merges have led from formerID to currentID, for all of keys.
func (f changeFloors) continuesHistory(keys routing.Span, formerID, currentID uint64) bool {
	for i, floor := range f.ranges {
		if _, overlaps := f.clipKeys(keys, i); overlaps && !slices.Contains(floor.formerHistoryIDs, formerID) {
			return false
		}
	}
	return f.historyID == currentID
}

// recordMerge follows the merge of a partition in the history sideID into one in the history mergedID.
func (f *changeFloors) recordMerge(mergeTime time.Duration, sideID, mergedID uint64) {
	for i := range f.ranges {
		formerIDs := f.ranges[i].formerHistoryIDs
		if f.historyID != sideID { // A recovery has followed the previous merge.
			formerIDs = nil
		}
		if sideID != mergedID {
			formerIDs = append(formerIDs, sideID)
		}
		f.ranges[i].formerHistoryIDs = formerIDs[max(len(formerIDs)-maxFormerHistoryCount, 0):]
	}
	f.mergeTime, f.historyID = mergeTime, mergedID
}
