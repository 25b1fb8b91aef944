package index

import cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"

func (b *bucketReader) findTaggedVersion(key, versionID string) (entry, attributes, error) {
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
	target, decoded, err := b.findTaggedVersion(request.Key, request.VersionId)
	if err != nil {
		return nil, err
	}
	return (&cellindexv1.GetObjectTaggingResponse{VersionId: target.formatID(), Tags: decoded.tags}).Envelope(), nil
}

func (b *bucketWriter) putObjectTagging(request *cellindexv1.PutObjectTaggingRequest) (*cellindexv1.Response, error) {
	target, decoded, err := b.findTaggedVersion(request.Key, request.VersionId)
	if err != nil {
		return nil, err
	}
	decoded.tags = request.Tags
	tagged := target
	tagged.attributes = decoded.encode(nil)
	change := versionChange{cause: causeTagging, before: &target, after: &tagged}
	if err := b.applyVersionChanges(request.Key, change); err != nil {
		return nil, err
	}
	return (&cellindexv1.PutObjectTaggingResponse{VersionId: target.formatID()}).Envelope(), nil
}
