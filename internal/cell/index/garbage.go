package index

import (
	"cmp"
	"encoding/binary"
	"time"
	"unicode/utf8"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// maxChunkItemCount keeps an item's ordinal in one byte, and bounds what an
// acknowledgement rewrites.
const maxChunkItemCount = 256

// garbageChunk holds the garbage that one batch created in a partition. Chunks sort by sequence, and
// therefore by spanTime, except after a merge. Items sort by ordinal and then by key.
//
// Invariant: every location that Evaluate has been offered is in at least one
// version, open upload or chunk until it is acknowledged. Each function that
// removes a reference calls one of the discard methods. Those read nothing, so
// FetchGarbage decides whether the reference was the key's last.
type garbageChunk struct {
	// spanTime and wallTimeMs are the times of the chunk's last mutation.
	spanTime   time.Duration
	wallTimeMs int64
	items      []garbageItem
}

// garbageItem is one location or, if upload is not 0, the remaining parts of
// that upload. Each location is delivered as a record of its own.
type garbageItem struct {
	// ordinal and key identify the item in its chunk, also after others are removed.
	ordinal    byte
	generation uint64
	records    totals
	upload     sequence
	location   []byte
	// key is the object key that held the reference. It is empty in format version 1.
	key []byte
}

func (c *garbageChunk) encode(buffer []byte) []byte {
	buffer = appendInteger(appendInteger(buffer, c.spanTime), c.wallTimeMs)
	for i := range c.items {
		buffer = c.items[i].encode(buffer)
	}
	return buffer
}

// keyMarker precedes the key of an item. The record count that otherwise has its position is never 0.
const keyMarker = 0

func (i *garbageItem) encode(buffer []byte) []byte {
	buffer = appendInteger(append(buffer, i.ordinal), i.generation)
	if i.hasKey() {
		buffer = appendField(append(buffer, keyMarker), i.key)
	}
	return appendField(appendInteger(i.records.encode(buffer), i.upload), i.location)
}

func (d *decoder) readGarbageItem() garbageItem {
	item := garbageItem{ordinal: d.readByte(), generation: d.readUnsigned()}
	item.records.count = d.readInteger()
	if item.records.count == keyMarker {
		item.key, item.records.count = d.readField(), d.readInteger()
	}
	item.records.bytes, item.upload, item.location = d.readInteger(), d.readSequence(), d.readField()
	return item
}

func (i *garbageItem) hasKey() bool { return len(i.key) > 0 }

// decode overwrites c and reuses its items. Locations alias encoded.
func (c *garbageChunk) decode(encoded []byte) error {
	d := decoder{remaining: encoded}
	c.readHeader(&d)
	for d.hasMore() {
		c.items = append(c.items, d.readGarbageItem())
	}
	return d.finish("garbage chunk", encoded)
}

func (c *garbageChunk) readHeader(d *decoder) {
	*c = garbageChunk{spanTime: time.Duration(d.readInteger()), wallTimeMs: d.readInteger(), items: c.items[:0]}
}

// readChunk returns no items if storageKey is absent.
func readChunk(reader kv.Reader, storageKey []byte) (chunk garbageChunk, _ error) {
	encoded, found, err := reader.Get(storageKey)
	if !found {
		return chunk, err
	}
	err = chunk.decode(encoded)
	return chunk, err
}

// writeChunk deletes a chunk without items. It returns the size of the value that it wrote.
func (b *bucketWriter) writeChunk(storageKey []byte, chunk *garbageChunk) int {
	if len(chunk.items) == 0 {
		b.writer.Delete(storageKey)
		return 0
	}
	encoded := chunk.encode(b.valueBuffer)
	b.set(storageKey, encoded)
	return len(encoded)
}

// scanChunks visits the chunks in bounds with their encoded sizes, and treats the error of visit like kv.Scan.
func scanChunks(reader kv.Reader, bounds kv.Range, visit func(_ sequence, _ *garbageChunk, size int) error) error {
	var chunk garbageChunk
	return kv.Scan(reader, bounds, func(storageKey, value []byte) error {
		_, number, err := decodeChunkKey(storageKey)
		if err = cmp.Or(err, chunk.decode(value)); err != nil {
			return err
		}
		return visit(number, &chunk, len(value))
	})
}

// recordID identifies a garbage record among those of its object key.
type recordID struct {
	routingKey routing.Key
	chunk      sequence
	ordinal    byte
	// partNumber is 0 for an item that is one location.
	partNumber int32
}

// acknowledgedID is a record_id of the API. From bucketRecord.firstKeyedIDChunk on it ends with the object key,
// which selects the partition of a bucket. One without the key names the record of any key in the first partition.
type acknowledgedID struct {
	recordID
	key []byte
}

func (id acknowledgedID) getPosition() routing.Position {
	return routing.Position{Key: id.routingKey, ObjectKey: string(id.key)}
}

const (
	recordPositionSize = 8 + 1 + 2
	recordIDSize       = routing.KeySize + recordPositionSize
)

func (id recordID) encode() []byte { return id.encodeWithKey("") }

func (id recordID) encodeWithKey(key string) []byte {
	encoded := append(make([]byte, 0, recordIDSize+len(key)), id.routingKey[:]...)
	return append(id.position().encode(encoded), key...)
}

func (p recordPosition) encode(buffer []byte) []byte {
	buffer = append(binary.BigEndian.AppendUint64(buffer, uint64(p.chunk)), p.ordinal)
	return binary.BigEndian.AppendUint16(buffer, uint16(p.partNumber))
}

// parseAcknowledgedID returns a key that aliases encoded.
func parseAcknowledgedID(encoded []byte) (acknowledgedID, error) {
	const field = "an entry of record_ids"
	keyOffset := min(len(encoded), recordIDSize)
	id, err := parseRecordID(field, encoded[:keyOffset])
	key := encoded[keyOffset:]
	if err == nil && (len(key) > maxKeySize || !utf8.Valid(key)) {
		err = newInvalidArgument("%s is %.64x, expected a value that FetchGarbage returned", field, encoded)
	}
	return acknowledgedID{id, key}, err
}

func parseRecordID(field string, encoded []byte) (recordID, error) {
	if len(encoded) != recordIDSize {
		return recordID{}, newInvalidArgument(
			"%s has %d bytes, expected the %d that FetchGarbage returns",
			field,
			len(encoded),
			recordIDSize,
		)
	}
	suffix := encoded[routing.KeySize:]
	id := recordID{
		routing.Key(encoded),
		sequence(binary.BigEndian.Uint64(suffix)),
		suffix[8],
		int32(binary.BigEndian.Uint16(suffix[9:])),
	}
	if id.partNumber > maxPartNumber {
		return recordID{}, newInvalidArgument("%s is %x, expected a value that FetchGarbage returned", field, encoded)
	}
	return id, nil
}

// offer is the location that a request asks the index to reference, if any.
type offer struct {
	key      string
	location []byte
	size     int64
}

// findOffer requires a mutation.
func findOffer(request *cellindexv1.Request) offer { return findMethod(request).findOffer(request) }

func findNoOffer[M cellindexv1.RequestBody](M) offer { return offer{} }

func findPutOffer(m *cellindexv1.PutObjectRequest) offer { return offer{m.Key, m.Location, m.Size} }

func findPartOffer(m *cellindexv1.UploadPartRequest) offer { return offer{m.Key, m.Location, m.Size} }

func findUpdateOffer(m *cellindexv1.UpdateObjectLocationRequest) offer {
	return offer{key: m.Key, location: m.Location}
}

// FindOfferedLocation returns the location that a mutation asks the index to reference, or nil.
func FindOfferedLocation(request *cellindexv1.Request) []byte { return findOffer(request).location }

// discardOffer records the location of a rejected request, whose bucket_id is requestedID.
func (b *bucketWriter) discardOffer(rejected offer, requestedID string) {
	// The caller can offer it to the standby's owner.
	if len(rejected.location) == 0 || b.isStandby() || b.hasLostDemotion(b.demotionCheck) {
		return
	}
	item := garbageItem{generation: b.generation, records: totals{1, rejected.size}, location: rejected.location}
	if id, err := parseBucketID(requestedID); err == nil && id.routingKey == b.routingKey {
		item.generation = id.generation
	}
	b.addGarbage(rejected.key, item)
}

func (b *bucketWriter) discardVersion(key string, removed *version) {
	b.recordReleaseTime(removed)
	if removed.partCount == 0 {
		b.discardLocation(key, removed.location, removed.size)
		return
	}
	b.openParts(key, removed.upload).encodeKeys(manifestPartNumber).deleteRow(b.writer)
	parts := totals{removed.partCount, removed.size}
	b.addGarbage(key, garbageItem{generation: b.getReleaseGeneration(), records: parts, upload: removed.upload})
}

func (b *bucketWriter) discardLocation(key string, location []byte, size int64) {
	if len(location) > 0 {
		generation := b.getReleaseGeneration()
		b.addGarbage(key, garbageItem{generation: generation, records: totals{1, size}, location: location})
	}
}

// discardParts takes a result of newAbortedParts.
func (b *bucketWriter) discardParts(aborted garbageItem) {
	if aborted.records.count > 0 {
		b.addGarbage(string(aborted.key), aborted)
	}
}

func (b *bucketWriter) addGarbage(key string, item garbageItem) {
	b.startCollectedTime()
	if b.pendingGarbageCount == 0 {
		b.pendingChunk = b.allocateSequence()
		if b.firstKeyedIDChunk == 0 && b.isRegionUpgraded && b.rows != legacyRows {
			b.firstKeyedIDChunk = b.pendingChunk
		}
	}
	item.ordinal, item.key = byte(b.pendingGarbageCount), append(b.valueBuffer, key...)
	b.pendingReleases = append(b.pendingReleases, newRelease(key, b.pendingChunk, &item))
	b.pendingGarbage = item.encode(b.pendingGarbage)
	b.addUsage(key, &usage{garbage: item.records})
	b.pendingGarbageCount++
	if b.pendingGarbageCount == maxChunkItemCount {
		b.flushGarbage()
	}
}

func (b *bucketWriter) flushGarbage() {
	if b.pendingGarbageCount == 0 {
		return
	}
	header := garbageChunk{spanTime: b.spanTime, wallTimeMs: b.wallTimeMs}
	if b.isDividing() {
		b.writeDividedGarbage(header)
	} else {
		b.set(encodeChunkKey(b.getStart(), b.pendingChunk), append(header.encode(b.valueBuffer), b.pendingGarbage...))
	}
	b.pendingGarbage, b.pendingGarbageCount = b.pendingGarbage[:0], 0
}
