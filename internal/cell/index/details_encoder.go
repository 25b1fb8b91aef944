package index

import "google.golang.org/protobuf/encoding/protowire"

// maxDetailedPageSize ends a page with details, a full one of which could have 20 MiB.
const maxDetailedPageSize = 1 << 20

// The fields of ObjectDetails.
const (
	detailsLocationField = 1 + iota
	detailsPartCountField
	detailsTagsField
	detailsExtendedField
)

// The fields of Tag.
const (
	tagKeyField = 1 + iota
	tagValueField
)

// detailsEncoder is the part of a summaryEncoder that writes ObjectSummary.details.
type detailsEncoder struct {
	// These buffers are reused for each message.
	details, tag []byte
}

func newDetailsEncoder(isRequested bool) *detailsEncoder {
	if !isRequested {
		return nil
	}
	return &detailsEncoder{}
}

func (e *detailsEncoder) appendDetails(summary []byte, source *version) []byte {
	details := appendTextField(e.details[:0], detailsLocationField, source.location)
	details = appendIntegerField(details, detailsPartCountField, source.partCount)
	d := decoder{remaining: source.attributes}
	if d.readByte() == inlineContentType {
		d.readField()
	}
	for d.hasMore() {
		switch kind, field := attributeKind(d.readByte()), d.readField(); kind {
		case userMetadataAttribute:
			d.readField()
		case tagAttribute:
			e.tag = appendTextField(appendTextField(e.tag[:0], tagKeyField, field), tagValueField, d.readField())
			details = appendTextField(details, detailsTagsField, e.tag)
		case extendedAttribute:
			details = appendTextField(details, detailsExtendedField, field)
		}
	}
	e.details = details
	// An empty message is present too.
	return protowire.AppendBytes(protowire.AppendTag(summary, summaryDetailsField, protowire.BytesType), details)
}
