package index

import cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"

// newExtendedAttributes returns nil, and allocates nothing, for a write that sets none.
func newExtendedAttributes(retention *cellindexv1.ObjectRetention, legalHold bool) *cellindexv1.ExtendedAttributes {
	if retention == nil && !legalHold {
		return nil
	}
	return &cellindexv1.ExtendedAttributes{Retention: retention, LegalHold: legalHold}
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
	return qualifyMessageField("retention", checkRetention(extended.Retention))
}

// checkIsStorable rejects the attributes of a new version or upload unless the bucket supports them.
func (b *bucketWriter) checkIsStorable(extended *cellindexv1.ExtendedAttributes) error {
	if hasLock(extended) {
		return b.checkHasObjectLock()
	}
	return nil
}
