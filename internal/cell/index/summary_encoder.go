package index

import (
	"encoding/binary"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// summariesField is the number of both ListObjectsResponse.objects and
// ListObjectVersionsResponse.versions.
const summariesField = 1

// The fields of ObjectSummary.
const (
	summaryKeyField = 1 + iota
	summaryVersionIDField
	summarySizeField
	summaryETagField
	summaryLastModifiedField
	summaryStorageClassField
	summaryOwnerField
	summaryIsLatestField
	summaryDeleteMarkerField
	summaryWriteIDField
	summaryDetailsField
)

// summaryEncoder writes the summaries of a page in the wire format, straight from
// stored versions. A node only sends them, and building and then marshalling a
// message for each would double the cost of a cached page.
type summaryEncoder struct {
	encoded []byte
	// These describe the last summary in encoded.
	lastKeyOffset, lastKeySize int
	hasLongPrefix              bool
	// details is nil unless the request has include_details.
	details *detailsEncoder
}

// pageBufferPool holds empty buffers, which unlike new memory are likely to be in the CPU's caches.
var pageBufferPool = sync.Pool{New: func() any { return new([]byte) }}

func newSummaryEncoder() summaryEncoder {
	return summaryEncoder{encoded: *pageBufferPool.Get().(*[]byte)}
}

// RecycleResponse lets later listings reuse the memory of response, which may be
// nil. The caller must not use response afterwards.
func RecycleResponse(response *cellindexv1.Response) {
	var listing proto.Message
	switch body := response.GetBody().(type) {
	case *cellindexv1.Response_ListObjects:
		listing = body.ListObjects
	case *cellindexv1.Response_ListObjectVersions:
		listing = body.ListObjectVersions
	default:
		return
	}
	pageBufferPool.Put(new([]byte(listing.ProtoReflect().GetUnknown()[:0])))
}

func (e *summaryEncoder) addSummary(key []byte, source *version, isLatest bool) {
	// The length prefix probably has the size of the previous one.
	page := append(e.encoded, summariesField<<3|byte(protowire.BytesType), 0)
	if e.hasLongPrefix {
		page = append(page, 0)
	}
	prefixStart, start := len(e.encoded)+1, len(page)
	page = appendTextField(page, summaryKeyField, key)
	e.lastKeySize, e.lastKeyOffset = len(key), len(page)-len(key)
	page = finishTextField(source.appendID(beginTextField(page, summaryVersionIDField)), len(page))
	page = appendIntegerField(page, summarySizeField, source.size)
	page = finishTextField(source.etag.appendText(beginTextField(page, summaryETagField)), len(page))
	page = appendIntegerField(page, summaryLastModifiedField, source.lastModifiedMs)
	// One byte is a common content type alone.
	if len(source.attributes) > 1 {
		storageClass, owner := decodeListedAttributes(source.attributes)
		page = appendTextField(page, summaryStorageClassField, storageClass)
		page = appendTextField(page, summaryOwnerField, owner)
	}
	page = appendBoolField(page, summaryIsLatestField, isLatest)
	page = appendBoolField(page, summaryDeleteMarkerField, source.isDeleteMarker)
	page = appendIntegerField(page, summaryWriteIDField, int64(source.writeID()))
	if e.details != nil && !source.isDeleteMarker {
		page = e.details.appendDetails(page, source)
	}
	e.hasLongPrefix = len(page)-start > maxShortLength
	e.encoded = setLengthPrefix(page, prefixStart, start)
	e.lastKeyOffset += len(e.encoded) - len(page)
}

// getLastKey returns the key of the last added summary.
func (e *summaryEncoder) getLastKey() string {
	return string(e.encoded[e.lastKeyOffset:][:e.lastKeySize])
}

// maxShortLength is the largest length with a prefix of one byte.
const maxShortLength = 1<<7 - 1

// setLengthPrefix replaces buffer[prefixStart:start] by the length of what follows.
func setLengthPrefix(buffer []byte, prefixStart, start int) []byte {
	length := uint64(len(buffer) - start)
	if size := protowire.SizeVarint(length); size != start-prefixStart {
		var zeros [binary.MaxVarintLen64]byte
		buffer = slices.Replace(buffer, prefixStart, start, zeros[:size]...)
	}
	binary.PutUvarint(buffer[prefixStart:], length)
	return buffer
}

// beginTextField and finishTextField enclose a value that is appended in place of an appendTextField.
func beginTextField(buffer []byte, number byte) []byte {
	return append(buffer, number<<3|byte(protowire.BytesType), 0)
}

// finishTextField takes the length of the argument of beginTextField.
func finishTextField(buffer []byte, fieldStart int) []byte {
	switch length := len(buffer) - fieldStart - 2; {
	case length == 0:
		return buffer[:fieldStart]
	case length > maxShortLength:
		return setLengthPrefix(buffer, fieldStart+1, fieldStart+2)
	default:
		buffer[fieldStart+1] = byte(length)
		return buffer
	}
}

// isFull reports whether the page must end, because its details are large.
func (e *summaryEncoder) isFull() bool {
	return e.details != nil && len(e.encoded) >= maxDetailedPageSize
}

// attachSummaries makes the summaries unknown fields of response. Marshalling
// copies those verbatim, so the receiver decodes them as summariesField.
func (e *summaryEncoder) attachSummaries(response proto.Message) {
	response.ProtoReflect().SetUnknown(e.encoded)
}

// appendTextField, like the two functions below, omits a zero value and requires
// a number below 16, whose tag is one byte.
func appendTextField(buffer []byte, number byte, value []byte) []byte {
	if len(value) == 0 {
		return buffer
	}
	buffer = binary.AppendUvarint(append(buffer, number<<3|byte(protowire.BytesType)), uint64(len(value)))
	return append(buffer, value...)
}

func appendIntegerField(buffer []byte, number byte, value int64) []byte {
	if value == 0 {
		return buffer
	}
	return binary.AppendUvarint(append(buffer, number<<3|byte(protowire.VarintType)), uint64(value))
}

func appendBoolField(buffer []byte, number byte, value bool) []byte {
	if !value {
		return buffer
	}
	return append(buffer, number<<3|byte(protowire.VarintType), 1)
}
