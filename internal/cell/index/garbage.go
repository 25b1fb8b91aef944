package index

import (
	"encoding/binary"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// maxChunkItemCount keeps an item's ordinal in one byte, and bounds what an
// acknowledgement rewrites.
const maxChunkItemCount = 256

// garbageChunk holds the garbage that one batch created under a routing key.
// Chunks sort by sequence, and therefore by spanTime.
//
// Invariant: every location that Evaluate has been offered is in exactly one
// version, open upload or chunk until it is acknowledged. Each function that
// removes a reference calls one of the discard methods.
type garbageChunk struct {
	// The times of the chunk's last mutation.
	spanTime   time.Duration
	wallTimeMs int64
	items      []garbageItem
}

// garbageItem is one location or, if upload is not 0, the remaining parts of
// that upload. Each location is delivered as a record of its own.
type garbageItem struct {
	// ordinal identifies the item in its chunk, also after others are removed.
	ordinal    byte
	generation uint64
	records    tally
	upload     sequence
	location   []byte
}

func (c *garbageChunk) encode(buffer []byte) []byte {
	buffer = appendInteger(appendInteger(buffer, c.spanTime), c.wallTimeMs)
	for i := range c.items {
		buffer = c.items[i].encode(buffer)
	}
	return buffer
}

func (i *garbageItem) encode(buffer []byte) []byte {
	buffer = i.records.encode(appendInteger(append(buffer, i.ordinal), i.generation))
	return appendField(appendInteger(buffer, i.upload), i.location)
}

// decode overwrites c and reuses its items. Locations alias encoded.
func (c *garbageChunk) decode(encoded []byte) error {
	d := decoder{remaining: encoded}
	*c = garbageChunk{spanTime: time.Duration(d.readInteger()), wallTimeMs: d.readInteger(), items: c.items[:0]}
	for d.hasMore() {
		c.items = append(c.items, garbageItem{
			ordinal:    d.readByte(),
			generation: d.readUnsigned(),
			records:    d.readTally(),
			upload:     d.readSequence(),
			location:   d.readField(),
		})
	}
	return d.finish("garbage chunk", encoded)
}

// recordID identifies a garbage record. It also serves as the cursor of a scan.
type recordID struct {
	routingKey routing.Key
	chunk      sequence
	ordinal    byte
	// partNumber is 0 for an item that is one location.
	partNumber int32
}

const recordIDSize = routing.KeySize + 8 + 1 + 2

func (id recordID) encode() []byte {
	encoded := append(make([]byte, 0, recordIDSize), id.routingKey[:]...)
	encoded = append(binary.BigEndian.AppendUint64(encoded, uint64(id.chunk)), id.ordinal)
	return binary.BigEndian.AppendUint16(encoded, uint16(id.partNumber))
}

func parseRecordID(field string, encoded []byte) (recordID, error) {
	if len(encoded) != recordIDSize {
		return recordID{}, newInvalidArgument("%s has %d bytes, expected the %d that FetchGarbage returns", field, len(encoded), recordIDSize)
	}
	suffix := encoded[routing.KeySize:]
	id := recordID{routing.Key(encoded), sequence(binary.BigEndian.Uint64(suffix)), suffix[8], int32(binary.BigEndian.Uint16(suffix[9:]))}
	if id.partNumber > maxPartNumber {
		return recordID{}, newInvalidArgument("%s is %x, expected a value that FetchGarbage returned", field, encoded)
	}
	return id, nil
}

// discardOfferedLocation records the location of a rejected request.
func (b *bucketWriter) discardOfferedLocation(request *cellindexv1.Request) {
	generation := b.generation
	if label := request.BucketID(); label != "" {
		if id, err := parseBucketID(label); err == nil && id.routingKey == b.routingKey {
			generation = id.generation
		}
	}
	switch body := request.GetBody().(type) {
	case *cellindexv1.Request_PutObject:
		b.discardLocation(generation, body.PutObject.Location, body.PutObject.Size)
	case *cellindexv1.Request_UploadPart:
		b.discardLocation(generation, body.UploadPart.Location, body.UploadPart.Size)
	}
}

func (b *bucketWriter) discardVersion(removed *version) {
	if removed.partCount == 0 {
		b.discardLocation(b.generation, removed.location, removed.size)
		return
	}
	b.writer.Delete(encodePartKey(b.routingKey, removed.upload, manifestPartNumber))
	b.discardParts(removed.upload, tally{removed.partCount, removed.size})
}

func (b *bucketWriter) discardLocation(generation uint64, location []byte, size int64) {
	if len(location) > 0 {
		b.addGarbage(garbageItem{generation: generation, records: tally{1, size}, location: location})
	}
}

func (b *bucketWriter) discardParts(upload sequence, parts tally) {
	if parts.count > 0 {
		b.addGarbage(garbageItem{generation: b.generation, records: parts, upload: upload})
	}
}

func (b *bucketWriter) addGarbage(item garbageItem) {
	item.ordinal = byte(b.pendingGarbageCount)
	b.pendingGarbage = item.encode(b.pendingGarbage)
	b.usage.garbage.add(item.records)
	if b.pendingGarbageCount++; b.pendingGarbageCount == maxChunkItemCount {
		b.flushGarbage()
	}
}

func (b *bucketWriter) flushGarbage() {
	if b.pendingGarbageCount == 0 {
		return
	}
	header := garbageChunk{spanTime: b.spanTime, wallTimeMs: b.wallTimeMs}
	storageKey := encodeSequenceKey(garbageKeyspace, b.routingKey, b.allocateSequence())
	b.set(storageKey, append(header.encode(b.valueBuffer), b.pendingGarbage...))
	b.pendingGarbage, b.pendingGarbageCount = b.pendingGarbage[:0], 0
}
