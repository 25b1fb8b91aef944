package index

import (
	"encoding/binary"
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
	// summary is the last added message, and lastKey aliases it.
	summary, lastKey []byte
	// details is nil unless the request has include_details.
	details *detailsEncoder
}

// pageBufferPool holds empty buffers, which unlike new memory are likely to be in the CPU's caches.
var pageBufferPool = sync.Pool{New: func() any { return new([]byte) }}

func newSummaryEncoder() summaryEncoder {
	const typicalSummarySize = 256
	return summaryEncoder{encoded: *pageBufferPool.Get().(*[]byte), summary: make([]byte, 0, typicalSummarySize)}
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
	var scratch [64]byte
	summary := appendTextField(e.summary[:0], summaryKeyField, key)
	e.lastKey = summary[len(summary)-len(key):]
	summary = appendTextField(summary, summaryVersionIDField, source.appendID(scratch[:0]))
	summary = appendIntegerField(summary, summarySizeField, source.size)
	summary = appendTextField(summary, summaryETagField, source.etag.appendText(scratch[:0]))
	summary = appendIntegerField(summary, summaryLastModifiedField, source.lastModifiedMs)
	storageClass, owner := decodeListedAttributes(source.attributes)
	summary = appendTextField(summary, summaryStorageClassField, storageClass)
	summary = appendTextField(summary, summaryOwnerField, owner)
	summary = appendBoolField(summary, summaryIsLatestField, isLatest)
	summary = appendBoolField(summary, summaryDeleteMarkerField, source.isDeleteMarker)
	e.summary = appendIntegerField(summary, summaryWriteIDField, int64(source.writeID()))
	if e.details != nil && !source.isDeleteMarker {
		e.summary = e.details.appendDetails(e.summary, source)
	}
	e.encoded = appendTextField(e.encoded, summariesField, e.summary)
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
	return appendIntegerField(buffer, number, 1)
}
