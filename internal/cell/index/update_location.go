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
	target, part, err := b.findExpectedLocation(request)
	if err != nil {
		return nil, err
	}
	target.attributes, err = replaceStorageClass(&target.version, request.StorageClass)
	if err != nil {
		return nil, err
	}
	releasedSize := target.size
	if part == nil {
		target.location = request.Location
	} else {
		part.location, releasedSize = request.Location, part.size
		b.set(encodePartKey(b.routingKey, target.upload, part.number), part.encode(b.valueBuffer))
	}
	b.set(b.encodeEntryKey(request.Key, &target), target.encode(b.valueBuffer))
	if !bytes.Equal(request.ExpectedLocation, request.Location) {
		b.discardLocation(request.Key, request.ExpectedLocation, releasedSize)
	}
	return (&cellindexv1.UpdateObjectLocationResponse{VersionId: target.formatID()}).Envelope(), nil
}

// findExpectedLocation returns the version that request updates and, if that is a
// multipart version, the part.
func (b *bucketReader) findExpectedLocation(
	request *cellindexv1.UpdateObjectLocationRequest,
) (target entry, part *partRecord, err error) {
	target, err = b.findEntry(request.Key, request.VersionId)
	if err := cmp.Or(err, target.checkIsReadable(request.Key, request.VersionId)); err != nil {
		return entry{}, nil, err
	}
	if target.partCount > 0 {
		part, err = b.openParts(target.upload).findByLocation(request.ExpectedLocation, request.PartNumber)
	}
	if err == nil && part == nil && !bytes.Equal(target.location, request.ExpectedLocation) {
		err = cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
			"version %s of key %s does not have expected_location %s",
			target.formatID(), quoteValue(request.Key), quoteValue(string(request.ExpectedLocation)))
	}
	return target, part, err
}

// findByLocation returns the first part that has location, or nil. It considers
// only the part with the given number, unless that is 0.
func (s partSet) findByLocation(location []byte, number int32) (found *partRecord, err error) {
	err = s.scanParts(max(number, 1), func(part *partRecord) error {
		if number != 0 && part.number != number {
			return kv.ErrStopScan
		}
		if !bytes.Equal(part.location, location) {
			return nil
		}
		found = new(*part)
		found.location, found.checksum = location, bytes.Clone(part.checksum)
		return kv.ErrStopScan
	})
	return found, err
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
