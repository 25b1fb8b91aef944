package index

import (
	"cmp"
	"errors"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// resolveLocation reads only what belongs to the request's key.
func resolveLocation(
	view kv.Reader, scope Scope, request *cellindexv1.ResolveLocationRequest,
) (*cellindexv1.Response, error) {
	id, err := parseBucketID(request.BucketId)
	if err != nil {
		return nil, err
	}
	var bucket bucketReader
	if err := bucket.load(view, scope.getPartition()); err != nil {
		return nil, err
	}
	if err := bucket.checkNames(request.Account, request.Bucket); err != nil {
		return nil, err
	}
	if id.routingKey != scope.Key || id.generation > bucket.generation {
		return nil, cellindexv1.Errorf(cellindexv1.Error_NO_SUCH_BUCKET,
			"bucket %q of account %q has never had bucket_id %s", request.Bucket, request.Account, request.BucketId)
	}

	state, err := bucket.findLocationState(request.Key, request.Location)
	response := &cellindexv1.ResolveLocationResponse{State: cellindexv1.ResolveLocationResponse_PENDING}
	switch {
	case err != nil:
		return nil, err
	case state.isReferenced:
		response.State = cellindexv1.ResolveLocationResponse_REFERENCED
	case state.isReleased():
		response.State = cellindexv1.ResolveLocationResponse_GARBAGE
	case int64(scope.Time) > scope.convertWriteDeadline(request):
		// An unfinished restore can bring back a write that a recovery has lost.
		if isHeld, err := bucket.isHeldForRestore(&scope); isHeld || err != nil {
			return response.Envelope(), err
		}
		// So can an unfinished import.
		if isHeld, err := hasIncompleteImport(view, bucket.getStart()); isHeld || err != nil {
			return response.Envelope(), err
		}
		// A lost relocation can have made the only copy of a version, whose former location it has released.
		if scope.HasFreedLocations && scope.isOfOtherHistory(request) {
			if latest, err := bucket.findLatest(request.Key); latest.found || err != nil {
				return response.Envelope(), err
			}
		}
		// A standby can have the only reference.
		if request.HistoryId != scope.HistoryID && bucket.holdsLostWrites(scope.HistoryID) {
			return response.Envelope(), nil
		}
		// The bucket ID has survived in other partitions, so the caller cannot detect this loss itself.
		if request.HistoryId != scope.HistoryID && bucket.canPrecedeLossOfAllRows(request.Key, request.HistoryId) {
			return nil, cellindexv1.Errorf(cellindexv1.Error_NO_SUCH_BUCKET,
				"bucket %q has lost a partition, whose locations a restore or an import can reference again: "+
					"history_id is %d, expected %d", request.Bucket, request.HistoryId, scope.HistoryID)
		}
		err := cmp.Or(bucket.checkNoLostDemotion(scope.findDemotionCheck(&bucket)),
			bucket.checkOwnsLocations(id, time.Duration(request.WriteDeadline)))
		if err != nil {
			return nil, err
		}
		response.State = cellindexv1.ResolveLocationResponse_UNREFERENCED
		response.IsBucketKnown = bucket.isGenerationKnown(id.generation, scope.HistoryID)
	case scope.HistoryID != 0 && request.HistoryId == 0 &&
		request.WriteDeadline > int64(scope.ForeignHistoryTime+ownership.MaxDeadlineDistance):
		// That of a lost history can be years ahead. Only its ID proves that the write cannot commit here.
		return nil, newInvalidArgument("write_deadline is %d, which is more than %v ahead of the span time, and "+
			"history_id is 0, expected that of the write, or %d if that was 0",
			request.WriteDeadline, ownership.MaxDeadlineDistance, cellindexv1.FirstHistoryID)
	}
	return response.Envelope(), nil
}

// convertWriteDeadline returns a time of the scope's history after which the write of request never commits.
// A write of another history cannot commit in this one. A request.HistoryId of 0 proves
// nothing, because a caller may have omitted it here and not in the write.
func (s Scope) convertWriteDeadline(request *cellindexv1.ResolveLocationRequest) int64 {
	if s.HistoryID == 0 || request.HistoryId == 0 || request.HistoryId == s.HistoryID {
		return request.WriteDeadline
	}
	return min(request.WriteDeadline, int64(s.ForeignHistoryTime))
}

// isOfOtherHistory uses the deadline of a request without a HistoryId.
func (s Scope) isOfOtherHistory(request *cellindexv1.ResolveLocationRequest) bool {
	// A recovery of protocol version 4 has kept the ID 0.
	if request.HistoryId == 0 || (request.HistoryId == cellindexv1.FirstHistoryID && s.HistoryID == 0) {
		return request.WriteDeadline < int64(s.ResumeTime)
	}
	return request.HistoryId != s.HistoryID
}

// findLocationState stops after the first search that finds location.
func (b *bucketReader) findLocationState(key string, location []byte) (*locationState, error) {
	states := locationStates{}
	state := states.trackLocation(location)
	if err := b.findReferences(key, states); err != nil || state.isReferenced || b.usage.garbage.count == 0 {
		return state, err
	}
	if err := b.findReleases(key, states); err != nil || state.isReleased() {
		return state, err
	}
	return state, b.findReleasesWithoutKey(0, endOfChunks, states)
}

// addDeletedHistory lets the collector of a deleted bucket notice a recovery, whose lost writes it must resolve.
func addDeletedHistory(answer answerFunc[*cellindexv1.GetBucketRequest]) answerFunc[*cellindexv1.GetBucketRequest] {
	return func(
		r *Reader, view kv.Reader, scope Scope, request *cellindexv1.GetBucketRequest,
	) (*cellindexv1.Response, error) {
		response, err := answer(r, view, scope, request)
		if scope.HistoryID == 0 || !errors.Is(err, cellindexv1.Error_NO_SUCH_BUCKET) {
			return response, err
		}
		var bucket bucketReader
		if loadErr := bucket.load(view, scope.getPartition()); loadErr != nil || bucket.generation == 0 {
			return nil, cmp.Or(loadErr, err)
		}
		failure := cellindexv1.AsError(err).CloneVT()
		failure.DeletedHistoryId = scope.HistoryID
		return nil, failure
	}
}
