package index

import (
	"bytes"
	"cmp"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

const maxFrontEndAttributesSize = 4096

// newExtendedAttributes returns nil, and allocates nothing, for a write that sets none.
func newExtendedAttributes(
	retention *cellindexv1.ObjectRetention, legalHold bool, frontEnd []byte,
) *cellindexv1.ExtendedAttributes {
	if retention == nil && !legalHold && len(frontEnd) == 0 {
		return nil
	}
	return &cellindexv1.ExtendedAttributes{Retention: retention, LegalHold: legalHold, FrontEndAttributes: frontEnd}
}

// openExtended returns a.extended, which it creates if that is nil.
func (a *attributes) openExtended() *cellindexv1.ExtendedAttributes {
	if a.extended == nil {
		a.extended = &cellindexv1.ExtendedAttributes{}
	}
	return a.extended
}

func checkExtendedAttributes(extended *cellindexv1.ExtendedAttributes) error {
	if extended == nil {
		return nil
	}
	return cmp.Or(
		qualifyMessageField("retention", checkRetention(extended.Retention)),
		checkSize("front_end_attributes", len(extended.FrontEndAttributes), 0, maxFrontEndAttributesSize))
}

// checkIsStorable rejects the attributes of a version or upload unless the bucket and its cell support them.
func (b *bucketWriter) checkIsStorable(extended *cellindexv1.ExtendedAttributes) error {
	switch {
	case hasLock(extended):
		return b.checkHasObjectLock()
	case len(extended.GetFrontEndAttributes()) > 0 && b.protocolVersion < extendedAttributeProtocolVersion:
		return newProtocolVersionError("front_end_attributes", extendedAttributeProtocolVersion)
	default:
		return nil
	}
}

func checkPutFrontEndAttributes(m *cellindexv1.PutFrontEndAttributesRequest) error {
	return cmp.Or(
		checkVersionAddress(m.Key, m.VersionId),
		checkSize("front_end_attributes", len(m.FrontEndAttributes), 0, maxFrontEndAttributesSize),
		checkSize("if_match_attributes", len(m.IfMatchAttributes), 0, maxFrontEndAttributesSize))
}

func (b *bucketWriter) putFrontEndAttributes(
	request *cellindexv1.PutFrontEndAttributesRequest,
) (*cellindexv1.Response, error) {
	key, expected, change := request.Key, request.IfMatchAttributes, versionChange{cause: causeTagging}
	updated, err := b.updateAttributes(key, request.VersionId, change, func(target *entry, next *attributes) error {
		if expected != nil && !bytes.Equal(next.extended.GetFrontEndAttributes(), expected) {
			return cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
				"key %s has other front_end_attributes than if_match_attributes", quoteValue(key))
		}
		next.openExtended().FrontEndAttributes = request.FrontEndAttributes
		return cmp.Or(
			target.checkAttribute(key, request.VersionId, "write_id", request.IfMatchWriteId, int64(target.writeID())),
			b.checkIsStorable(next.extended))
	})
	if err != nil {
		return nil, err
	}
	return (&cellindexv1.PutFrontEndAttributesResponse{
		VersionId: updated.versionID, WriteId: updated.writeID,
	}).Envelope(), nil
}
