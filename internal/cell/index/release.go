package index

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/vokara/cellindex/internal/base/kv"
)

// A release is the removal of a reference, which a garbage item records. The
// release keyspace indexes those items by object key. It has one storage key per
// item, written and deleted without a read, with one of these suffixes:
//
//	shifted key, 0x00, locationRelease, location hash,   ^chunk, ^ordinal
//	shifted key, 0x00, uploadRelease,   upload sequence, ^chunk, ^ordinal
//
// A legacy release has a hash of the key instead of the first two fields. A collision
// of hashes could only keep a location from being freed.
const (
	locationRelease byte = iota
	uploadRelease

	releaseTrailerSize      = 1 + 8 + 8 + 1
	legacyReleaseSuffixSize = 8 + releaseTrailerSize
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

// release holds the fields of a release key that follow the routing key.
type release struct {
	key           string
	subject       uint64
	chunk         sequence
	kind, ordinal byte
}

// newRelease does not use item.key, so that a caller with a string need not convert it.
func newRelease(key string, chunk sequence, item *garbageItem) release {
	kind, subject := uploadRelease, uint64(item.upload)
	if item.upload == 0 {
		kind, subject = locationRelease, xxhash.Sum64(item.location)
	}
	return release{key, subject, chunk, kind, item.ordinal}
}

// encodeTransientReleaseKey returns the legacy key if rows is legacyRows, and otherwise the ordered one.
func (b *bucketReader) encodeTransientReleaseKey(r release, rows rowEncoding) (encoded []byte) {
	if rows == legacyRows {
		encoded = b.encodeTransientPrefix(auxiliaryKeyspace, legacyReleaseSuffixSize)
		encoded = binary.BigEndian.AppendUint64(encoded, xxhash.Sum64String(r.key))
	} else {
		encoded = b.encodeTransientPrefix(releaseKeyspace, len(r.key)+1+releaseTrailerSize)
		encoded = append(appendShifted(encoded, r.key), 0)
	}
	encoded = binary.BigEndian.AppendUint64(append(encoded, r.kind), r.subject)
	return append(binary.BigEndian.AppendUint64(encoded, ^uint64(r.chunk)), ^r.ordinal)
}

func (b *bucketReader) encodeReleaseKeys(r release) (keys rowKeys) {
	if b.rows.hasLegacyRows() {
		keys.legacy = slices.Clone(b.encodeTransientReleaseKey(r, legacyRows))
	}
	if b.rows.hasOrderedRows() {
		keys.ordered = slices.Clone(b.encodeTransientReleaseKey(r, orderedRows))
	}
	return keys
}

// flushReleases writes the keys in ascending order, and after the deletions that caused them. A memtable
// inserts adjacent keys in constant time, and ascending ones along a path that is in the CPU's caches.
func (b *bucketWriter) flushReleases() {
	slices.SortFunc(b.pendingReleases, func(x, y release) int { return strings.Compare(x.key, y.key) })
	for _, pending := range b.pendingReleases {
		b.writer.Set(b.encodeTransientReleaseKey(pending, b.rows), nil)
	}
	clear(b.pendingReleases)
	b.pendingReleases = b.pendingReleases[:0]
}

// scanReleases visits the releases with the key and kind of sought, and for a locationRelease with its subject.
// Each encoding is one scan, newest first.
func (b *bucketReader) scanReleases(sought release, visit func(subject uint64, item recordPosition) error) error {
	keys := b.encodeReleaseKeys(sought)
	for _, sample := range [...][]byte{keys.legacy, keys.ordered} {
		if sample == nil {
			continue
		}
		err := kv.Scan(b.reader, sought.getScannedRange(sample), func(storageKey, _ []byte) error {
			if len(storageKey) != len(sample) {
				return newCorruptionError("release key", storageKey)
			}
			return visit(decodeReleaseKey(storageKey))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// getScannedRange takes a key of r, and returns the bounds of scanReleases in its encoding.
func (r release) getScannedRange(sample []byte) kv.Range {
	omittedSize := 8 + 1
	if r.kind == uploadRelease {
		omittedSize += 8
	}
	return kv.PrefixRange(sample[:len(sample)-omittedSize])
}

func decodeReleaseKey(storageKey []byte) (subject uint64, item recordPosition) {
	suffix := storageKey[len(storageKey)-releaseTrailerSize+1:]
	item = recordPosition{chunk: sequence(^binary.BigEndian.Uint64(suffix[8:])), ordinal: ^suffix[16]}
	return binary.BigEndian.Uint64(suffix), item
}

// findLocationRelease is findReleases for one location, without the items that are uploads.
func (b *bucketReader) findLocationRelease(key, location string, state *locationState) error {
	sought := release{key: key, kind: locationRelease, subject: xxhash.Sum64String(location)}
	return b.scanReleases(sought, func(_ uint64, newest recordPosition) error {
		state.addRelease(newest)
		return kv.ErrStopScan
	})
}

// findReleases sets lastRelease in states from the garbage items of key.
func (b *bucketReader) findReleases(key string, states locationStates) error {
	for location, state := range states {
		if err := b.findLocationRelease(key, location, state); err != nil {
			return err
		}
	}
	return b.scanReleases(release{key: key, kind: uploadRelease}, func(upload uint64, item recordPosition) error {
		return b.visitLocations([]byte(key), nil, sequence(upload), states.newReleaseVisitor(item))
	})
}

// findReleasesWithoutKey is findReleases for the items of format version 1, which
// have no index. They precede all other items, and are gone once they are collected.
// It reads the chunks in [start, end).
func (b *bucketReader) findReleasesWithoutKey(start, end sequence, states locationStates) error {
	var chunk garbageChunk
	return kv.Scan(b.reader, encodeChunkRange(b.getStart(), start, end), func(storageKey, value []byte) error {
		_, number, err := decodeChunkKey(storageKey)
		d := decoder{remaining: value}
		chunk.readHeader(&d)
		for err == nil && d.hasMore() {
			item := d.readGarbageItem()
			if item.hasKey() {
				return kv.ErrStopScan
			}
			visit := states.newReleaseVisitor(recordPosition{chunk: number, ordinal: item.ordinal})
			err = b.visitLocations(nil, item.location, item.upload, visit)
		}
		return cmp.Or(err, d.finish("garbage chunk", value))
	})
}
