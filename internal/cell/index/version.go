package index

import "bytes"

// version is one entry in the history of a key: an object version or a delete
// marker. Its slices alias the buffer from which it was decoded.
type version struct {
	// sequence is 0 only for a null version written before versioning was first set.
	sequence       sequence
	isNull         bool
	isDeleteMarker bool
	// isNullPointer marks a record in nullSlot that is not an entry, but gives
	// the sequence of the key's null version.
	isNullPointer  bool
	lastModifiedMs int64
	// importedID, unless it is empty, replaces the ID that sequence implies.
	importedID string

	size     int64
	etag     storedETag
	location []byte
	// If partCount > 0, the parts of this upload take the role of location.
	upload    sequence
	partCount int64
	// attributes is empty only in a delete marker without extended ones, and in a null pointer.
	attributes []byte
}

// The first byte of an encoded version holds its etagFormat and these flags.
const (
	etagFormatMask   = 0b11
	sequenceFlag     = 1 << 2
	nullFlag         = 1 << 3
	deleteMarkerFlag = 1 << 4
	nullPointerFlag  = 1 << 5
	multipartFlag    = 1 << 6
	importedIDFlag   = 1 << 7
)

func selectFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

func (v *version) encode(buffer []byte) []byte {
	buffer = append(buffer, byte(v.etag.format)|
		selectFlag(v.sequence != 0, sequenceFlag)|
		selectFlag(v.isNull, nullFlag)|
		selectFlag(v.isDeleteMarker, deleteMarkerFlag)|
		selectFlag(v.isNullPointer, nullPointerFlag)|
		selectFlag(v.partCount > 0, multipartFlag)|
		selectFlag(v.importedID != "", importedIDFlag))
	if v.importedID != "" {
		buffer = appendField(buffer, v.importedID)
	}
	if v.sequence != 0 {
		buffer = appendInteger(buffer, v.sequence)
	}
	buffer = appendInteger(buffer, v.lastModifiedMs)
	if v.isDeleteMarker || v.isNullPointer {
		return append(buffer, v.attributes...)
	}
	buffer = v.etag.encode(appendInteger(buffer, v.size))
	if v.partCount > 0 {
		buffer = appendInteger(appendInteger(buffer, v.upload), v.partCount)
	} else {
		buffer = appendField(buffer, v.location)
	}
	return append(buffer, v.attributes...)
}

// decode overwrites v.
func (v *version) decode(encoded []byte) error {
	d := decoder{remaining: encoded}
	flags := d.readByte()
	*v = version{
		isNull:         flags&nullFlag != 0,
		isDeleteMarker: flags&deleteMarkerFlag != 0,
		isNullPointer:  flags&nullPointerFlag != 0,
	}
	if flags&importedIDFlag != 0 {
		v.importedID = d.readString()
	}
	if flags&sequenceFlag != 0 {
		v.sequence = d.readSequence()
	}
	v.lastModifiedMs = d.readInteger()
	if v.isDeleteMarker || v.isNullPointer {
		if v.isDeleteMarker && d.hasMore() {
			v.attributes = d.readRemainder()
		}
		return d.finish("version", encoded)
	}
	v.size = d.readInteger()
	d.readETag(etagFormat(flags&etagFormatMask), &v.etag)
	if flags&multipartFlag == 0 {
		v.location = d.readField()
	} else {
		v.upload, v.partCount = d.readSequence(), d.readInteger()
		if v.partCount < 1 {
			d.fail()
		}
	}
	v.attributes = d.readRemainder()
	return d.finish("version", encoded)
}

// writeID identifies v among all writes of its key. A version without a sequence
// derives it from its time, at no cost in storage. assignWriteID keeps that unique.
func (v *version) writeID() sequence {
	if v.sequence != 0 {
		return v.sequence
	}
	return sequence(max(v.lastModifiedMs*microsecondsPerMillisecond, 1))
}

func (v *version) hasID(id string) bool {
	return string(v.appendID(make([]byte, 0, maxIdentifierSize))) == id
}

func (v *version) formatID() string {
	if v.isNull {
		return nullVersionID
	}
	if v.importedID != "" {
		return v.importedID
	}
	return v.sequence.String()
}

func (v *version) appendID(buffer []byte) []byte {
	if v.isNull {
		return append(buffer, nullVersionID...)
	}
	if v.importedID != "" {
		return append(buffer, v.importedID...)
	}
	return v.sequence.appendText(buffer)
}

// clone returns a copy of v that aliases no buffer.
func (v *version) clone() version {
	cloned := *v
	cloned.location, cloned.attributes = bytes.Clone(v.location), bytes.Clone(v.attributes)
	return cloned
}
