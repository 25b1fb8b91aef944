package index

import (
	"cmp"
	"strings"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// garbageCursor is where a scan of the garbage continues. The scan has passed the keys of its bucket below
// startKey, and the records before recordID of the keys from startKey to endKey.
//
// That stays true across splits and merges, so they make a scan omit no record. After a split, it can repeat some.
type garbageCursor struct {
	recordID
	startKey, endKey string
	// itemKey, unless it is empty, orders the items with the ordinal of recordID.
	itemKey string
}

// encode omits the keys of a bucket that was never split. Request.RoutedKey decodes startKey.
func (c garbageCursor) encode() []byte {
	if c.startKey == "" && c.endKey == "" && c.itemKey == "" {
		return c.recordID.encode()
	}
	return appendField(appendField(appendField(c.recordID.encode(), c.startKey), c.endKey), c.itemKey)
}

func parseGarbageCursor(encoded []byte) (garbageCursor, error) {
	keyOffset := min(len(encoded), recordIDSize)
	id, err := parseRecordID("cursor", encoded[:keyOffset])
	cursor := garbageCursor{recordID: id}
	if err != nil || keyOffset == len(encoded) {
		return cursor, err
	}
	d := decoder{remaining: encoded[keyOffset:]}
	cursor.startKey, cursor.endKey, cursor.itemKey = d.readString(), d.readString(), d.readString()
	err = cmp.Or(d.finish("cursor", encoded), routing.CheckBoundary(cursor.startKey),
		routing.CheckBoundary(cursor.endKey), routing.CheckBoundary(cursor.itemKey))
	if err != nil || !isInKeyRange(cursor.startKey, "", cursor.endKey) {
		return cursor, newInvalidArgument("cursor is %.64x, expected a value that FetchGarbage returned", encoded)
	}
	return cursor, nil
}

func parseGarbagePosition(request *cellindexv1.FetchGarbageRequest) (routing.Span, garbageCursor, error) {
	span, err := parseOptionalSpan(request.Span)
	if err != nil || len(request.Cursor) == 0 {
		return span, garbageCursor{recordID: recordID{routingKey: span.First}, startKey: span.StartKey}, err
	}
	start, err := parseGarbageCursor(request.Cursor)
	if err == nil && !span.Contains(start.getPosition()) {
		err = newInvalidArgument("cursor is at routing key %s, expected a key in span %s", start.getPosition(), span)
	}
	return span, start, err
}

func (c garbageCursor) getPosition() routing.Position {
	return routing.Position{Key: c.routingKey, ObjectKey: c.startKey}
}

// limitSpan returns the part of requested, which contains c, that a page from c can cover.
func (c garbageCursor) limitSpan(requested routing.Span) routing.Span {
	remaining := routing.NewSpan(c.getPosition(), routing.EndPosition)
	if c.endKey != "" {
		remaining.Last, remaining.EndKey = c.routingKey, c.endKey
	}
	limited, _ := remaining.Intersect(requested)
	return limited
}

// compareItem orders c and an item of its chunk.
func (c garbageCursor) compareItem(item *garbageItem) int {
	if c.ordinal != item.ordinal || c.itemKey == "" {
		return cmp.Compare(c.ordinal, item.ordinal)
	}
	return strings.Compare(c.itemKey, string(item.key))
}
