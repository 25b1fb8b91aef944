// Package changecursor is the cursor of the change feed: a position in span time for each range of keys.
//
// A cursor names no cell and no partition, so it stays valid when their bounds change. Cells advance it,
// and clients divide it among cells and join the results.
package changecursor

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// MaxEncodedSize limits the cursor of a call to one cell.
	MaxEncodedSize = 2 << 20
	// maxUncompressedSize limits a caller's cursor. It holds 7,000 partitions with boundaries of the maximum size.
	maxUncompressedSize = 16 << 20
)

// PositionSize is the length of an encoded Position.
const PositionSize = 8 + 4

// Position orders the changes of one key within one history. The zero value precedes every change.
type Position struct {
	// Time is the span time of a log entry, and Ordinal orders the changes in it.
	Time    time.Duration
	Ordinal uint32
}

// NewEndPosition returns the position that follows every change of the entry with spanTime.
func NewEndPosition(spanTime time.Duration) Position { return Position{spanTime, math.MaxUint32} }

// Compare orders two positions of one history.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Time, other.Time), cmp.Compare(p.Ordinal, other.Ordinal))
}

// IsBefore reports whether p precedes other.
func (p Position) IsBefore(other Position) bool { return p.Compare(other) < 0 }

// SelectLater returns the later of p and other.
func (p Position) SelectLater(other Position) Position {
	if p.IsBefore(other) {
		return other
	}
	return p
}

// Append encodes p so that the bytes sort as the positions do.
func (p Position) Append(buffer []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, uint64(p.Time)), p.Ordinal)
}

// DecodePosition requires at least PositionSize bytes.
func DecodePosition(encoded []byte) Position {
	return Position{time.Duration(binary.BigEndian.Uint64(encoded)), binary.BigEndian.Uint32(encoded[8:])}
}

// Segment states that a reader has passed the changes of Span up to and including Position.
type Segment struct {
	Span      routing.Span
	HistoryID uint64
	Position  Position
	// StartTime is set instead of HistoryID and Position until the reader has reached Span. It is the span time of the
	// reader's first call. The reader gets the earlier changes that are still retained, and must miss no later one.
	// If it is 0, the cell sets it.
	StartTime time.Duration
}

// unknownStartTime precedes every change, so the reader must miss none.
const unknownStartTime = time.Nanosecond

// HasStarted is false if the reader has not reached the span yet.
func (s Segment) HasStarted() bool { return s.Position != Position{} }

// GetRequiredPosition returns the position after which the reader must get every change.
func (s Segment) GetRequiredPosition() Position {
	if s.HasStarted() {
		return s.Position
	}
	return NewEndPosition(s.StartTime)
}

// Cursor is sorted, and its spans are disjoint. No method modifies it.
type Cursor []Segment

// Open returns the part of encoded in span, all of which it must cover. Without any byte, the result has not started.
func Open(encoded []byte, span routing.Span) (Cursor, error) {
	if len(encoded) == 0 {
		return Cursor{{Span: span}}, nil
	}
	parsed, err := Parse(encoded)
	if err != nil {
		return nil, err
	}
	clipped, next := parsed.Clip(span), span.Start()
	for _, segment := range clipped {
		if segment.Span.Start() == next {
			next = segment.Span.End()
		}
	}
	if next != span.End() {
		return nil, fmt.Errorf("cursor has no position for %v, expected one of the same bucket, keys or span", next)
	}
	return clipped, nil
}

// Parse decodes a result of Encode, or the concatenation of several whose spans are disjoint.
func Parse(encoded []byte) (parsed Cursor, _ error) {
	for remaining := encoded; len(remaining) > 0; {
		body, size := protowire.ConsumeBytes(remaining)
		if isRegionMarker(body) {
			remaining = remaining[size:]
			continue
		}
		segment, err := decodeSegment(body)
		if err != nil {
			return nil, fmt.Errorf("cursor is %.32x, expected a next_cursor or change_cursor: %w", encoded, err)
		}
		parsed, remaining = append(parsed, segment), remaining[size:]
	}
	slices.SortFunc(parsed, func(a, b Segment) int { return routing.CompareStarts(a.Span, b.Span) })
	for i := 1; i < len(parsed); i++ {
		if parsed[i-1].Span.Overlaps(parsed[i].Span) {
			return nil, fmt.Errorf("cursor has two positions for %v, expected one", parsed[i].Span.Start())
		}
	}
	return parsed.coalesce(), nil
}

