package index

import (
	"bytes"
	"cmp"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
)

func (b *bucketWriter) updateObjectLocation(
	request *cellindexv1.UpdateObjectLocationRequest,
) (*cellindexv1.Response, error) {
	target, part, err := b.findExpectedLocation(request, b.getValidPartSearch(request))
	if err != nil {
		return nil, err
	}
	relocated := target
	if relocated.attributes, err = replaceStorageClass(&target.version, request.StorageClass); err != nil {
		return nil, err
	}
	change := versionChange{cause: causeRelocation, before: &target, after: &relocated}
	if part == nil {
		relocated.location = request.Location
	} else {
		relocatedPart := *part
		relocatedPart.location = request.Location
		change.partBefore, change.partAfter = part, &relocatedPart
	}
	if err := b.applyVersionChanges(request.Key, change); err != nil {
		return nil, err
	}
	return (&cellindexv1.UpdateObjectLocationResponse{
		VersionId: target.formatID(), WriteId: int64(target.writeID()),
	}).Envelope(), nil
}

// partSearch is the result of a search for expected_location among the parts of upload.
type partSearch struct {
	upload sequence
	// partNumber is that of the first part with the location, or 0.
	partNumber int32
}

// searchExpectedPart returns nil if request needs no search.
func (b *bucketReader) searchExpectedPart(
	request *cellindexv1.UpdateObjectLocationRequest,
) (search *partSearch, _ error) {
	target, err := b.findUpdatedVersion(request)
	if err == nil && target.partCount > 0 && request.PartNumber == 0 {
		search = &partSearch{upload: target.upload}
		search.partNumber, err = b.openParts(request.Key, target.upload).searchLocation(request.ExpectedLocation)
	}
	return search, err
}

// getValidPartSearch returns nil if another part may have got expected_location since the Lookahead.
func (b *bucketWriter) getValidPartSearch(request *cellindexv1.UpdateObjectLocationRequest) *partSearch {
	search := b.lookahead.expectedPart
	if search == nil || b.offers.mayHaveOffer(b.routingKey, request.ExpectedLocation, b.lookahead.revision) {
		return nil
	}
	return search
}

func (b *bucketReader) findUpdatedVersion(request *cellindexv1.UpdateObjectLocationRequest) (entry, error) {
	target, err := b.findEntry(request.Key, request.VersionId)
	return target, cmp.Or(err, target.checkIsReadable(request.Key, request.VersionId))
}

// findExpectedLocation returns the version that request updates and, if that is a
// multipart version, the part. search may be nil.
func (b *bucketReader) findExpectedLocation(
	request *cellindexv1.UpdateObjectLocationRequest, search *partSearch,
) (target entry, part *partRecord, err error) {
	if target, err = b.findUpdatedVersion(request); err != nil {
		return entry{}, nil, err
	}
	if target.partCount > 0 {
		parts := b.openParts(request.Key, target.upload)
		part, err = parts.findByLocation(request.ExpectedLocation, request.PartNumber, search)
	}
	if err == nil && part == nil && !bytes.Equal(target.location, request.ExpectedLocation) {
		err = cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
			"version %s of key %s does not have expected_location %s",
			quoteVersionID(target.formatID()), quoteValue(request.Key), quoteValue(string(request.ExpectedLocation)))
	}
	return target, part, err
}

// findByLocation returns the first part that has location, or nil. It considers
// only the part with the given number, unless that is 0. It returns kv.ErrScanLimit
// if it needs a long scan, and search is nil or outdated.
func (s partSet) findByLocation(location []byte, number int32, search *partSearch) (*partRecord, error) {
	if number != 0 {
		return s.findPartWithLocation(number, location)
	}
	if search != nil && search.upload == s.upload {
		part, err := s.findPartWithLocation(search.partNumber, location)
		if err != nil || part != nil || search.partNumber == 0 {
			return part, err
		}
	}
	err := kv.LimitScans(s.reader, searchScanLimit, func() (err error) {
		number, err = s.searchLocation(location)
		return err
	})
	if err != nil {
		return nil, err
	}
	return s.findPartWithLocation(number, location)
}

// findPartWithLocation returns nil unless a part has both number and location.
func (s partSet) findPartWithLocation(number int32, location []byte) (matching *partRecord, _ error) {
	if number != manifestPartNumber {
		part, found, err := s.findPart(number)
		if err != nil {
			return nil, err
		}
		if found && bytes.Equal(part.location, location) {
			matching = &part
		}
	}
	return matching, nil
}

// searchLocation returns the number of the first part that has location, or 0.
func (s partSet) searchLocation(location []byte) (number int32, err error) {
	err = s.scanParts(1, func(part *partRecord) error {
		if !bytes.Equal(part.location, location) {
			return nil
		}
		number = part.number
		return kv.ErrStopScan
	})
	return number, err
}

func replaceStorageClass(target *version, storageClass string) ([]byte, error) {
	if storageClass == "" {
		return target.attributes, nil
	}
	decoded, err := decodeAttributes(target.attributes)
	decoded.system = cmp.Or(decoded.system, &cellindexv1.SystemMetadata{})
	decoded.system.StorageClass = storageClass
	counted := decoded.system
	if target.partCount > 0 {
		counted = omitCompletionChecksum(counted)
	}
	return decoded.encode(nil), cmp.Or(err, checkSystemMetadata(decoded.contentType, counted))
}
