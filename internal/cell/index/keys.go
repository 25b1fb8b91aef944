package index

import (
	"encoding/binary"
	"math"
	"strings"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// A keyspace is the first byte of a storage key. The bucket's routing key
// follows, and then a suffix:
//
//	keyspace    suffix                          value
//	bucket      start of the partition          bucketRecord
//	current     object key                      version, never a delete marker
//	history     shifted key, 0x00, ^slot        version
//	upload      shifted key, 0x00, sequence     uploadRecord
//	leg. part   upload sequence, part number    like part
//	leg. compl. upload sequence                 like completion
//	garbage     sequence                        garbageChunk
//	auxiliary   key hash, release               none; a legacy release
//	auxiliary   one byte                        see restore_record.go
//	auxiliary   8 zeros, "i", two IDs           version count; see import_receipt.go
//	auxiliary   8 0xff, "d", hash, position     none; see delivery_index.go
//	import      none                            importRecord
//	import      0x00                            importTally
//	import      shifted key, 0x00, version ID   alias: a sequence
//	import      shifted key, 0x00, 0xf5, ID     versionReceipt, under the rules of an alias
//	import      0xff, offset, partition         claims; see import_claims.go
//	config.     none                            BucketConfiguration in the protobuf wire format
//	part        upload suffix, part number      partRecord; manifest at number 0
//	completion  upload suffix                   completionRecord
//	release     shifted key, 0x00, release      none; see release.go
//	progress    one byte                        migrationRecord, or see advanceCompletionCursor
//	progress    "o", one byte                   a long list of the bucketRecord; see overflow_row.go
//	progress    "s", storage class              its totals; see class_rows.go
//	partition   shifted start, 0x00, keyspace,  a record without an object key, of a partition
//	            and the suffix of that          other than the first
//	change      span time, ordinal              changeChunk
//
// The rowEncoding of a bucket says whether it uses the legacy kinds.
//
// Integers are big-endian. A shifted key has 1 added to each byte, which frees
// 0x00 as a terminator and preserves the order. UTF-8 has no byte above 0xf4,
// so the addition cannot overflow.
type keyspace = byte

const (
	bucketKeyspace keyspace = 0x10 + iota
	currentKeyspace
	historyKeyspace
	uploadKeyspace
	legacyPartKeyspace
	legacyCompletionKeyspace
	garbageKeyspace
	auxiliaryKeyspace
	importKeyspace
	configurationKeyspace
	partKeyspace
	completionKeyspace
	releaseKeyspace
	progressKeyspace
	partitionKeyspace
	changeKeyspace
	endOfKeyspaces
)

// keyLayout describes the storage keys of one recordKind.
type keyLayout struct {
	keyspace keyspace
	// prefix follows the routing key, and precedes remainderSize more bytes. With none, a bucket has one such record.
	prefix        string
	remainderSize int
}

// anySize is the remainderSize of keys whose length varies.
const anySize = -1

// In the auxiliary keyspace, a search for legacy releases reaches none of these: it scans by a prefix of nine bytes,
// whose last is locationRelease or uploadRelease.
var (
	restoreRecordLayout    = keyLayout{auxiliaryKeyspace, "r", 0}
	restoreHoldLayout      = keyLayout{auxiliaryKeyspace, "h", 0}
	inheritedRestoreLayout = keyLayout{auxiliaryKeyspace, "i", 0}
	importReceiptLayout    = keyLayout{auxiliaryKeyspace, strings.Repeat("\x00", 8) + "i", anySize}
	deliveryLayout         = keyLayout{auxiliaryKeyspace, strings.Repeat("\xff", 8) + "d", 8 + recordPositionSize}

	importRecordLayout  = keyLayout{importKeyspace, "", 0}
	importTallyLayout   = keyLayout{importKeyspace, "\x00", 0}
	importClaimsLayout  = keyLayout{importKeyspace, "\xff", 8 + 1}
	configurationLayout = keyLayout{configurationKeyspace, "", 0}

	legacyPartLayout       = keyLayout{legacyPartKeyspace, "", 8 + 2}
	legacyCompletionLayout = keyLayout{legacyCompletionKeyspace, "", 8}
	legacyReleaseLayout    = keyLayout{auxiliaryKeyspace, "", legacyReleaseSuffixSize}
	partLayout             = keyLayout{partKeyspace, "", anySize}
	completionCursorLayout = keyLayout{progressKeyspace, "c", 0}
	migrationLayout        = keyLayout{progressKeyspace, "m", 0}
	overflowLayout         = keyLayout{progressKeyspace, "o", 1}
	classRowLayout         = keyLayout{progressKeyspace, "s", anySize}
)

// encodeKey returns the storage key up to its remainder.
func (l keyLayout) encodeKey(routingKey routing.Key) []byte {
	return append(encodeKeyPrefix(l.keyspace, routingKey, len(l.prefix)+max(l.remainderSize, 0)), l.prefix...)
}

// encodePartitionKey is encodeKey for a kind that each partition has.
func (l keyLayout) encodePartitionKey(start routing.Position) []byte {
	return append(encodePartitionPrefix(l.keyspace, start, len(l.prefix)+max(l.remainderSize, 0)), l.prefix...)
}

// encodeRange contains the records of one bucket. It also contains those of the kinds with a longer prefix.
func (l keyLayout) encodeRange(routingKey routing.Key) kv.Range {
	start := l.encodeKey(routingKey)
	if l.remainderSize == 0 {
		return kv.Range{Start: start, End: kv.Successor(start)}
	}
	return kv.PrefixRange(start)
}

func (l keyLayout) matchesKey(storageKey []byte) bool {
	remainderSize := len(storageKey) - keyPrefixSize - len(l.prefix)
	return remainderSize >= 0 && (l.remainderSize == anySize || l.remainderSize == remainderSize) &&
		storageKey[0] == l.keyspace && string(storageKey[keyPrefixSize:][:len(l.prefix)]) == l.prefix
}

const (
	// keyPrefixSize is the length of a keyspace and a routing key.
	keyPrefixSize = 1 + routing.KeySize
	// shiftedKeyTrailerSize is the length of the terminator and the integer after a shifted key.
	shiftedKeyTrailerSize = 1 + 8
	// afterUTF8 sorts after every UTF-8 string, so prefix+afterUTF8 sorts after
	// every object key that starts with prefix.
	afterUTF8 = "\xf5"
)

// A sequence orders the versions, uploads, garbage chunks and configurations of a partition. It starts at 1 and is
// never reused for an object key, also after the bucket is deleted. Two partitions can allocate the same one.
type sequence uint64

// An entry's slot in the history keyspace is its sequence, with two exceptions
// that make these entries reachable by a point lookup.
const (
	// latestMarkerSlot holds a key's newest entry if that is a delete marker.
	latestMarkerSlot sequence = math.MaxUint64
	// nullSlot holds a noncurrent null version that predates versioning, and is
	// therefore the oldest entry, or a pointer to one that has a sequence.
	nullSlot sequence = 0
)

// manifestPartNumber is the position of the manifest among an upload's parts.
const manifestPartNumber = 0

type text interface{ string | []byte }

func encodeKeyPrefix(space keyspace, routingKey routing.Key, suffixSize int) []byte {
	return appendKeyPrefix(make([]byte, 0, keyPrefixSize+suffixSize), space, routingKey)
}

func appendKeyPrefix(buffer []byte, space keyspace, routingKey routing.Key) []byte {
	return append(append(buffer, space), routingKey[:]...)
}

// encodePartitionPrefix is encodeKeyPrefix for the partition at start.
func encodePartitionPrefix(space keyspace, start routing.Position, suffixSize int) []byte {
	if start.ObjectKey == "" {
		return encodeKeyPrefix(space, start.Key, suffixSize)
	}
	prefix := encodeKeyPrefix(partitionKeyspace, start.Key, len(start.ObjectKey)+2+suffixSize)
	return append(appendShifted(prefix, start.ObjectKey), 0, space)
}

// encodeSpanRange returns the keys of space that belong to span. The range can be empty.
func encodeSpanRange(space keyspace, span routing.Span) kv.Range {
	return kv.Range{Start: encodeBoundary(space, span.Start()), End: encodeBoundary(space, span.End())}
}

// encodeBoundary returns the key of space that separates the records before position from the others.
// A record that names no object key belongs to the start of its bucket.
func encodeBoundary(space keyspace, position routing.Position) []byte {
	if position == routing.EndPosition {
		return []byte{space + 1}
	}
	prefix := encodeKeyPrefix(space, position.Key, len(position.ObjectKey))
	if position.ObjectKey == "" {
		return prefix
	}
	switch space {
	case bucketKeyspace, currentKeyspace:
		return append(prefix, position.ObjectKey...)
	case historyKeyspace, uploadKeyspace, importKeyspace, partKeyspace, completionKeyspace, releaseKeyspace,
		partitionKeyspace:
		return appendShifted(prefix, position.ObjectKey)
	default:
		return kv.PrefixEnd(prefix)
	}
}

func encodeBucketKey(start routing.Position) []byte {
	return append(encodeKeyPrefix(bucketKeyspace, start.Key, len(start.ObjectKey)), start.ObjectKey...)
}

func (b *bucketReader) encodeCompletionCursorKey() []byte {
	return completionCursorLayout.encodePartitionKey(b.getStart())
}

func encodeCurrentKey[T text](routingKey routing.Key, key T) []byte {
	return append(encodeKeyPrefix(currentKeyspace, routingKey, len(key)), key...)
}

// encodeTransientPrefix is encodeKeyPrefix into keyBuffer. The next call overwrites its result.
func (b *bucketReader) encodeTransientPrefix(space keyspace, suffixSize int) []byte {
	if size := keyPrefixSize + suffixSize; cap(b.keyBuffer) < size {
		b.keyBuffer = make([]byte, 0, size)
	}
	return appendKeyPrefix(b.keyBuffer, space, b.routingKey)
}

func (b *bucketReader) encodeTransientCurrentKey(key string) []byte {
	return append(b.encodeTransientPrefix(currentKeyspace, len(key)), key...)
}

// encodeShiftedKey returns a lower bound of the entries of every object key at or after key.
func encodeShiftedKey[T text](space keyspace, routingKey routing.Key, key T) []byte {
	return appendShifted(encodeKeyPrefix(space, routingKey, len(key)+shiftedKeyTrailerSize), key)
}

func appendShifted[T text](buffer []byte, key T) []byte {
	buffer = append(buffer, key...)
	// No byte overflows, so one addition shifts eight.
	remainder := buffer[len(buffer)-len(key):]
	for ; len(remainder) >= 8; remainder = remainder[8:] {
		binary.LittleEndian.PutUint64(remainder, binary.LittleEndian.Uint64(remainder)+0x0101010101010101)
	}
	for i := range remainder {
		remainder[i]++
	}
	return buffer
}

// encodeShiftedRange returns the entries of the object keys in [start, end).
func encodeShiftedRange(space keyspace, routingKey routing.Key, start, end string) kv.Range {
	return kv.Range{Start: encodeShiftedKey(space, routingKey, start), End: encodeShiftedKey(space, routingKey, end)}
}

// decodeShiftedKey appends the object key of a history or upload key to buffer,
// and returns the integer that follows it.
func decodeShiftedKey(buffer, encoded []byte) (key []byte, trailer uint64, err error) {
	end := len(encoded) - shiftedKeyTrailerSize
	if end < keyPrefixSize || encoded[end] != 0 {
		return nil, 0, newCorruptionError("shifted key", encoded)
	}
	return appendUnshifted(buffer, encoded[keyPrefixSize:end]), binary.BigEndian.Uint64(encoded[end+1:]), nil
}

func appendUnshifted(buffer, shiftedKey []byte) []byte {
	for _, shifted := range shiftedKey {
		buffer = append(buffer, shifted-1)
	}
	return buffer
}

func encodeHistoryKey(routingKey routing.Key, key string, slot sequence) []byte {
	return appendSlot(encodeShiftedKey(historyKeyspace, routingKey, key), slot)
}

func (b *bucketReader) encodeTransientHistoryKey(key string, slot sequence) []byte {
	prefix := b.encodeTransientPrefix(historyKeyspace, len(key)+shiftedKeyTrailerSize)
	return appendSlot(appendShifted(prefix, key), slot)
}

func appendSlot(shiftedKey []byte, slot sequence) []byte {
	return binary.BigEndian.AppendUint64(append(shiftedKey, 0), ^uint64(slot))
}

func encodeUploadKey(routingKey routing.Key, key string, upload sequence) []byte {
	return encodeUploadSuffix(uploadKeyspace, routingKey, key, upload)
}

// encodeUploadSuffix has the capacity for a part number.
func encodeUploadSuffix(space keyspace, routingKey routing.Key, key string, upload sequence) []byte {
	shifted := appendShifted(encodeKeyPrefix(space, routingKey, len(key)+shiftedKeyTrailerSize+2), key)
	return binary.BigEndian.AppendUint64(append(shifted, 0), uint64(upload))
}

func encodeSequenceKey(space keyspace, routingKey routing.Key, number sequence) []byte {
	return binary.BigEndian.AppendUint64(encodeKeyPrefix(space, routingKey, 8+2), uint64(number))
}

func encodeChunkKey(stream routing.Position, number sequence) []byte {
	return binary.BigEndian.AppendUint64(encodePartitionPrefix(garbageKeyspace, stream, 8), uint64(number))
}

func encodeChunkRange(stream routing.Position, start, end sequence) kv.Range {
	return kv.Range{Start: encodeChunkKey(stream, start), End: encodeChunkKey(stream, end)}
}

func decodeChunkKey(encoded []byte) (routing.Key, sequence, error) {
	offset := len(encoded) - 8
	if offset < keyPrefixSize || (encoded[0] == garbageKeyspace && offset != keyPrefixSize) {
		return routing.Key{}, 0, newCorruptionError("chunk key", encoded)
	}
	return routing.Key(encoded[1:keyPrefixSize]), sequence(binary.BigEndian.Uint64(encoded[offset:])), nil
}
