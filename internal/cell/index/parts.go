package index

import (
	"bytes"
	"math"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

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
	part := partRecord{
		number:         number,
		size:           d.readInteger(),
		lastModifiedMs: d.readInteger(),
		etag:           d.readETag(etagFormat(d.readByte())),
		location:       d.readField(),
		checksum:       d.readField(),
	}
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
type partSet struct {
	reader     kv.Reader
	routingKey routing.Key
	upload     sequence
}

func (b *bucketReader) openParts(upload sequence) partSet {
	return partSet{b.reader, b.routingKey, upload}
}

func (s partSet) encodeKey(number int32) []byte { return encodePartKey(s.routingKey, s.upload, number) }

func (s partSet) findPart(number int32) (part partRecord, found bool, err error) {
	encoded, found, err := s.reader.Get(s.encodeKey(number))
	if err != nil || !found {
		return partRecord{}, false, err
	}
	part, err = decodePart(number, encoded)
	return part, true, err
}

// scanParts visits the parts from number first, which is between 1 and maxPartNumber.
func (s partSet) scanParts(first int32, visit func(*partRecord) error) error {
	var part partRecord
	visitRow := func(storageKey, value []byte) error {
		number, err := decodePartKey(storageKey)
		if err != nil {
			return err
		}
		if part, err = decodePart(number, value); err != nil {
			return err
		}
		return visit(&part)
	}
	return kv.Scan(s.reader, kv.Range{Start: s.encodeKey(first), End: s.encodeKey(maxPartNumber + 1)}, visitRow)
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
	encoded, found, err := parts.reader.Get(parts.encodeKey(manifestPartNumber))
	if err != nil {
		return nil, err
	}
	if !found {
		return nil, newCorruptionError("manifest", nil)
	}
	interval, err := manifest(encoded).findInterval(request)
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
