package router

import (
	"fmt"
	"strconv"

	"google.golang.org/protobuf/proto"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// appendListingJSON appends the protobuf JSON of message if that is an object or
// version listing. These are the only large responses on the main path, and
// protojson's reflection costs several times the rest of the call; see
// journal/interfaces.md.
func appendListingJSON(buffer []byte, message proto.Message) (_ []byte, isListing bool) {
	w := jsonWriter(append(buffer, '{'))
	switch listing := message.(type) {
	case *cellindexv1.ListObjectsResponse:
		writeArray(&w, "objects", listing.Objects, w.writeSummary)
		writeArray(&w, "commonPrefixes", listing.CommonPrefixes, w.writeQuoted)
		w.writeBool("isTruncated", listing.IsTruncated)
		w.writeString("nextContinuationToken", listing.NextContinuationToken)
		w.writeString("nextMarker", listing.NextMarker)
	case *cellindexv1.ListObjectVersionsResponse:
		writeArray(&w, "versions", listing.Versions, w.writeSummary)
		writeArray(&w, "commonPrefixes", listing.CommonPrefixes, w.writeQuoted)
		w.writeBool("isTruncated", listing.IsTruncated)
		w.writeString("nextKeyMarker", listing.NextKeyMarker)
		w.writeString("nextVersionIdMarker", listing.NextVersionIdMarker)
	default:
		return buffer, false
	}
	return append(w, '}'), true
}

// jsonWriter appends the fields of an open JSON object. As in protobuf JSON, a
// field with the zero value is omitted.
type jsonWriter []byte

func (w *jsonWriter) writeSummary(summary *cellindexv1.ObjectSummary) {
	*w = append(*w, '{')
	w.writeString("key", summary.Key)
	w.writeString("versionId", summary.VersionId)
	w.writeInt64("size", summary.Size)
	w.writeString("etag", summary.Etag)
	w.writeInt64("lastModifiedMs", summary.LastModifiedMs)
	w.writeString("storageClass", summary.StorageClass)
	w.writeString("owner", summary.Owner)
	w.writeBool("isLatest", summary.IsLatest)
	w.writeBool("deleteMarker", summary.DeleteMarker)
	*w = append(*w, '}')
}

func (w *jsonWriter) writeName(name string) {
	buffer := *w
	if buffer[len(buffer)-1] != '{' {
		buffer = append(buffer, ',')
	}
	*w = append(append(append(buffer, '"'), name...), '"', ':')
}

func (w *jsonWriter) writeString(name, value string) {
	if value != "" {
		w.writeName(name)
		w.writeQuoted(value)
	}
}

func (w *jsonWriter) writeInt64(name string, value int64) {
	if value != 0 {
		w.writeName(name)
		*w = append(strconv.AppendInt(append(*w, '"'), value, 10), '"')
	}
}

func (w *jsonWriter) writeBool(name string, value bool) {
	if value {
		w.writeName(name)
		*w = append(*w, "true"...)
	}
}

func writeArray[T any](w *jsonWriter, name string, elements []T, writeElement func(T)) {
	if len(elements) == 0 {
		return
	}
	w.writeName(name)
	separator := byte('[')
	for _, element := range elements {
		*w, separator = append(*w, separator), ','
		writeElement(element)
	}
	*w = append(*w, ']')
}

// writeQuoted requires valid UTF-8, which the index enforces for every stored string.
func (w *jsonWriter) writeQuoted(value string) {
	buffer, copiedSize := append(*w, '"'), 0
	for i := range len(value) {
		if character := value[i]; character < ' ' || character == '"' || character == '\\' {
			buffer = fmt.Appendf(append(buffer, value[copiedSize:i]...), `\u%04x`, character)
			copiedSize = i + 1
		}
	}
	*w = append(append(buffer, value[copiedSize:]...), '"')
}