// An encoded segment has a length prefix, these fixed fields, the two object keys and a checksum. With the zero
// position, the field of the history ID holds the start time, which protocol version 5 passes on and ignores.
const (
	formatVersion   = 1
	fixedFieldsSize = 1 + 2*routing.KeySize + 8 + PositionSize
)

// Encode returns the form of c in the API.
func (c Cursor) Encode() (encoded []byte) {
	var body []byte
	for _, segment := range c {
		body = append(append(append(body[:0], formatVersion), segment.Span.First[:]...), segment.Span.Last[:]...)
		historyField := segment.HistoryID
		if !segment.HasStarted() {
			historyField = uint64(segment.StartTime)
		}
		body = segment.Position.Append(binary.BigEndian.AppendUint64(body, historyField))
		body = append(protowire.AppendString(body, segment.Span.StartKey), segment.Span.EndKey...)
		encoded = protowire.AppendBytes(encoded, binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body)))
	}
	return encoded
}

func decodeSegment(encoded []byte) (segment Segment, err error) {
	size := len(encoded) - crc32.Size
	if size <= fixedFieldsSize || encoded[0] != formatVersion ||
		crc32.ChecksumIEEE(encoded[:size]) != binary.BigEndian.Uint32(encoded[size:]) {
		return Segment{}, errors.New("its length, version or checksum is wrong")
	}
	fields, keys := encoded[1:fixedFieldsSize], encoded[fixedFieldsSize:size]
	segment.HistoryID = binary.BigEndian.Uint64(fields[2*routing.KeySize:])
	segment.Position = DecodePosition(fields[2*routing.KeySize+8:])
	if !segment.HasStarted() {
		segment.HistoryID, segment.StartTime = 0, max(time.Duration(segment.HistoryID), 0)
	}
	startKey, startSize := protowire.ConsumeString(keys)
	if startSize < 0 || segment.Position.Time < 0 {
		return Segment{}, errors.New("a field is out of range")
	}
	span := routing.Span{
		First: routing.Key(fields), Last: routing.Key(fields[routing.KeySize:]),
		StartKey: startKey, EndKey: string(keys[startSize:]),
	}
	segment.Span, err = routing.ParseSpan(span.Proto())
	return segment, err
}

// findOverlapping returns the indexes of the segments that overlap span, from first up to but not including end.
func (c Cursor) findOverlapping(span routing.Span) (first, end int) {
	first, _ = slices.BinarySearchFunc(c, span.Start(), func(segment Segment, start routing.Position) int {
		return cmp.Or(segment.Span.End().Compare(start), -1)
	})
	for end = first; end < len(c) && c[end].Span.Overlaps(span); {
		end++
	}
	return first, end
}

// Clip returns the part of c in span.
func (c Cursor) Clip(span routing.Span) Cursor {
	first, end := c.findOverlapping(span)
	clipped := slices.Clone(c[first:end])
	for i := range clipped {
		clipped[i].Span, _ = clipped[i].Span.Intersect(span)
	}
	return clipped
}

// Replace returns c with the positions of replacements, whose spans must be adjacent.
func (c Cursor) Replace(replacements ...Segment) Cursor {
	span := routing.NewSpan(replacements[0].Span.Start(), replacements[len(replacements)-1].Span.End())
	first, end := c.findOverlapping(span)
	var before, after Cursor
	if first < end && c[first].Span.Start().Compare(span.Start()) < 0 {
		before = c.Clip(routing.NewSpan(c[first].Span.Start(), span.Start()))
	}
	if first < end && c[end-1].Span.End().Compare(span.End()) > 0 {
		after = c.Clip(routing.NewSpan(span.End(), c[end-1].Span.End()))
	}
	return slices.Concat(c[:first], before, replacements, after, c[end:]).coalesce()
}

// RewindToOldest returns the cursor of a reader that starts at the oldest changes, when c is at the latest ones.
func (c Cursor) RewindToOldest() Cursor {
	rewound := make(Cursor, len(c))
	for i, segment := range c {
		rewound[i] = Segment{Span: segment.Span, StartTime: segment.Position.Time}
	}
	return rewound.coalesce()
}

// coalesce joins adjacent segments with equal positions. It reuses the memory of c.
func (c Cursor) coalesce() Cursor {
	joined := c[:0]
	for _, segment := range c {
		if last := len(joined) - 1; last >= 0 && joined[last].Position == segment.Position &&
			joined[last].HistoryID == segment.HistoryID && joined[last].StartTime == segment.StartTime &&
			joined[last].Span.End() == segment.Span.Start() {
			joined[last].Span.Last, joined[last].Span.EndKey = segment.Span.Last, segment.Span.EndKey
		} else {
			joined = append(joined, segment)
		}
	}
	return joined
}
