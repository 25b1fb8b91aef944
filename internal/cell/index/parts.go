package index

import (
	"bytes"
	"encoding/binary"
	"math"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

const partNumberSize = 2

// partRecord is one part. Its slices alias the buffer from which it was decoded.
type partRecord struct {
	// number is stored in the key.
	number             int32
	size               int64
	lastModifiedMs     int64
	etag               storedETag
	location, checksum []byte
}

func (p *partRecord) encode(buffer []byte) []byte {
	buffer = appendInteger(appendInteger(buffer, p.size), p.lastModifiedMs)
	buffer = p.etag.encode(append(buffer, byte(p.etag.format)))
	return appendField(appendField(buffer, p.location), p.checksum)
}

func decodePart(number int32, encoded []byte) (partRecord, error) {
	d := decoder{remaining: encoded}
	part := partRecord{number: number, size: d.readInteger(), lastModifiedMs: d.readInteger()}
	d.readETag(etagFormat(d.readByte()), &part.etag)
	part.location, part.checksum = d.readField(), d.readField()
	return part, d.finish("part", encoded)
}

func (p *partRecord) describe() *cellindexv1.Part {
	return &cellindexv1.Part{
		PartNumber:     p.number,
		Size:           p.size,
		Etag:           p.etag.String(),
		Location:       bytes.Clone(p.location),
		Checksum:       string(p.checksum),
		LastModifiedMs: p.lastModifiedMs,
	}
}

// partSet is the parts of one upload. They keep their storage keys while their
// owner changes from the open upload to a version and then to a garbage item, so
// neither step rewrites them.
//
// Invariant: if the manifest has its ordered key, so has every part. A GET relies on that instead of
// the bucket record. writeManifest and migrationPlanner.addPartSet maintain it.
type partSet struct {
	reader     kv.Reader
	routingKey routing.Key
	// key is empty for the garbage of format version 1.
	key    string
	upload sequence
	rows   rowEncoding
}

func (b *bucketReader) openParts(key string, upload sequence) partSet {
	return partSet{b.reader, b.routingKey, key, upload, b.rows}
}

// encodePrefixes returns the keys without a part number.
func (s partSet) encodePrefixes() (prefixes rowKeys) {
	if s.rows.hasLegacyRows() {
		prefixes.legacy = encodeSequenceKey(legacyPartKeyspace, s.routingKey, s.upload)
	}
	if s.rows.hasOrderedRows() {
		prefixes.ordered = encodeUploadSuffix(partKeyspace, s.routingKey, s.key, s.upload)
	}
	return prefixes
}

func (s partSet) encodeKeys(number int32) rowKeys {
	keys := s.encodePrefixes()
	return rowKeys{appendPartNumber(keys.legacy, number), appendPartNumber(keys.ordered, number)}
}

// appendPartNumber returns nil for a nil prefix.
func appendPartNumber(prefix []byte, number int32) []byte {
	if prefix == nil {
		return nil
	}
	return binary.BigEndian.AppendUint16(prefix, uint16(number))
}

func (s partSet) findPart(number int32) (part partRecord, found bool, err error) {
	encoded, found, err := s.encodeKeys(number).getRow(s.reader)
	if err != nil || !found {
		return partRecord{}, false, err
	}
	part, err = decodePart(number, encoded)
	return part, true, err
}

// scanRows visits the manifest and the parts from number first, in ascending order.
func (s partSet) scanRows(first int32, visit func(number int32, value []byte) error) error {
	start, end := s.encodeKeys(first), s.encodeKeys(maxPartNumber+1)
	legacy, ordered := kv.Range{Start: start.legacy, End: end.legacy}, kv.Range{Start: start.ordered, End: end.ordered}
	visitRow := func(suffix, value []byte) error {
		if len(suffix) != partNumberSize {
			return newCorruptionError("part number", suffix)
		}
		return visit(int32(binary.BigEndian.Uint16(suffix)), value)
	}
	if s.rows == mixedRows {
		sides := [2]scanSide{
			{s.reader, ordered, len(ordered.Start) - partNumberSize},
			{s.reader, legacy, len(legacy.Start) - partNumberSize},
		}
		return scanPairs(sides, func(suffix, orderedValue, legacyValue []byte) error {
			if orderedValue == nil {
				return visitRow(suffix, legacyValue)
			}
			return visitRow(suffix, orderedValue)
		})
	}
	bounds := ordered
	if s.rows == legacyRows {
		bounds = legacy
	}
	return kv.Scan(s.reader, bounds, func(storageKey, value []byte) error {
		return visitRow(storageKey[len(bounds.Start)-partNumberSize:], value)
	})
}

// scanParts visits the parts from number first, which is between 1 and maxPartNumber.
func (s partSet) scanParts(first int32, visit func(*partRecord) error) error {
	var part partRecord
	return s.scanRows(first, func(number int32, value []byte) (err error) {
		if part, err = decodePart(number, value); err != nil {
			return err
		}
		return visit(&part)
	})
}

// writeManifest uses the legacy key while a part has one.
func (s partSet) writeManifest(writer kv.Writer, listed manifest) (err error) {
	if s.rows == mixedRows {
		var hasLegacyPart bool
		if hasLegacyPart, err = hasRows(s.reader, kv.PrefixRange(s.encodePrefixes().legacy)); hasLegacyPart {
			s.rows = legacyRows
		}
	}
	s.encodeKeys(manifestPartNumber).setRow(writer, listed)
	return err
}

// readManifest replaces s.rows by the encoding that the manifest's key implies.
func (s *partSet) readManifest() (manifest, error) {
	s.rows = orderedRows
	encoded, found, err := s.reader.Get(s.encodeKeys(manifestPartNumber).ordered)
	if err == nil && !found {
		s.rows = mixedRows
		encoded, found, err = s.reader.Get(s.encodeKeys(manifestPartNumber).legacy)
	}
	if err == nil && !found {
		err = newCorruptionError("manifest", nil)
	}
	return encoded, err
}

// A manifest lists the number and size of each part of a completed object. It
// maps an offset or position to a part without reading the earlier parts.
type manifest []byte

func (m manifest) appendPart(part *partRecord) manifest {
	return appendInteger(appendInteger(m, part.number), part.size)
}

// partInterval is a run of consecutive parts of an object.
type partInterval struct {
	firstNumber int32
	firstOffset int64
	count       int
}

// findInterval returns the parts that the part_number or range of request selects.
func (m manifest) findInterval(request *cellindexv1.GetObjectRequest) (partInterval, error) {
	start, end := request.Range.GetOffset(), int64(math.MaxInt64)
	if length := request.Range.GetLength(); length > 0 && length < end-start {
		end = start + length
	}
	var interval partInterval
	var offset int64
	d := decoder{remaining: m}
	for position := int32(1); d.hasMore(); position++ {
		number, size := int32(d.readInteger()), d.readInteger()
		if position == request.PartNumber || (request.Range != nil && offset < end && offset+size > start) {
			if interval.count == 0 {
				interval.firstNumber, interval.firstOffset = number, offset
			}
			interval.count++
		}
		offset += size
	}
	return interval, d.finish("manifest", m)
}

// selectParts returns the parts that request selects from an object with partCount parts.
func selectParts(parts partSet, partCount int64, request *cellindexv1.GetObjectRequest) ([]*cellindexv1.Part, error) {
	if limit := max(partCount, 1); int64(request.PartNumber) > limit {
		return nil, cellindexv1.Errorf(cellindexv1.Error_INVALID_PART,
			"part_number is %d, expected at most %d for key %s", request.PartNumber, limit, quoteValue(request.Key))
	}
	if partCount == 0 {
		return nil, nil
	}
	listed, err := parts.readManifest()
	if err != nil {
		return nil, err
	}
	interval, err := listed.findInterval(request)
	if err != nil || interval.count == 0 {
		return nil, err
	}
	selected := make([]*cellindexv1.Part, 0, min(interval.count, maxPageSize))
	offset := interval.firstOffset
	err = parts.scanParts(interval.firstNumber, func(part *partRecord) error {
		described := part.describe()
		described.Offset = offset
		offset += part.size
		selected = append(selected, described)
		if len(selected) == cap(selected) {
			return kv.ErrStopScan
		}
		return nil
	})
	return selected, err
}
