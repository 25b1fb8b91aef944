package index

import (
	"bytes"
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
	parts := b.openParts(request.Key, upload.sequence)
	var movedParts []partRecord
	scanParts := parts.scanParts
	if isSparseCompletion(&upload, request) {
		if movedParts, err = parts.findListedParts(request.Parts); err != nil {
			return nil, err
		}
		scanParts = newPartScanner(movedParts)
	}
	assembled, err := assembleParts(scanParts, request.Parts)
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
	if movedParts != nil {
		next.upload = b.allocateSequence()
	}
	if err := b.addVersion(causeCompletion, request.Key, &latest, &next); err != nil {
		return nil, err
	}
	b.closeUpload(request.Key, &upload)
	versionParts := b.openParts(request.Key, next.upload)
	for i := range movedParts {
		part := &movedParts[i]
		parts.encodeKeys(part.number).deleteRow(b.writer)
		b.setRow(versionParts.encodeKeys(part.number), part.encode(b.valueBuffer))
	}
	if err := versionParts.writeManifest(b.writer, assembled.manifest); err != nil {
		return nil, err
	}
	if movedParts != nil {
		omitted := garbageItem{
			key: []byte(request.Key), generation: b.getReleaseGeneration(), records: upload.parts,
			upload: upload.sequence,
		}
		omitted.records.subtract(totals{next.partCount, assembled.size})
		b.discardParts(omitted)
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

// minSparsePartCount is the number of omitted parts up to which a completion releases each by itself.
const minSparsePartCount = 16

// isSparseCompletion reports whether request omits most parts of upload. It then moves the listed ones to a new
// sequence, and leaves the others unread to one garbage item, so that its cost is that of its own size.
func isSparseCompletion(upload *uploadRecord, request *cellindexv1.CompleteMultipartUploadRequest) bool {
	listedCount := int64(len(request.Parts))
	return upload.parts.count-listedCount > max(listedCount, minSparsePartCount)
}

// findListedParts stops at the first listed part that s lacks.
func (s partSet) findListedParts(listed []*cellindexv1.CompletedPart) (parts []partRecord, _ error) {
	for _, requested := range listed {
		part, found, err := s.findPart(requested.PartNumber)
		if err != nil || !found {
			return parts, err
		}
		parts = append(parts, part)
	}
	return parts, nil
}

func newPartScanner(parts []partRecord) partScanner {
	return func(_ int32, visit func(*partRecord) error) error {
		for _, part := range parts {
			if errors.Is(visit(&part), kv.ErrStopScan) {
				break
			}
		}
		return nil
	}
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
