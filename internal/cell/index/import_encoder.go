package index

import (
	"cmp"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// An imported version ID becomes a sequence only in this range, which holds the IDs that an
// index assigns until the year 2112. That leaves room for older and for future versions.
const (
	minKeptSequence sequence = 1 << 32
	maxKeptSequence sequence = 1 << 52
)

// RowWriter receives the rows of imports. Those of one keyspace come in ascending order.
type RowWriter interface {
	// Set copies its arguments.
	Set(key, value []byte)
}

// importEncoder turns versions into the rows that evaluating their writes would have left.
type importEncoder struct {
	importRecord
	routingKey routing.Key
	rows       rowEncoding
	output     RowWriter
	wallTimeMs int64

	// versionIDs holds those of cursorKey in this batch. Their aliases and nullPointer follow its versions.
	versionIDs  versionIDSet
	nullPointer version

	valueBuffer, attributeBuffer []byte
}

// addVersion requires that imported has passed ValidateVersion.
func (e *importEncoder) addVersion(imported *cellindexv1.ObjectVersion) error {
	id := GetVersionID(imported)
	next := entry{isLatest: imported.Key != e.cursorKey}
	next.isNull, next.isDeleteMarker = id == nullVersionID, imported.DeleteMarker
	if imported.Key < e.cursorKey {
		return newInvalidArgument(
			"key is %s, expected at least the preceding %s",
			quoteValue(imported.Key),
			quoteValue(e.cursorKey),
		)
	}
	if e.versioning == cellindexv1.Bucket_UNVERSIONED && NeedsVersioning(imported) {
		return newInvalidArgument(
			"key %s has a version ID or delete marker, but versioning is UNVERSIONED",
			quoteValue(imported.Key),
		)
	}
	if next.isLatest {
		e.finishKey()
		e.cursorKey, e.cursorSequence = imported.Key, latestMarkerSlot
	}
	if e.versionIDs.containsID(id) {
		return newDuplicateVersionError(imported)
	}
	if err := e.assignSequence(&next.version, imported); err != nil {
		return err
	}
	next.lastModifiedMs = cmp.Or(imported.LastModifiedMs, e.wallTimeMs)
	e.encodeContent(&next.version, imported)
	if next.needsNullPointer() {
		e.nullPointer = version{isNullPointer: true, sequence: next.sequence}
	}
	if e.rows == legacyRows {
		e.usage.countEntryInClass(&next, "", +1)
	} else {
		e.usage.countEntry(&next, +1)
	}
	bucket := bucketReader{routingKey: e.routingKey}
	e.writeRow(bucket.encodeEntryKey(imported.Key, &next), next.encode(e.valueBuffer))
	return nil
}

// assignSequence gives next its sequence, and an alias unless that sequence implies its version ID.
func (e *importEncoder) assignSequence(next *version, imported *cellindexv1.ObjectVersion) error {
	if err := checkWriteIDLimit(imported.WriteId, e.wallTimeMs); err != nil {
		return err
	}
	id := GetVersionID(imported)
	parsed, isSequence := parseSequence(id)
	if !isSequence {
		parsed = nullSlot
	}
	next.sequence = e.chooseSequence(imported, parsed)
	if next.sequence >= e.cursorSequence || (next.sequence == nullSlot && !next.isNull) {
		return newWriteOrderError(imported, int64(e.cursorSequence))
	}
	aliasTarget := nullSlot
	if !next.isNull && next.sequence != parsed {
		next.importedID, aliasTarget = id, next.sequence
	}
	e.versionIDs.addID(id, aliasTarget)
	e.lastSequence = max(e.lastSequence, next.sequence)
	if parsed <= maxKeptSequence {
		e.lastSequence = max(e.lastSequence, parsed) // A later write must not get the ID of an alias.
	}
	e.cursorSequence = next.sequence
	return nil
}

// chooseSequence keeps the write ID of imported. Without one it prefers parsedID, the sequence in the version ID.
func (e *importEncoder) chooseSequence(imported *cellindexv1.ObjectVersion, parsedID sequence) sequence {
	writeID, isUnversioned := sequence(imported.WriteId), e.versioning == cellindexv1.Bucket_UNVERSIONED
	switch {
	case hasImpliedWriteID(imported) && (isUnversioned || writeID >= e.cursorSequence):
		return nullSlot
	case writeID != 0:
		return writeID
	case isUnversioned && imported.LastModifiedMs == 0 && e.wallTimeMs >= e.baseSequence.toMilliseconds():
		// Only the current time implies a new ID. A kept time implies that of the first write in its millisecond.
		return nullSlot
	case parsedID >= minKeptSequence && parsedID <= maxKeptSequence && parsedID < e.cursorSequence:
		return parsedID
	default:
		return min(e.cursorSequence-1, e.baseSequence)
	}
}

// encodeContent also writes the rows of the parts.
func (e *importEncoder) encodeContent(next *version, imported *cellindexv1.ObjectVersion) {
	e.attributeBuffer = next.importContent(imported, e.attributeBuffer[:0])
	if next.partCount == 0 {
		return
	}
	e.lastSequence++
	next.upload = e.lastSequence
	prefix := partSet{nil, e.routingKey, imported.Key, next.upload, e.rows}.encodePrefixes().getWrittenKey()
	writePartRows(e.output, prefix, imported.Parts, next.lastModifiedMs)
}

// importContent is the inverse of exportContent. It appends the attributes to the empty buffer, and returns that.
func (v *version) importContent(imported *cellindexv1.ObjectVersion, buffer []byte) []byte {
	if imported.DeleteMarker && imported.ExtendedAttributes.SizeVT() == 0 {
		return buffer
	}
	requested := getAttributes(imported)
	v.size, v.location, v.partCount = imported.Size, imported.Location, int64(len(imported.Parts))
	if v.attributes = requested.encode(buffer); !imported.DeleteMarker {
		v.etag = parseETag(imported.Etag)
	}
	return v.attributes
}

// writePartRows writes a manifest and its parts, whose keys are prefix and a part number.
func writePartRows(output RowWriter, prefix []byte, parts []*cellindexv1.Part, defaultTimeMs int64) {
	var listed manifest
	for _, part := range parts {
		listed = listed.appendPart(&partRecord{number: part.PartNumber, size: part.Size})
	}
	output.Set(appendPartNumber(prefix, manifestPartNumber), listed)
	value := []byte(listed)
	for _, part := range parts {
		record := partRecord{
			size:           part.Size,
			lastModifiedMs: cmp.Or(part.LastModifiedMs, defaultTimeMs),
			etag:           parseETag(part.Etag),
			location:       part.Location,
			checksum:       []byte(part.Checksum),
		}
		value = record.encode(value[:0])
		output.Set(appendPartNumber(prefix, part.PartNumber), value)
	}
}

// finishKey ends the versions of cursorKey in this batch.
func (e *importEncoder) finishKey() {
	if e.nullPointer.isNullPointer {
		e.writeRow(encodeHistoryKey(e.routingKey, e.cursorKey, nullSlot), e.nullPointer.encode(e.valueBuffer))
	}
	e.versionIDs.drainAliases(func(id string, target sequence) {
		e.writeRow(encodeAliasKey(e.routingKey, e.cursorKey, id), appendInteger(e.valueBuffer, target))
	})
	e.nullPointer.isNullPointer = false
}

// writeRow writes a value that was appended to valueBuffer.
func (e *importEncoder) writeRow(storageKey, value []byte) {
	e.output.Set(storageKey, value)
	e.valueBuffer = value[:0]
}
