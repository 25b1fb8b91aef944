package dedup

import (
	"cmp"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// Result is the answer to a mutation. Exactly one field is set.
type Result struct {
	Response  *cellindexv1.Response
	Rejection *cellindexv1.Error
}

// getCoveredKeys returns nil for a result that applies to all keys.
func (r Result) getCoveredKeys() *cellindexv1.KeyRange {
	return cmp.Or(r.Response.GetDeleteObjects().GetCovered(), r.Rejection.GetCovered())
}

// RemoveRequestFields clears the keys and version IDs that a DeleteObjectsResponse repeats from request.
func (r Result) RemoveRequestFields(request *cellindexv1.Request) {
	deletions, _ := r.listDeletions(request)
	for _, deletion := range deletions {
		deletion.Key, deletion.VersionId = "", ""
	}
}

// RestoreRequestFields undoes RemoveRequestFields, and changes nothing in a complete result.
func (r Result) RestoreRequestFields(request *cellindexv1.Request) {
	deletions, objects := r.listDeletions(request)
	for i, deletion := range deletions {
		deletion.Key, deletion.VersionId = objects[i].Key, objects[i].VersionId
	}
}

// listDeletions returns nil unless the result has one entry for each covered object of request.
func (r Result) listDeletions(
	request *cellindexv1.Request,
) ([]*cellindexv1.DeleteResult, []*cellindexv1.ObjectIdentifier) {
	deletions, objects := r.Response.GetDeleteObjects().GetResults(), request.GetDeleteObjects().GetObjects()
	if covered := r.getCoveredKeys(); covered != nil {
		objects = slices.DeleteFunc(slices.Clone(objects), func(object *cellindexv1.ObjectIdentifier) bool {
			return !covered.Contains(object.Key)
		})
	}
	if len(deletions) != len(objects) {
		return nil, nil
	}
	return deletions, objects
}
