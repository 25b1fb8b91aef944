package index

import (
	"maps"
	"slices"
	"strings"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// attributes are the parts of a version that the index stores and returns but
// never acts on. They are encoded as a content type and then a list of
// (attributeKind, fields), so an object with only a common content type spends
// one byte on them.
type attributes struct {
	contentType string
	system      *cellindexv1.SystemMetadata
	user        map[string]string
	tags        []*cellindexv1.Tag
	// extended takes no byte unless it has a field. A delete marker has no other attribute.
	extended *cellindexv1.ExtendedAttributes
}

// An attributeKind below len(systemFields) is an index into systemFields.
type attributeKind byte

const (
	userMetadataAttribute attributeKind = 0x40
	tagAttribute          attributeKind = 0x41
	// extendedAttribute comes last, and has one field in the protobuf wire format.
	extendedAttribute attributeKind = 0x42
)

// extendedAttributeProtocolVersion is the first that decodes extendedAttribute, or any attribute of a delete marker.
const extendedAttributeProtocolVersion = peerpb.ProtocolV5

// systemFields is part of the stored format: append only. The fields that
// listings return come first, so that a listing can stop after them.
var systemFields = []struct {
	name   string
	access func(*cellindexv1.SystemMetadata) *string
}{
	storageClassAttribute: {"storage_class", func(m *cellindexv1.SystemMetadata) *string { return &m.StorageClass }},
	ownerAttribute:        {"owner", func(m *cellindexv1.SystemMetadata) *string { return &m.Owner }},
	{"checksum", func(m *cellindexv1.SystemMetadata) *string { return &m.Checksum }},
	{"cache_control", func(m *cellindexv1.SystemMetadata) *string { return &m.CacheControl }},
	{"content_disposition", func(m *cellindexv1.SystemMetadata) *string { return &m.ContentDisposition }},
	{"content_encoding", func(m *cellindexv1.SystemMetadata) *string { return &m.ContentEncoding }},
	{"content_language", func(m *cellindexv1.SystemMetadata) *string { return &m.ContentLanguage }},
	{"expires", func(m *cellindexv1.SystemMetadata) *string { return &m.Expires }},
}

const (
	storageClassAttribute attributeKind = iota
	ownerAttribute
)

// commonContentTypes is part of the stored format: append only.
var commonContentTypes = []string{
	"", "application/octet-stream", "binary/octet-stream", "application/json", "application/xml",
	"application/pdf", "application/zip", "application/gzip", "application/x-gzip", "application/x-tar",
	"application/zstd", "application/javascript", "application/wasm", "application/x-ndjson",
	"application/x-protobuf", "application/vnd.apache.parquet", "application/x-parquet",
	"application/x-directory", "application/vnd.apple.mpegurl", "application/x-www-form-urlencoded",
	"text/plain", "text/plain; charset=utf-8", "text/html", "text/html; charset=utf-8", "text/css", "text/csv",
	"text/javascript", "text/xml", "text/markdown",
	"image/jpeg", "image/png", "image/gif", "image/webp", "image/avif", "image/heic", "image/svg+xml", "image/tiff",
	"video/mp4", "video/mp2t", "video/webm", "video/quicktime", "audio/mpeg", "audio/mp4", "audio/wav", "font/woff2",
}

// inlineContentType precedes a content type that is not in commonContentTypes.
const inlineContentType = 0xff

var contentTypeCodes = func() map[string]byte {
	codes := make(map[string]byte, len(commonContentTypes))
	for code, contentType := range commonContentTypes {
		codes[contentType] = byte(code)
	}
	return codes
}()

func (a *attributes) encode(buffer []byte) []byte {
	if code, common := contentTypeCodes[a.contentType]; common {
		buffer = append(buffer, code)
	} else {
		buffer = appendField(append(buffer, inlineContentType), a.contentType)
	}
	if a.system != nil {
		for kind, field := range systemFields {
			if value := *field.access(a.system); value != "" {
				buffer = appendField(append(buffer, byte(kind)), value)
			}
		}
	}
	if len(a.user) > 0 {
		for _, name := range slices.Sorted(maps.Keys(a.user)) {
			buffer = appendPair(buffer, userMetadataAttribute, strings.ToLower(name), a.user[name])
		}
	}
	for _, tag := range a.tags {
		buffer = appendPair(buffer, tagAttribute, tag.GetKey(), tag.GetValue())
	}
	if a.extended.SizeVT() > 0 {
		encoded, _ := a.extended.MarshalVT() // It fails for no message of this type.
		buffer = appendField(append(buffer, byte(extendedAttribute)), encoded)
	}
	return buffer
}

func appendPair(buffer []byte, kind attributeKind, name, value string) []byte {
	return appendField(appendField(append(buffer, byte(kind)), name), value)
}

func decodeAttributes(encoded []byte) (attributes, error) {
	var decoded attributes
	d := decoder{remaining: encoded}
	switch code := d.readByte(); {
	case code == inlineContentType:
		decoded.contentType = d.readString()
	case int(code) < len(commonContentTypes):
		decoded.contentType = commonContentTypes[code]
	default:
		d.fail()
	}
	for d.hasMore() {
		decoded.readAttribute(&d)
	}
	return decoded, d.finish("attributes", encoded)
}

func (a *attributes) readAttribute(d *decoder) {
	switch kind := attributeKind(d.readByte()); {
	case int(kind) < len(systemFields):
		if a.system == nil {
			a.system = &cellindexv1.SystemMetadata{}
		}
		*systemFields[kind].access(a.system) = d.readString()
	case kind == userMetadataAttribute:
		if a.user == nil {
			a.user = map[string]string{}
		}
		name := d.readString()
		a.user[name] = d.readString()
	case kind == tagAttribute:
		a.tags = append(a.tags, &cellindexv1.Tag{Key: d.readString(), Value: d.readString()})
	case kind == extendedAttribute:
		if a.extended = new(cellindexv1.ExtendedAttributes); a.extended.UnmarshalVT(d.readField()) != nil {
			d.fail()
		}
	default:
		d.fail()
	}
}

// decodeListedAttributes returns the attributes that appear in listings,
// without decoding the others.
func decodeListedAttributes(encoded []byte) (storageClass, owner []byte) {
	d := decoder{remaining: encoded}
	contentTypeCode := d.readByte()
	if contentTypeCode == inlineContentType {
		d.readField()
	}
	for d.hasMore() {
		switch attributeKind(d.readByte()) {
		case storageClassAttribute:
			storageClass = d.readField()
		case ownerAttribute:
			owner = d.readField()
		default:
			return storageClass, owner
		}
	}
	return storageClass, owner
}
