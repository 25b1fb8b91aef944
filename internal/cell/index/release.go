package index

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// A release is the removal of a reference, which a garbage item records. The
// release keyspace indexes those items by object key. It has one storage key per
// item, written and deleted without a read, with one of these suffixes:
//
//	key hash, locationRelease, location hash,   ^chunk, ^ordinal
//	key hash, uploadRelease,   upload sequence, ^chunk, ^ordinal
//
// A collision of both hashes could only keep a location from being freed.
const (
	locationRelease byte = iota
	uploadRelease

	releaseSuffixSize = 8 + 1 + 8 + 8 + 1
)

// recordPosition orders the garbage records of a routing key. The zero position precedes all records.
type recordPosition struct {
	chunk      sequence
	ordinal    byte
	partNumber int32
}

func (id recordID) position() recordPosition {
	return recordPosition{id.chunk, id.ordinal, id.partNumber}
}

func (p recordPosition) isAfter(other recordPosition) bool {
	return cmp.Or(
		cmp.Compare(p.chunk, other.chunk),
		cmp.Compare(p.ordinal, other.ordinal),
		cmp.Compare(p.partNumber, other.partNumber)) > 0
}

func encodeReleasePrefix(routingKey routing.Key, keyHash uint64, kind byte) []byte {
	prefix := encodeKeyPrefix(releaseKeyspace, routingKey, releaseSuffixSize)
	return append(binary.BigEndian.AppendUint64(prefix, keyHash), kind)
}

// release holds the fields of a release key that follow the routing key.
type release struct {
	keyHash, subject uint64
	chunk            sequence
	kind, ordinal    byte
}

func newRelease(chunk sequence, item *garbageItem) release {
	kind, subject := uploadRelease, uint64(item.upload)
	if item.upload == 0 {
		kind, subject = locationRelease, xxhash.Sum64(item.location)
	}
	return release{xxhash.Sum64(item.key), subject, chunk, kind, item.ordinal}
}

func (b *bucketReader) encodeTransientReleaseKey(r release) []byte {
	encoded := binary.BigEndian.AppendUint64(b.encodeTransientPrefix(releaseKeyspace, releaseSuffixSize), r.keyHash)
	encoded = binary.BigEndian.AppendUint64(append(encoded, r.kind), r.subject)
	return append(binary.BigEndian.AppendUint64(encoded, ^uint64(r.chunk)), ^r.ordinal)
}

// flushReleases writes the keys in ascending order, and after the deletions that caused them. A memtable
// inserts adjacent keys in constant time, and ascending ones along a path that is in the CPU's caches.
func (b *bucketWriter) flushReleases() {
	slices.SortFunc(b.pendingReleases, func(x, y release) int { return cmp.Compare(x.keyHash, y.keyHash) })
	for _, pending := range b.pendingReleases {
		b.writer.Set(b.encodeTransientReleaseKey(pending), nil)
	}
	b.pendingReleases = b.pendingReleases[:0]
}

// scanReleases visits the releases below prefix. subject is the location hash or the upload sequence.
func (b *bucketReader) scanReleases(prefix []byte, visit func(subject uint64, item recordPosition) error) error {
	return kv.Scan(b.reader, kv.PrefixRange(prefix), func(storageKey, _ []byte) error {
		if len(storageKey) != keyPrefixSize+releaseSuffixSize {
			return newCorruptionError("release key", storageKey)
		}
		suffix := storageKey[keyPrefixSize+8+1:]
		item := recordPosition{chunk: sequence(^binary.BigEndian.Uint64(suffix[8:])), ordinal: ^suffix[16]}
		return visit(binary.BigEndian.Uint64(suffix), item)
	})
}

// findReleases sets lastRelease in states from the garbage items of key.
func (b *bucketReader) findReleases(key string, states locationStates) error {
	keyHash := xxhash.Sum64String(key)
	for location, state := range states {
		prefix := encodeReleasePrefix(b.routingKey, keyHash, locationRelease)
		prefix = binary.BigEndian.AppendUint64(prefix, xxhash.Sum64String(location))
		err := b.scanReleases(prefix, func(_ uint64, newest recordPosition) error {
			state.addRelease(newest)
			return kv.ErrStopScan
		})
		if err != nil {
			return err
		}
	}
	prefix := encodeReleasePrefix(b.routingKey, keyHash, uploadRelease)
	return b.scanReleases(prefix, func(upload uint64, item recordPosition) error {
		return b.visitLocations(nil, sequence(upload), states.newReleaseVisitor(item))
	})
}

// findReleasesWithoutKey is findReleases for the items of format version 1, which
// have no index. They precede all other items, and are gone once they are collected.
// It reads the chunks in [start, end).
func (b *bucketReader) findReleasesWithoutKey(start, end sequence, states locationStates) error {
	var chunk garbageChunk
	return kv.Scan(b.reader, b.encodeChunkRange(start, end), func(storageKey, value []byte) error {
		_, number, err := decodeSequenceKey(storageKey)
		d := decoder{remaining: value}
		chunk.readHeader(&d)
		for err == nil && d.hasMore() {
			item := d.readGarbageItem()
			if item.hasKey() {
				return kv.ErrStopScan
			}
			visit := states.newReleaseVisitor(recordPosition{chunk: number, ordinal: item.ordinal})
			err = b.visitLocations(item.location, item.upload, visit)
		}
		return cmp.Or(err, d.finish("garbage chunk", value))
	})
}
