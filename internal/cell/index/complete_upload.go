package index

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"errors"
	"fmt"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
)

func (b *bucketWriter) completeMultipartUpload(
	request *cellindexv1.CompleteMultipartUploadRequest,
) (*cellindexv1.Response, error) {
	upload, err := b.findActiveUpload(request.Key, request.UploadId)
	if errors.Is(err, cellindexv1.Error_NO_SUCH_UPLOAD) {
		return b.repeatCompletion(request)
	}
	if err != nil {
		return nil, err
	}
	if err := b.checkSparseCompletion(&upload, request); err != nil {
		return nil, err
	}
	parts := b.openParts(request.Key, upload.sequence)
	assembled, err := assembleParts(parts.scanParts, request.Parts)
	if err != nil {
		return nil, err
	}
	latest, err := b.findLatest(request.Key)
	if err != nil {
		return nil, err
	}
	if err := latest.checkWriteConditions(request.Key, request.IfMatch, request.IfNoneMatch); err != nil {
		return nil, err
	}

	next := entry{version: version{
		size:      assembled.size,
		etag:      parseETag(assembled.etag),
		upload:    upload.sequence,
		partCount: int64(len(request.Parts)),
	}}
	if next.attributes, err = replaceChecksum(upload.attributes, request.Checksum); err != nil {
		return nil, err
	}
	if err := b.addVersion(causeCompletion, request.Key, &latest, &next); err != nil {
		return nil, err
	}
	b.closeUpload(request.Key, &upload)
	if err := parts.writeManifest(b.writer, assembled.manifest); err != nil {
		return nil, err
	}
	for _, part := range assembled.unlisted {
		parts.encodeKeys(part.number).deleteRow(b.writer)
		b.discardLocation(request.Key, part.location, part.size)
	}
	response := &cellindexv1.CompleteMultipartUploadResponse{
		VersionId: next.formatID(),
		Etag:      assembled.etag,
		Size:      assembled.size,
	}
	if b.protocolVersion >= completionWriteIDProtocolVersion {
		response.WriteId = int64(next.writeID())
	}
	if err := b.recordCompletion(upload.sequence, request, response); err != nil {
		return nil, err
	}
	return response.Envelope(), nil
}

// assembly is the object that a list of parts forms.
type assembly struct {
	size     int64
	etag     string
	manifest manifest
	unlisted []partRecord
}

// maxScannedPartRatio is the number of stored parts that a rejected completion may scan per listed part.
const maxScannedPartRatio = 16

// checkSparseCompletion returns the rejection of a request that omits most parts of upload, without scanning those.
func (b *bucketReader) checkSparseCompletion(
	upload *uploadRecord, request *cellindexv1.CompleteMultipartUploadRequest,
) error {
	listed := request.Parts
	if upload.parts.count <= maxScannedPartRatio*int64(len(listed)) {
		return nil
	}
	_, err := assembleParts(func(_ int32, visit func(*partRecord) error) error {
		for _, requested := range listed {
			part, found, err := b.openParts(request.Key, upload.sequence).findPart(requested.PartNumber)
			if err != nil || !found || errors.Is(visit(&part), kv.ErrStopScan) {
				return err
			}
		}
		return nil
	}, listed)
	latest, findErr := b.findLatest(request.Key)
	return cmp.Or(findErr, err, latest.checkWriteConditions(request.Key, request.IfMatch, request.IfNoneMatch))
}

// partScanner has the signature of partSet.scanParts.
type partScanner func(first int32, visit func(*partRecord) error) error

// assembleParts merges the stored parts with the listed ones; both ascend by number.
func assembleParts(scanParts partScanner, listed []*cellindexv1.CompletedPart) (assembly, error) {
	var result assembly
	var tooSmall error
	digests := md5.New()
	remaining := listed
	err := scanParts(1, func(part *partRecord) error {
		if len(remaining) == 0 || part.number < remaining[0].PartNumber {
			result.unlisted = append(result.unlisted, partRecord{
				number:   part.number,
				size:     part.size,
				location: bytes.Clone(part.location),
			})
			return nil
		}
		if part.number != remaining[0].PartNumber || !part.etag.matchesString(remaining[0].Etag) {
			return kv.ErrStopScan
		}
		remaining = remaining[1:]
		if len(remaining) > 0 && part.size < minPartSize && tooSmall == nil {
			tooSmall = cellindexv1.Errorf(
				cellindexv1.Error_ENTITY_TOO_SMALL,
				"part %d has %d bytes, expected at least %d in every part but the last",
				part.number,
				part.size,
				minPartSize,
			)
		}
		if part.etag.format == etagVerbatim {
			part.etag.digest = md5.Sum([]byte(trimQuotes(part.etag.verbatim)))
		}
		digests.Write(part.etag.digest[:])
		result.size += part.size
		result.manifest = result.manifest.appendPart(part)
		return nil
	})
	if err != nil {
		return assembly{}, err
	}
	if len(remaining) > 0 {
		return assembly{}, cellindexv1.Errorf(cellindexv1.Error_INVALID_PART,
			"the upload has no part %d with ETag %q", remaining[0].PartNumber, remaining[0].Etag)
	}
	result.etag = fmt.Sprintf("%x-%d", digests.Sum(nil), len(listed))
	return result, tooSmall
}

func replaceChecksum(encodedAttributes []byte, checksum string) ([]byte, error) {
	if checksum == "" {
		return encodedAttributes, nil
	}
	decoded, err := decodeAttributes(encodedAttributes)
	if decoded.system == nil {
		decoded.system = &cellindexv1.SystemMetadata{}
	}
	decoded.system.Checksum = checksum
	return decoded.encode(nil), err
}
