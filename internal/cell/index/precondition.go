package index

import (
	"cmp"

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

func (e *entry) checkDeleteConditions(requested *deletion) error {
	checkAttribute := func(name string, expected *int64, actual int64) error {
		if expected == nil {
			return nil
		}
		err := e.checkIsObject(requested.key, requested.versionID, cellindexv1.Error_NO_SUCH_KEY)
		if err != nil || actual == *expected {
			return err
		}
		return cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
			"key %s has %s %d, but if_match_%s is %d", quoteValue(requested.key), name, actual, name, *expected)
	}
	return cmp.Or(
		e.checkIfMatch(requested.key, requested.versionID, requested.ifMatch),
		checkAttribute("size", requested.ifSize, e.size),
		checkAttribute("last_modified_ms", requested.ifLastModifiedMs, e.lastModifiedMs),
		checkAttribute("write_id", requested.ifWriteID, int64(e.writeID())))
}
