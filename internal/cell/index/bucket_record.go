package index

import (
	"errors"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// bucketRecord is the state of one routing key.
//
// Invariant: once written, the record is never deleted and its names never
// change. Deleting the bucket only clears exists. That keeps bucket IDs, version
// IDs and garbage record IDs unique, lets ResolveLocation answer for a deleted
// bucket, and lets nameCache work without invalidation.
type bucketRecord struct {
	account, name []byte
	exists        bool
	// versioning and hasObjectLock are copies from the configuration.
	versioning     cellindexv1.Bucket_Versioning
	hasObjectLock  bool
	generation     uint64
	creationTimeMs int64
	lastSequence   sequence
	usage          usage
	// delivered is stored only once a record has been delivered.
	delivered deliveredRange
	// The remaining fields are 0 before protocol version 4, and are stored only if one is not.
	// collectedTimeMs is the result of getCollectedTimeMs.
	collectedTimeMs int64
	// identifierOffset is added to Scope.MinIdentifier for each sequence.
	identifierOffset uint64
	// The remaining fields are stored only if rows is not legacyRows.
	rows rowEncoding
	// firstKeyedIDChunk is the first garbage chunk whose record IDs have the object key, or 0. It is set once,
	// so the ID of a record never changes.
	firstKeyedIDChunk sequence
}

// totals counts items and their total size.
type totals struct {
	count, bytes int64
}

func (t *totals) add(other totals)      { t.count, t.bytes = t.count+other.count, t.bytes+other.bytes }
func (t *totals) subtract(other totals) { t.add(totals{-other.count, -other.bytes}) }

func (t totals) encode(buffer []byte) []byte {
	return appendInteger(appendInteger(buffer, t.count), t.bytes)
}

func (d *decoder) readTotals() totals { return totals{d.readInteger(), d.readInteger()} }

// usage counts what is stored under a routing key.
type usage struct {
	current, noncurrent, parts, garbage             totals
	deleteMarkerCount, uploadCount, completionCount int64
}

func (r *bucketRecord) encode(buffer []byte) []byte {
	buffer = appendInteger(r.encodeHeader(buffer), r.lastSequence)
	for _, counted := range [...]totals{r.usage.current, r.usage.noncurrent, r.usage.parts, r.usage.garbage} {
		buffer = counted.encode(buffer)
	}
	buffer = appendInteger(buffer, r.usage.deleteMarkerCount)
	buffer = appendInteger(buffer, r.usage.uploadCount)
	buffer = appendInteger(buffer, r.usage.completionCount)
	switch {
	case r.rows != legacyRows:
		return appendInteger(append(r.encodeProtocolV4Fields(buffer), byte(r.rows)), r.firstKeyedIDChunk)
	case r.collectedTimeMs != 0 || r.identifierOffset != 0:
		return r.encodeProtocolV4Fields(buffer)
	case r.delivered != deliveredRange{}:
		return r.delivered.encode(buffer)
	default:
		return buffer
	}
}

func (r *bucketRecord) encodeProtocolV4Fields(buffer []byte) []byte {
	return appendInteger(appendInteger(r.delivered.encode(buffer), r.collectedTimeMs), r.identifierOffset)
}

// These flags share a byte of the header.
const (
	existsFlag     = 1 << 0
	objectLockFlag = 1 << 1
)

// encodeHeader appends the fields that no mutation of an object changes.
func (r *bucketRecord) encodeHeader(buffer []byte) []byte {
	buffer = appendField(appendField(buffer, r.account), r.name)
	flags := selectFlag(r.exists, existsFlag) | selectFlag(r.hasObjectLock, objectLockFlag)
	buffer = append(buffer, flags, byte(r.versioning))
	return appendInteger(appendInteger(buffer, r.generation), r.creationTimeMs)
}

// decode overwrites r. The names alias encoded.
func (r *bucketRecord) decode(encoded []byte) error {
	d := decoder{remaining: encoded}
	r.readHeader(&d)
	r.lastSequence = d.readSequence()
	r.usage = usage{
		current: d.readTotals(), noncurrent: d.readTotals(), parts: d.readTotals(), garbage: d.readTotals(),
		deleteMarkerCount: d.readInteger(), uploadCount: d.readInteger(), completionCount: d.readInteger(),
	}
	r.delivered, r.collectedTimeMs, r.identifierOffset = deliveredRange{}, 0, 0
	if d.hasMore() {
		r.delivered = d.readDeliveredRange()
	}
	if d.hasMore() {
		r.collectedTimeMs, r.identifierOffset = d.readInteger(), d.readUnsigned()
	}
	if r.rows, r.firstKeyedIDChunk = legacyRows, 0; d.hasMore() {
		r.rows, r.firstKeyedIDChunk = rowEncoding(d.readByte()), d.readSequence()
		if r.rows != mixedRows && r.rows != orderedRows {
			d.fail()
		}
	}
	return d.finish("bucket record", encoded)
}

// decodeHeader is like decode, but skips the fields from lastSequence on, which no listing returns.
func (r *bucketRecord) decodeHeader(encoded []byte) error {
	d := decoder{remaining: encoded}
	r.readHeader(&d)
	d.readRemainder()
	return d.finish("bucket record", encoded)
}

func (r *bucketRecord) readHeader(d *decoder) {
	r.account, r.name = d.readField(), d.readField()
	flags := d.readByte()
	r.exists, r.hasObjectLock = flags&existsFlag != 0, flags&objectLockFlag != 0
	r.versioning = cellindexv1.Bucket_Versioning(d.readByte())
	r.generation, r.creationTimeMs = d.readUnsigned(), d.readInteger()
}

// isStored reports whether the routing key has been bound to a name.
func (r *bucketRecord) isStored() bool { return len(r.name) > 0 }

// isVersioned includes suspended versioning.
func (r *bucketRecord) isVersioned() bool { return r.versioning != cellindexv1.Bucket_UNVERSIONED }

func (r *bucketRecord) existsIn(account string) bool { return r.exists && string(r.account) == account }

// checkNames rejects a request whose names hash to the routing key of other names.
func (r *bucketRecord) checkNames(account, name string) error {
	if r.isStored() && (string(r.account) != account || string(r.name) != name) {
		return cellindexv1.Errorf(cellindexv1.Error_ROUTING_KEY_COLLISION,
			"bucket %q of account %q has the routing key of another bucket; choose a different name", name, account)
	}
	return nil
}

// bucketReader reads the data under one routing key.
type bucketReader struct {
	bucketRecord
	reader     kv.Reader
	routingKey routing.Key
	// keyBuffer is empty. Its capacity holds the storage key of one read or write.
	keyBuffer []byte
}

// load reads the bucket record, which is zero if none is stored.
func (b *bucketReader) load(reader kv.Reader, routingKey routing.Key) error {
	*b = bucketReader{reader: reader, routingKey: routingKey, keyBuffer: b.keyBuffer}
	encoded, found, err := reader.Get(encodeBucketKey(routingKey))
	if err != nil || !found {
		return err
	}
	return b.decode(encoded)
}

// decodeScanned sets b from an entry of the bucket keyspace.
func (b *bucketReader) decodeScanned(storageKey, value []byte) error {
	return errors.Join(b.decodeKey(storageKey), b.decode(value))
}

func (b *bucketReader) decodeKey(storageKey []byte) error {
	if len(storageKey) != keyPrefixSize {
		return newCorruptionError("bucket key", storageKey)
	}
	b.routingKey = routing.Key(storageKey[1:])
	return nil
}

func (b *bucketReader) id() bucketID { return bucketID{b.routingKey, b.generation} }

func (b *bucketReader) toListed() listedBucket {
	return listedBucket{name: string(b.name), id: b.id(), creationTimeMs: b.creationTimeMs, versioning: b.versioning}
}

// open loads the bucket with the given names, which must exist.
func (b *bucketReader) open(reader kv.Reader, routingKey routing.Key, account, name string) error {
	if err := b.load(reader, routingKey); err != nil {
		return err
	}
	if err := b.checkNames(account, name); err != nil || b.exists {
		return err
	}
	return newNoSuchBucket(account, name)
}
