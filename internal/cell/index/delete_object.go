package index

import (
	"cmp"
	"errors"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// deletion is a DeleteObjectRequest, or one entry of a DeleteObjectsRequest.
type deletion struct {
	key, versionID, ifMatch string
	// Each of these conditions is nil unless the request sets it.
	ifSize, ifLastModifiedMs, ifWriteID *int64
	ifTags                              *cellindexv1.TagList
	ifRevision                          *uint64
	expiry                              expiryConditions

	bypassesGovernance bool
}

func convertDeleteRequest(m *cellindexv1.DeleteObjectRequest) deletion {
	return deletion{
		m.Key, m.VersionId, m.IfMatch, m.IfMatchSize, m.IfMatchLastModifiedMs, m.IfMatchWriteId, m.IfMatchTags,
		m.IfConfigurationRevision, m, m.BypassGovernance,
	}
}

func convertDeleteEntry(batch *cellindexv1.DeleteObjectsRequest, m *cellindexv1.ObjectIdentifier) deletion {
	return deletion{
		m.Key, m.VersionId, m.IfMatch, m.IfMatchSize, m.IfMatchLastModifiedMs, m.IfMatchWriteId, m.IfMatchTags,
		batch.IfConfigurationRevision, m, batch.BypassGovernance,
	}
}

func (b *bucketWriter) deleteObject(request *cellindexv1.DeleteObjectRequest) (*cellindexv1.Response, error) {
	deleted, err := b.applyDeletion(convertDeleteRequest(request))
	if err != nil {
		return nil, err
	}
	response := &cellindexv1.DeleteObjectResponse{VersionId: request.VersionId, WriteId: int64(deleted.writeID)}
	if deleted.markerID != "" {
		response.VersionId, response.DeleteMarker = deleted.markerID, true
	}
	return response.Envelope(), nil
}

// selectDeletions returns a copy of a DeleteObjects request with the entries that scope applies, and their range.
// It returns request and nil if that would be all keys, and for any other method.
func selectDeletions(request *cellindexv1.Request, scope *Scope) (*cellindexv1.Request, *cellindexv1.KeyRange) {
	if request.GetDeleteObjects() == nil {
		return request, nil
	}
	partition := scope.getPartition()
	unapplied := partition
	unapplied.StartKey, unapplied.EndKey = scope.UnappliedKeys.GetStart(), scope.UnappliedKeys.GetEnd()
	selected, _ := partition.Intersect(unapplied)
	covered := describeKeyRange(selected)
	if covered == nil {
		return request, nil
	}
	// The entries are shared, since a request can have one for each of 1,000 partitions. Quiet stays false, because
	// describeCoverage needs the position of each result.
	whole, subset := request.GetDeleteObjects(), &cellindexv1.DeleteObjectsRequest{}
	copied := subset.ProtoReflect()
	for field, value := range whole.ProtoReflect().Range {
		if name := field.Name(); name != "objects" && name != "quiet" {
			copied.Set(field, value)
		}
	}
	for _, object := range whole.Objects {
		if covered.Contains(object.Key) {
			subset.Objects = append(subset.Objects, object)
		}
	}
	return subset.Envelope(), covered
}

// describeCoverage completes the response to the result of selectDeletions.
func describeCoverage(response *cellindexv1.DeleteObjectsResponse, covered *cellindexv1.KeyRange, isQuiet bool) {
	if response.Covered = covered; !isQuiet {
		return
	}
	for i, result := range response.Results {
		result.EntryNumber = uint32(i + 1)
	}
	response.Results = slices.DeleteFunc(response.Results, func(result *cellindexv1.DeleteResult) bool {
		return result.Error == nil
	})
}

func (b *bucketWriter) deleteObjects(request *cellindexv1.DeleteObjectsRequest) (*cellindexv1.Response, error) {
	if err := cmp.Or(b.prepareBatchLockChecks(request), b.prepareBatchDueTimes(request)); err != nil {
		return nil, err
	}
	response := &cellindexv1.DeleteObjectsResponse{}
	var results []cellindexv1.DeleteResult // One allocation holds the elements of response.Results.
	if count := len(request.Objects); !request.Quiet {
		results = make([]cellindexv1.DeleteResult, 0, count)
		response.Results = make([]*cellindexv1.DeleteResult, 0, count)
	}
	for _, object := range request.Objects {
		deleted, err := b.applyDeletion(convertDeleteEntry(request, object))
		rejection, rejected := errors.AsType[*cellindexv1.Error](err)
		if err != nil && !rejected {
			return nil, err
		}
		if rejected || !request.Quiet {
			results = append(results, cellindexv1.DeleteResult{
				Key:                   object.Key,
				VersionId:             object.VersionId,
				DeleteMarker:          deleted.markerID != "",
				DeleteMarkerVersionId: deleted.markerID,
				WriteId:               int64(deleted.writeID),
				Error:                 rejection,
			})
			response.Results = append(response.Results, &results[len(results)-1])
		}
	}
	return response.Envelope(), nil
}

// deletionResult describes the entry that a deletion has added or removed, and is zero if there is none.
type deletionResult struct {
	// markerID is empty unless the entry is a delete marker.
	markerID string
	writeID  sequence
}

func (b *bucketWriter) applyDeletion(requested deletion) (result deletionResult, _ error) {
	key, versionID := requested.key, requested.versionID
	if !b.isVersioned() && versionID != "" && versionID != nullVersionID {
		return result, newInvalidArgument(
			`version_id is %s, expected "null" because bucket %q is unversioned`,
			quoteValue(versionID),
			b.name,
		)
	}
	if err := b.checkRevision("if_configuration_revision", requested.ifRevision); err != nil {
		return result, err
	}
	target, err := b.findEntry(key, versionID)
	if err != nil {
		return result, err
	}
	if err := target.checkDeleteConditions(&requested); err != nil {
		return result, err
	}
	if err := b.checkExpiryConditions(key, &target, requested.expiry); err != nil {
		return result, err
	}
	if b.isVersioned() && versionID == "" {
		marker := entry{version: version{isDeleteMarker: true}}
		err := b.addVersion(causeDelete, key, &target, &marker)
		return deletionResult{marker.formatID(), marker.writeID()}, err
	}
	if !target.found {
		return result, nil
	}
	if target.isDeleteMarker {
		result.markerID = versionID
	}
	if err = b.removeVersion(&requested, &target); err == nil {
		result.writeID = target.writeID()
	}
	return result, err
}
