package index

import cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"

func (b *bucketReader) findAttributes(key, versionID string) (entry, attributes, error) {
	target, err := b.findEntry(key, versionID)
	if err == nil {
		err = target.checkIsObject(key, versionID, cellindexv1.Error_METHOD_NOT_ALLOWED)
	}
	if err != nil {
		return entry{}, attributes{}, err
	}
	decoded, err := decodeAttributes(target.attributes)
	return target, decoded, err
}

func (b *bucketReader) getObjectTagging(request *cellindexv1.GetObjectTaggingRequest) (*cellindexv1.Response, error) {
	target, decoded, err := b.findAttributes(request.Key, request.VersionId)
	if err != nil {
		return nil, err
	}
	return (&cellindexv1.GetObjectTaggingResponse{VersionId: target.formatID(), Tags: decoded.tags}).Envelope(), nil
}

func (b *bucketWriter) putObjectTagging(request *cellindexv1.PutObjectTaggingRequest) (*cellindexv1.Response, error) {
	key, change := request.Key, versionChange{cause: causeTagging}
	updated, err := b.updateAttributes(key, request.VersionId, change, func(_ *entry, next *attributes) error {
		next.tags = request.Tags
		return nil
	})
	if err != nil {
		return nil, err
	}
	return (&cellindexv1.PutObjectTaggingResponse{
		VersionId: updated.versionID, WriteId: updated.writeID,
	}).Envelope(), nil
}

// versionIDs identifies a version in a response.
type versionIDs struct {
	versionID string
	writeID   int64
}

// updateAttributes applies change, whose entries it sets, to the addressed version.
func (b *bucketWriter) updateAttributes(
	key, versionID string, change versionChange, update func(*entry, *attributes) error,
) (versionIDs, error) {
	target, decoded, err := b.findAttributes(key, versionID)
	if err == nil {
		err = update(&target, &decoded)
	}
	if err != nil {
		return versionIDs{}, err
	}
	updated := target
	updated.attributes = decoded.encode(nil)
	change.before, change.after = &target, &updated
	return versionIDs{target.formatID(), int64(target.writeID())}, b.applyVersionChanges(key, change)
}
