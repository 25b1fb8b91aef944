package dedup

import cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"

// Result is the answer to a mutation. Exactly one field is set.
type Result struct {
	Response  *cellindexv1.Response
	Rejection *cellindexv1.Error
}

// RemoveRequestFields clears the keys and version IDs that a DeleteObjectsResponse repeats from request.
func (r Result) RemoveRequestFields(request *cellindexv1.Request) {
	for _, deletion := range r.listDeletions(request) {
		deletion.Key, deletion.VersionId = "", ""
	}
}

// RestoreRequestFields undoes RemoveRequestFields, and changes nothing in a complete result.
func (r Result) RestoreRequestFields(request *cellindexv1.Request) {
	for i, deletion := range r.listDeletions(request) {
		object := request.GetDeleteObjects().Objects[i]
		deletion.Key, deletion.VersionId = object.Key, object.VersionId
	}
}

// listDeletions returns nil unless the result has one entry for each object of request.
func (r Result) listDeletions(request *cellindexv1.Request) []*cellindexv1.DeleteResult {
	deletions := r.Response.GetDeleteObjects().GetResults()
	if len(deletions) != len(request.GetDeleteObjects().GetObjects()) {
		return nil
	}
	return deletions
}
