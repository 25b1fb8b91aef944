package index

import (
	"cmp"
	"fmt"
	"math"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/changecursor"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

const changeFeedProtocolVersion = peerpb.ProtocolV5

// feedState is the part of a bucketRecord that describes the partition's changes. A deleted bucket keeps it.
type feedState struct {
	// isEnabled agrees with the configuration of an existing bucket. hasBeenEnabled is never cleared.
	isEnabled, hasBeenEnabled bool
	// last is at or after the position of every stored change.
	last changePosition
	// size is that of all stored items, of which secondSize is in the second stream of a transfer.
	size, secondSize int64
	// encodedFloors is an encoded changeFloors or overflowMarker, so that a write need not decode it.
	encodedFloors []byte
}

func (f *feedState) encode(buffer []byte) []byte {
	return appendField(appendInteger(appendInteger(f.last.Append(buffer), f.size), f.secondSize), f.encodedFloors)
}

func (f *feedState) readPositions(d *decoder) {
	f.last, f.size, f.secondSize = d.readChangePosition(), d.readInteger(), d.readInteger()
	f.encodedFloors = d.readField()
}

func (d *decoder) readChangePosition() (position changePosition) {
	if encoded := d.readBytes(changecursor.PositionSize); encoded != nil {
		position = changecursor.DecodePosition(encoded)
	}
	return position
}

func (b *bucketWriter) putBucketChangeFeed(
	request *cellindexv1.PutBucketChangeFeedRequest,
) (*cellindexv1.Response, error) {
	if b.protocolVersion < changeFeedProtocolVersion {
		return nil, newProtocolVersionError("a change feed", changeFeedProtocolVersion)
	}
	b.setChangeFeed(request.Enabled)
	return (&cellindexv1.PutBucketChangeFeedResponse{}).Envelope(), b.storeChangeFeedSetting()
}

// storeChangeFeedSetting follows setChangeFeed in the first partition.
func (b *bucketWriter) storeChangeFeedSetting() error {
	return b.updateConfiguration(func(next *cellindexv1.BucketConfiguration) *cellindexv1.BucketConfiguration {
		return next
	})
}

// setChangeFeed leaves no cursor valid from which a replay would not give the partition's versions.
func (b *bucketWriter) setChangeFeed(isEnabled bool) {
	if isEnabled == b.feed.isEnabled {
		return
	}
	if b.feed.hasBeenEnabled || b.usage.countVersions() > 0 {
		b.discardChanges()
	}
	b.feed.isEnabled, b.feed.hasBeenEnabled, b.modified = isEnabled, true, true
}

// discardChanges deletes the partition's changes, and invalidates every cursor.
func (b *bucketWriter) discardChanges() {
	if b.feed.size > 0 {
		b.deleteChangeStreams()
	}
	b.pendingChanges = pendingChanges{encoded: b.pendingChanges.encoded[:0]}
	b.feed.last, b.feed.size, b.feed.secondSize = getChunkEnd(b.allocateChunkPosition()), 0, 0
	b.storeFloors(changeFloors{ranges: []changeFloor{{position: b.feed.last}}})
}

// discardRepairedChanges also deletes what a split that a recovery has undone left under the partition's start.
func (b *bucketWriter) discardRepairedChanges() {
	b.deleteChangeStreams()
	if b.feed.size = 0; b.feed.hasBeenEnabled {
		b.discardChanges()
	}
}

func (b *bucketWriter) deleteChangeStreams() {
	_ = b.visitStreams(func(stream routing.Position) error {
		b.writer.DeleteRange(encodeChangeRange(stream, changePosition{}))
		return nil
	})
}

// encodeChangeRange contains the chunks of stream that can have a change at or after first.
func encodeChangeRange(stream routing.Position, first changePosition) kv.Range {
	return kv.Range{
		Start: appendChangeKey(nil, stream, getChunkStart(first)),
		End:   appendChangeKey(nil, stream, changePosition{Time: math.MaxInt64}),
	}
}

// changeVisitor gets a chunk that is valid only during the call. Its error is treated as by kv.Scan.
type changeVisitor func(start changePosition, chunk *changeChunk) error

// scanChanges visits the chunks of one or two streams in order, from the one that can contain first.
func scanChanges(reader kv.Reader, first changePosition, streams []routing.Position, visit changeVisitor) error {
	var chunk changeChunk
	visitPair := func(suffix, value, secondValue []byte) error {
		if len(suffix) != changecursor.PositionSize {
			return newCorruptionError("change key", suffix)
		}
		chunk.items = chunk.items[:0]
		if err := cmp.Or(chunk.addEncoded(value), chunk.addEncoded(secondValue)); err != nil {
			return err
		}
		return visit(changecursor.DecodePosition(suffix), &chunk)
	}
	var sides [2]scanSide
	for i, stream := range streams {
		bounds := encodeChangeRange(stream, first)
		sides[i] = scanSide{reader, bounds, len(bounds.Start) - changecursor.PositionSize}
	}
	if len(streams) == 2 {
		return scanPairs(sides, visitPair)
	}
	bounds := encodeChangeRange(streams[0], first)
	return kv.Scan(reader, bounds, func(storageKey, value []byte) error {
		return visitPair(storageKey[len(bounds.Start)-changecursor.PositionSize:], value, nil)
	})
}

// listChangeStreams returns the streams that have a change of the partition.
func (b *bucketReader) listChangeStreams() []routing.Position {
	if b.feed.secondSize == 0 {
		return []routing.Position{b.getStart()}
	}
	return []routing.Position{b.getStart(), b.getPosition(b.transfer.boundary)}
}

// verifyChanges compares the sizes in the record with the streams.
func (b *bucketReader) verifyChanges(*usage) error {
	var sizes [2]int64
	streamCount := 0
	err := b.visitStreams(func(stream routing.Position) error {
		streamCount++
		return scanChanges(b.reader, changePosition{}, []routing.Position{stream},
			func(_ changePosition, chunk *changeChunk) error {
				sizes[streamCount-1] += chunk.sumItemSizes()
				return nil
			})
	})
	if expected := [2]int64{b.feed.size - b.feed.secondSize, b.feed.secondSize}; err == nil && sizes != expected {
		return fmt.Errorf("%w: the change streams of %s have %d bytes, expected %d",
			kv.ErrCorruption, b.formatName(), sizes, expected)
	}
	return err
}
