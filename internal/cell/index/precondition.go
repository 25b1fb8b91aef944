package index

import (
	"cmp"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// matchesCondition reports whether e is an object that has the ETag condition,
// which may be the wildcard.
func (e *entry) matchesCondition(condition string) bool {
	return e.isObject() && condition != "" && (condition == "*" || e.etag.matchesString(condition))
}

// checkIsObject rejects a missing entry and a delete marker. versionID is the ID
// by which e was looked up, if any.
func (e *entry) checkIsObject(key, versionID string, markerReason cellindexv1.Error_Reason) error {
	switch {
	case e.isObject():
		return nil
	case e.found:
		return newDeleteMarkerError(markerReason, key, &e.version)
	case versionID != "":
		return newNoSuchVersion(key, versionID)
	default:
		return newNoSuchKey(key)
	}
}

func (e *entry) checkIfMatch(key, versionID, ifMatch string) error {
	if ifMatch == "" || e.matchesCondition(ifMatch) {
		return nil
	}
	if err := e.checkIsObject(key, versionID, cellindexv1.Error_NO_SUCH_KEY); err != nil {
		return err
	}
	return cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
		"key %s has ETag %q, but if_match is %q", quoteValue(key), e.etag.String(), ifMatch)
}

func (e *entry) checkIfNoneMatch(key, ifNoneMatch string, reason cellindexv1.Error_Reason) error {
	if !e.matchesCondition(ifNoneMatch) {
		return nil
	}
	return cellindexv1.Errorf(
		reason,
		"key %s exists with ETag %q, and if_none_match is %q",
		quoteValue(key),
		e.etag.String(),
		ifNoneMatch,
	)
}

func (e *entry) checkWriteConditions(key, ifMatch, ifNoneMatch string) error {
	if err := e.checkIfMatch(key, "", ifMatch); err != nil {
		return err
	}
	return e.checkIfNoneMatch(key, ifNoneMatch, cellindexv1.Error_PRECONDITION_FAILED)
}

// checkAttribute evaluates the condition if_match_NAME, unless expected is nil.
func (e *entry) checkAttribute(key, versionID, name string, expected *int64, actual int64) error {
	if expected == nil {
		return nil
	}
	if err := e.checkIsObject(key, versionID, cellindexv1.Error_NO_SUCH_KEY); err != nil || actual == *expected {
		return err
	}
	return cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
		"key %s has %s %d, but if_match_%s is %d", quoteValue(key), name, actual, name, *expected)
}

// checkIfMatchTags evaluates the condition if_match_tags, unless expected is nil.
func (e *entry) checkIfMatchTags(key, versionID string, expected *cellindexv1.TagList) error {
	if expected == nil {
		return nil
	}
	if err := e.checkIsObject(key, versionID, cellindexv1.Error_NO_SUCH_KEY); err != nil {
		return err
	}
	actual, err := decodeAttributes(e.attributes)
	if err != nil || slices.EqualFunc(actual.tags, expected.Tags, (*cellindexv1.Tag).EqualVT) {
		return err
	}
	return cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
		"key %s has other tags than if_match_tags", quoteValue(key))
}

func (b *bucketReader) checkPutConditions(request *cellindexv1.PutObjectRequest, latest entry) (err error) {
	key, versionID, compared := request.Key, request.ComparedVersionId, latest
	if versionID != "" {
		if compared, err = b.findEntry(key, versionID); err != nil {
			return err
		}
	}
	return cmp.Or(
		latest.checkWriteConditions(key, request.IfMatch, request.IfNoneMatch),
		compared.checkAttribute(key, versionID, "write_id", request.IfMatchWriteId, int64(compared.writeID())),
		compared.checkIfMatchTags(key, versionID, request.IfMatchTags))
}

func (e *entry) checkDeleteConditions(requested *deletion) error {
	key, versionID := requested.key, requested.versionID
	return cmp.Or(
		e.checkIfMatch(key, versionID, requested.ifMatch),
		e.checkAttribute(key, versionID, "size", requested.ifSize, e.size),
		e.checkAttribute(key, versionID, "last_modified_ms", requested.ifLastModifiedMs, e.lastModifiedMs),
		e.checkDeletedWriteID(key, versionID, requested.ifWriteID),
		e.checkIfMatchTags(key, versionID, requested.ifTags))
}

// checkDeletedWriteID also accepts a delete marker that versionID names. Its ID "null" can pass to a new version.
func (e *entry) checkDeletedWriteID(key, versionID string, expected *int64) error {
	if expected != nil && e.found && versionID != "" && *expected == int64(e.writeID()) {
		return nil
	}
	return e.checkAttribute(key, versionID, "write_id", expected, int64(e.writeID()))
}
