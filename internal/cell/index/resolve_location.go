package index

import (
	"bytes"
	"cmp"
	"errors"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// errLocationFound ends the nested scans of a locationSearch.
var errLocationFound = errors.New("location found")

// resolveLocation scans the key's versions and uploads and the bucket's garbage.
// Only a front end's crash leads to this call, so it does not justify an index by
// location, which would double the storage keys of every PUT.
func resolveLocation(view kv.Reader, scope Scope, request *cellindexv1.ResolveLocationRequest) (*cellindexv1.Response, error) {
	id, err := parseBucketID(request.BucketId)
	if err != nil {
		return nil, err
	}
	search := locationSearch{location: request.Location}
	if err := search.load(view, scope.Key); err != nil {
		return nil, err
	}
	if err := search.checkNames(request.Account, request.Bucket); err != nil {
		return nil, err
	}
	if id.routingKey != scope.Key || id.generation > search.generation {
		return nil, cellindexv1.Errorf(cellindexv1.Error_NO_SUCH_BUCKET,
			"bucket %q of account %q has never had bucket_id %s", request.Bucket, request.Account, request.BucketId)
	}

	state, err := cellindexv1.ResolveLocationResponse_REFERENCED, search.searchReferences(request.Key)
	if err == nil {
		state, err = cellindexv1.ResolveLocationResponse_GARBAGE, search.searchGarbage()
	}
	switch {
	case errors.Is(err, errLocationFound):
	case err != nil:
		return nil, err
	case int64(scope.Time) > request.WriteDeadline:
		state = cellindexv1.ResolveLocationResponse_UNREFERENCED
	default:
		state = cellindexv1.ResolveLocationResponse_PENDING
	}
	return (&cellindexv1.ResolveLocationResponse{State: state}).Envelope(), nil
}

// The methods of locationSearch return errLocationFound if they find location.
type locationSearch struct {
	bucketReader
	location []byte
}

func (s *locationSearch) searchReferences(key string) error {
	latest, err := s.findLatest(key)
	if err := cmp.Or(err, s.searchVersion(&latest.version)); err != nil {
		return err
	}
	if err := s.scanHistory(key, latestMarkerSlot, s.searchVersion); err != nil {
		return err
	}
	return kv.Scan(s.reader, encodeShiftedRange(uploadKeyspace, s.routingKey, key, key+"\x00"), func(_, value []byte) error {
		upload, err := decodeUpload(value)
		if err != nil {
			return err
		}
		return s.searchHolder(nil, upload.sequence)
	})
}

func (s *locationSearch) searchGarbage() error {
	var chunk garbageChunk
	return kv.Scan(s.reader, encodeSpanRange(garbageKeyspace, routing.SingleKeySpan(s.routingKey)), func(_, value []byte) error {
		err := chunk.decode(value)
		for i := 0; err == nil && i < len(chunk.items); i++ {
			err = s.searchHolder(chunk.items[i].location, chunk.items[i].upload)
		}
		return err
	})
}

func (s *locationSearch) searchVersion(candidate *version) error {
	return s.searchHolder(candidate.location, candidate.upload)
}

// searchHolder searches a record that holds either a location or the parts of an upload.
func (s *locationSearch) searchHolder(location []byte, upload sequence) error {
	if upload != 0 {
		return s.openParts(upload).scan(1, func(part *partRecord) error { return s.searchHolder(part.location, 0) })
	}
	if bytes.Equal(location, s.location) {
		return errLocationFound
	}
	return nil
}
