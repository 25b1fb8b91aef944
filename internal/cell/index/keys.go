package index

import (
	"encoding/binary"
	"math"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// A keyspace is the first byte of a storage key. The bucket's routing key
// follows, and then a suffix:
//
//	keyspace    suffix                          value
//	bucket      none                            bucketRecord
//	current     object key                      version, never a delete marker
//	history     shifted key, 0x00, ^slot        version
//	upload      shifted key, 0x00, sequence     uploadRecord
//	part        upload sequence, part number    partRecord; manifest at number 0
//	completion  upload sequence                 completionRecord
//	garbage     sequence                        garbageChunk
//	release     see release.go                  none
//	release     one byte                        see restore_record.go
//	release     8 zeros, "i", two IDs           version count; see import_receipt.go
//	import      none                            importRecord
//	import      0x00                            importTally
//	import      shifted key, 0x00, version ID   alias: a sequence
//	import      0xff, offset, partition         claims; see import_claims.go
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
	partKeyspace
	completionKeyspace
	garbageKeyspace
	releaseKeyspace
	importKeyspace
)

const (
	// keyPrefixSize is the length of a keyspace and a routing key.
	keyPrefixSize = 1 + routing.KeySize
	// shiftedKeyTrailerSize is the length of the terminator and the integer after a shifted key.
	shiftedKeyTrailerSize = 1 + 8
	// afterUTF8 sorts after every UTF-8 string, so prefix+afterUTF8 sorts after
	// every object key that starts with prefix.
	afterUTF8 = "\xf5"
)

// A sequence orders the versions, uploads and garbage chunks of a routing key.
// It starts at 1 and is never reused, also after the bucket is deleted.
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

// Keyspaces returns the first byte of every storage key of the index. A routing
// key follows it, so the data of a span is one range in each keyspace.
func Keyspaces() []byte {
	return []byte{
		bucketKeyspace, currentKeyspace, historyKeyspace, uploadKeyspace,
		partKeyspace, completionKeyspace, garbageKeyspace, releaseKeyspace, importKeyspace,
	}
}

type text interface{ string | []byte }

func encodeKeyPrefix(space keyspace, routingKey routing.Key, suffixSize int) []byte {
	return appendKeyPrefix(make([]byte, 0, keyPrefixSize+suffixSize), space, routingKey)
}

func appendKeyPrefix(buffer []byte, space keyspace, routingKey routing.Key) []byte {
	return append(append(buffer, space), routingKey[:]...)
}

// encodeSpanRange returns the keys of space whose routing key is in span.
func encodeSpanRange(space keyspace, span routing.Span) kv.Range {
	end := []byte{space + 1}
	if span.Last != routing.MaxKey {
		end = encodeKeyPrefix(space, span.Last.Next(), 0)
	}
	return kv.Range{Start: encodeKeyPrefix(space, span.First, 0), End: end}
}

func encodeBucketKey(routingKey routing.Key) []byte {
	return encodeKeyPrefix(bucketKeyspace, routingKey, 0)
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
	encoded := encodeKeyPrefix(space, routingKey, len(key)+shiftedKeyTrailerSize)
	for i := range len(key) {
		encoded = append(encoded, key[i]+1)
	}
	return encoded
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
	for _, shifted := range encoded[keyPrefixSize:end] {
		buffer = append(buffer, shifted-1)
	}
	return buffer, binary.BigEndian.Uint64(encoded[end+1:]), nil
}

func encodeHistoryKey(routingKey routing.Key, key string, slot sequence) []byte {
	return binary.BigEndian.AppendUint64(append(encodeShiftedKey(historyKeyspace, routingKey, key), 0), ^uint64(slot))
}

func encodeUploadKey(routingKey routing.Key, key string, upload sequence) []byte {
	return binary.BigEndian.AppendUint64(append(encodeShiftedKey(uploadKeyspace, routingKey, key), 0), uint64(upload))
}

func encodeSequenceKey(space keyspace, routingKey routing.Key, number sequence) []byte {
	return binary.BigEndian.AppendUint64(encodeKeyPrefix(space, routingKey, 8+2), uint64(number))
}

func decodeSequenceKey(encoded []byte) (routing.Key, sequence, error) {
	if len(encoded) != keyPrefixSize+8 {
		return routing.Key{}, 0, newCorruptionError("sequence key", encoded)
	}
	return routing.Key(encoded[1:keyPrefixSize]), sequence(binary.BigEndian.Uint64(encoded[keyPrefixSize:])), nil
}

func encodePartKey(routingKey routing.Key, upload sequence, partNumber int32) []byte {
	return binary.BigEndian.AppendUint16(encodeSequenceKey(partKeyspace, routingKey, upload), uint16(partNumber))
}

func decodePartKey(encoded []byte) (partNumber int32, err error) {
	if len(encoded) != keyPrefixSize+8+2 {
		return 0, newCorruptionError("part key", encoded)
	}
	return int32(binary.BigEndian.Uint16(encoded[keyPrefixSize+8:])), nil
}
