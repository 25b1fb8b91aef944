package index

import (
	"errors"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// totals counts items and their total size.
type totals struct {
	count, bytes int64
}

func (t *totals) add(other totals)      { t.count, t.bytes = t.count+other.count, t.bytes+other.bytes }
func (t *totals) subtract(other totals) { t.add(other.multiply(-1)) }

func (t totals) multiply(factor int64) totals { return totals{factor * t.count, factor * t.bytes} }

func (t totals) encode(buffer []byte) []byte {
	return appendInteger(appendInteger(buffer, t.count), t.bytes)
}

func (d *decoder) readTotals() totals { return totals{d.readInteger(), d.readInteger()} }

// usage counts what is stored in a partition.
type usage struct {
	current, noncurrent, parts, garbage             totals
	deleteMarkerCount, uploadCount, completionCount int64
	// classes is stored apart from the other fields, and only if it is not zero.
	classes classBreakdown
}

func (u *usage) add(other *usage) { u.addMultiple(other, +1) }

// subtract returns the difference, and leaves u unchanged.
func (u *usage) subtract(other *usage) usage {
	difference := *u
	difference.addMultiple(other, -1)
	return difference
}

func (u *usage) addMultiple(other *usage, sign int64) {
	u.addVersions(other, sign)
	u.parts.add(other.parts.multiply(sign))
	u.garbage.add(other.garbage.multiply(sign))
	u.deleteMarkerCount += sign * other.deleteMarkerCount
	u.uploadCount += sign * other.uploadCount
	u.completionCount += sign * other.completionCount
}

func (u *usage) encode(buffer []byte) []byte {
	for _, counted := range [...]totals{u.current, u.noncurrent, u.parts, u.garbage} {
		buffer = counted.encode(buffer)
	}
	return appendInteger(appendInteger(appendInteger(buffer, u.deleteMarkerCount), u.uploadCount), u.completionCount)
}

func (d *decoder) readUsage() usage {
	return usage{
		current: d.readTotals(), noncurrent: d.readTotals(), parts: d.readTotals(), garbage: d.readTotals(),
		deleteMarkerCount: d.readInteger(), uploadCount: d.readInteger(), completionCount: d.readInteger(),
	}
}

func (r *bucketRecord) encode(buffer []byte) []byte {
	buffer = r.usage.encode(appendInteger(r.encodeHeader(buffer), r.lastSequence))
	if r.feed.hasBeenEnabled {
		buffer = r.feed.encode(buffer)
	}
	if r.hasProtocolV6Fields() {
		buffer = r.finishedRestore.encode(r.reservedRestore.encode(r.lastMerge.encode(buffer)))
		buffer = r.deletedStandby.encode(appendField(buffer, []byte(r.standbyHolds)))
		buffer = appendInteger(appendInteger(r.recoveries.encode(buffer), r.returnedFromRole), r.returnedToRole)
		buffer = appendField(buffer, r.classRowCursor)
	}
	switch {
	case r.hasBeenSplit:
		return r.encodePartitionFields(r.encodeProtocolV5Fields(buffer))
	case r.rows != legacyRows:
		return r.encodeProtocolV5Fields(buffer)
	case r.collectedTimeMs != 0 || r.identifierOffset != 0:
		return r.encodeProtocolV4Fields(buffer)
	case r.delivered != deliveredRange{}:
		return r.delivered.encode(buffer)
	default:
		return buffer
	}
}

func (r *bucketRecord) hasProtocolV6Fields() bool {
	return r.lastMerge.sequence != 0 || r.reservedRestore.id != 0 || r.finishedRestore.id != 0 ||
		len(r.standbyHolds) > 0 || r.deletedStandby.generation != 0 || !r.recoveries.isZero() ||
		r.returnedToRole != 0 || r.classRowCursor != ""
}

// These flags share a byte with the rowEncoding.
const (
	classesFlag     = 1 << 6
	classCursorFlag = 1 << 7
)

func (r *bucketRecord) encodeProtocolV5Fields(buffer []byte) []byte {
	flags := selectFlag(!r.usage.classes.isZero(), classesFlag) | selectFlag(r.classCursor != "", classCursorFlag)
	buffer = appendInteger(append(r.encodeProtocolV4Fields(buffer), byte(r.rows)|flags), r.firstKeyedIDChunk)
	if flags&classesFlag != 0 {
		buffer = r.usage.classes.encode(buffer)
	}
	if flags&classCursorFlag != 0 {
		buffer = appendField(buffer, r.classCursor)
	}
	return buffer
}

func (r *bucketRecord) readProtocolV5Fields(d *decoder) {
	flags := d.readByte()
	r.rows, r.firstKeyedIDChunk = rowEncoding(flags&^(classesFlag|classCursorFlag)), d.readSequence()
	if flags&classesFlag != 0 {
		r.usage.classes = d.readClassBreakdown()
	}
	if flags&classCursorFlag != 0 {
		r.classCursor = d.readString()
	}
	if r.rows > orderedRows || (r.rows == legacyRows && !d.hasMore()) {
		d.fail()
	}
}

func (r *bucketRecord) encodeProtocolV4Fields(buffer []byte) []byte {
	return appendInteger(appendInteger(r.delivered.encode(buffer), r.collectedTimeMs), r.identifierOffset)
}

// These flags share a byte of the header.
const (
	existsFlag     = 1 << 0
	objectLockFlag = 1 << 1
	documentsFlag  = 1 << 2
	feedFlag       = 1 << 3
	feedStateFlag  = 1 << 4
	protocolV6Flag = 1 << 5
	standbyFlag    = 1 << 7
)

// encodeHeader appends the fields that no mutation of an object changes.
func (r *bucketRecord) encodeHeader(buffer []byte) []byte {
	buffer = appendField(appendField(buffer, r.account), r.name)
	flags := selectFlag(r.exists, existsFlag) | selectFlag(r.hasObjectLock, objectLockFlag)
	hasStandbyFields := r.hasStandbyFields()
	flags |= selectFlag(hasStandbyFields, standbyFlag) | selectFlag(r.hasProtocolV6Fields(), protocolV6Flag)
	flags |= selectFlag(r.feed.isEnabled, feedFlag) | selectFlag(r.feed.hasBeenEnabled, feedStateFlag)
	buffer = append(buffer, flags|selectFlag(r.documentRevision != 0, documentsFlag), byte(r.versioning))
	if hasStandbyFields {
		buffer = r.encodeStandbyFields(buffer)
	}
	if r.hasObjectLock {
		buffer = r.defaultRetention.encode(buffer)
	}
	if r.documentRevision != 0 {
		buffer = appendInteger(buffer, r.documentRevision)
	}
	return appendInteger(appendInteger(buffer, r.generation), r.creationTimeMs)
}

// decode overwrites r. The names alias encoded.
func (r *bucketRecord) decode(encoded []byte) error {
	*r = bucketRecord{}
	d := decoder{remaining: encoded}
	flags := r.readHeader(&d)
	r.lastSequence, r.usage = d.readSequence(), d.readUsage()
	if r.feed.hasBeenEnabled {
		r.feed.readPositions(&d)
	}
	if flags&protocolV6Flag != 0 {
		r.lastMerge = d.readMergeRecord()
		r.reservedRestore, r.finishedRestore = d.readRestoreReference(), d.readRestoreReference()
		r.standbyHolds, r.deletedStandby = d.readField(), d.readDeletedStandby()
		r.recoveries, r.returnedFromRole, r.returnedToRole = d.readRecoveryRecord(), d.readUnsigned(), d.readUnsigned()
		r.classRowCursor = d.readString()
	}
	if d.hasMore() {
		r.delivered = d.readDeliveredRange()
	}
	if d.hasMore() {
		r.collectedTimeMs, r.identifierOffset = d.readInteger(), d.readUnsigned()
	}
	if d.hasMore() {
		r.readProtocolV5Fields(&d)
	}
	if d.hasMore() {
		r.readPartitionFields(&d)
	}
	return d.finish("bucket record", encoded)
}

// decodeHeader is like decode, but skips the fields from lastSequence on, which no listing returns.
func (r *bucketRecord) decodeHeader(encoded []byte) error {
	*r = bucketRecord{}
	d := decoder{remaining: encoded}
	r.readHeader(&d)
	d.readRemainder()
	return d.finish("bucket record", encoded)
}

func (r *bucketRecord) readHeader(d *decoder) (flags byte) {
	r.account, r.name = d.readField(), d.readField()
	flags = d.readByte()
	r.exists, r.hasObjectLock = flags&existsFlag != 0, flags&objectLockFlag != 0
	r.feed = feedState{isEnabled: flags&feedFlag != 0, hasBeenEnabled: flags&feedStateFlag != 0}
	r.versioning = cellindexv1.Bucket_Versioning(d.readByte())
	if flags&standbyFlag != 0 {
		r.readStandbyFields(d)
	}
	if r.hasObjectLock {
		r.defaultRetention = d.readRetentionRule()
	}
	if flags&documentsFlag != 0 {
		r.documentRevision = d.readUnsigned()
	}
	r.generation, r.creationTimeMs = d.readUnsigned(), d.readInteger()
	return flags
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

// bucketReader reads the data of one partition.
type bucketReader struct {
	bucketRecord
	reader     kv.Reader
	routingKey routing.Key
	// start is the lowest object key of the partition.
	start string
	// keyBuffer is empty. Its capacity holds the storage key of one read or write.
	keyBuffer []byte
	// publishedConfiguration, unless it is nil, takes the place of the stored one.
	publishedConfiguration *cellindexv1.BucketConfiguration
}

// loadRecord reads the record of the partition at start, which is zero if none is stored.
func (b *bucketReader) loadRecord(reader kv.Reader, start routing.Position) error {
	*b = bucketReader{reader: reader, routingKey: start.Key, start: start.ObjectKey, keyBuffer: b.keyBuffer}
	encoded, found, err := reader.Get(encodeBucketKey(start))
	if err != nil || !found {
		return err
	}
	return b.decode(encoded)
}

// load is loadRecord for a call, which needs a record that describes partition.
func (b *bucketReader) load(reader kv.Reader, partition routing.Span) error {
	if err := b.loadRecord(reader, partition.Start()); err != nil {
		return err
	}
	return b.checkBounds(partition)
}

// decodeScanned sets b from an entry of the bucket keyspace.
func (b *bucketReader) decodeScanned(storageKey, value []byte) error {
	return errors.Join(b.decodeKey(storageKey), b.decode(value))
}

func (b *bucketReader) decodeKey(storageKey []byte) error {
	if len(storageKey) < keyPrefixSize {
		return newCorruptionError("bucket key", storageKey)
	}
	b.routingKey, b.start = routing.Key(storageKey[1:]), string(storageKey[keyPrefixSize:])
	return nil
}

func (b *bucketReader) id() bucketID { return bucketID{b.routingKey, b.generation} }

func (b *bucketReader) toListed() listedBucket {
	return listedBucket{name: string(b.name), id: b.id(), creationTimeMs: b.creationTimeMs, versioning: b.versioning}
}

// open loads the bucket with the given names, which must exist.
func (b *bucketReader) open(reader kv.Reader, partition routing.Span, account, name string) error {
	if err := b.load(reader, partition); err != nil {
		return err
	}
	if err := b.checkNames(account, name); err != nil || b.exists {
		return err
	}
	return newNoSuchBucket(account, name)
}
