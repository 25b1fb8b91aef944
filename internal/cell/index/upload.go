package index

import (
	"bytes"
	"cmp"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
)

// uploadRecord is an open multipart upload.
type uploadRecord struct {
	sequence sequence
	// role is the demotion count under which it began, or 0 for getFirstUploadRole.
	role        uint64
	initiatedMs int64
	parts       totals
	attributes  []byte
}

// roleMarker precedes the role of an upload. The sequence that otherwise has its position is never 0.
const roleMarker = 0

func (u *uploadRecord) encode(buffer []byte) []byte {
	if u.role != 0 {
		buffer = appendInteger(append(buffer, roleMarker), u.role)
	}
	buffer = appendInteger(appendInteger(buffer, u.sequence), u.initiatedMs)
	return append(u.parts.encode(buffer), u.attributes...)
}

func decodeUpload(encoded []byte) (uploadRecord, error) {
	d := decoder{remaining: encoded}
	upload := uploadRecord{sequence: d.readSequence()}
	if upload.sequence == roleMarker {
		upload.role, upload.sequence = d.readUnsigned(), d.readSequence()
	}
	upload.initiatedMs, upload.parts, upload.attributes = d.readInteger(), d.readTotals(), d.readRemainder()
	return upload, d.finish("upload", encoded)
}

// findUpload returns NO_SUCH_UPLOAD unless uploadID is an open upload of key.
func (b *bucketReader) findUpload(key, uploadID string) (uploadRecord, error) {
	if upload, valid := parseSequence(uploadID); valid {
		encoded, found, err := b.reader.Get(encodeUploadKey(b.routingKey, key, upload))
		if err != nil {
			return uploadRecord{}, err
		}
		if found {
			return decodeUpload(encoded)
		}
	}
	return uploadRecord{}, newNoSuchUpload(key, uploadID)
}

func (b *bucketWriter) writeUpload(key string, upload *uploadRecord) {
	b.set(encodeUploadKey(b.routingKey, key, upload.sequence), upload.encode(b.valueBuffer))
}

// closeUpload removes upload and leaves its parts to the caller.
func (b *bucketWriter) closeUpload(key string, upload *uploadRecord) {
	b.writer.Delete(encodeUploadKey(b.routingKey, key, upload.sequence))
	b.addUsage(key, &usage{uploadCount: -1, parts: upload.parts.multiply(-1)})
}

func getUploadAttributes(m *cellindexv1.CreateMultipartUploadRequest) attributes {
	extended := newExtendedAttributes(m.Retention, m.LegalHold, m.FrontEndAttributes)
	return attributes{m.ContentType, m.SystemMetadata, m.UserMetadata, m.Tags, extended}
}

func (b *bucketWriter) createMultipartUpload(
	request *cellindexv1.CreateMultipartUploadRequest,
) (*cellindexv1.Response, error) {
	requested := getUploadAttributes(request)
	if err := b.checkIsStorable(requested.extended); err != nil {
		return nil, err
	}
	upload := uploadRecord{
		sequence: b.allocateSequence(), role: b.selectUploadRole(), initiatedMs: b.wallTimeMs,
		attributes: requested.encode(nil),
	}
	b.writeUpload(request.Key, &upload)
	b.addUsage(request.Key, &usage{uploadCount: 1})
	return (&cellindexv1.CreateMultipartUploadResponse{UploadId: upload.sequence.String()}).Envelope(), nil
}

func (b *bucketWriter) uploadPart(request *cellindexv1.UploadPartRequest) (*cellindexv1.Response, error) {
	upload, err := b.findActiveUpload(request.Key, request.UploadId)
	if err != nil {
		return nil, err
	}
	parts := b.openParts(request.Key, upload.sequence)
	replaced, found, err := parts.findPart(request.PartNumber)
	if err != nil {
		return nil, err
	}
	growth := totals{1, request.Size}
	if found {
		growth.subtract(totals{1, replaced.size})
	}
	if !bytes.Equal(replaced.location, request.Location) {
		b.discardLocation(request.Key, replaced.location, replaced.size)
	}
	part := partRecord{
		size:           request.Size,
		lastModifiedMs: b.wallTimeMs,
		etag:           parseETag(request.Etag),
		location:       request.Location,
		checksum:       []byte(request.Checksum),
	}
	b.setRow(parts.encodeKeys(request.PartNumber), part.encode(b.valueBuffer))
	upload.parts.add(growth)
	b.writeUpload(request.Key, &upload)
	b.addUsage(request.Key, &usage{parts: growth})
	return (&cellindexv1.UploadPartResponse{}).Envelope(), nil
}

func (b *bucketWriter) abortMultipartUpload(
	request *cellindexv1.AbortMultipartUploadRequest,
) (*cellindexv1.Response, error) {
	upload, err := b.findUpload(request.Key, request.UploadId)
	if err != nil {
		return nil, err
	}
	if err := b.checkAbortConditions(request); err != nil {
		return nil, err
	}
	hasHandedOverVersions, err := b.hasHandedOverVersions()
	if err != nil {
		return nil, err
	}
	parts, err := b.newAbortedParts([]byte(request.Key), &upload, hasHandedOverVersions)
	if err != nil {
		return nil, err
	}
	b.closeUpload(request.Key, &upload)
	b.discardParts(parts)
	return (&cellindexv1.AbortMultipartUploadResponse{}).Envelope(), nil
}

func (b *bucketReader) checkAbortedUploads() (*UploadCheck, error) {
	check := &UploadCheck{start: b.start, end: b.end, lastSequence: b.lastSequence}
	_, err := b.listAbortedUploads()
	if isRejection(err) {
		check.rejection, err = err, nil
	}
	return check, err
}

func (b *bucketReader) listAbortedUploads() ([]garbageItem, error) {
	if b.usage.uploadCount == 0 {
		return nil, nil
	}
	hasHandedOverVersions, err := b.hasHandedOverVersions()
	if err != nil {
		return nil, err
	}
	bounds := b.encodeRows(uploadKeyspace)
	var uploads []garbageItem
	keysSize := 0
	err = kv.Scan(b.reader, bounds, func(storageKey, value []byte) error {
		key, _, keyErr := decodeShiftedKey(nil, storageKey)
		upload, err := decodeUpload(value)
		parts, partsErr := b.newAbortedParts(key, &upload, hasHandedOverVersions)
		if partsErr != nil {
			return partsErr
		}
		uploads = append(uploads, parts)
		keysSize += len(key)
		if keysSize > maxAbortedKeysSize {
			return cellindexv1.Errorf(cellindexv1.Error_BUCKET_NOT_EMPTY,
				"the keys of the open uploads in bucket %q exceed the %d bytes that deletion aborts",
				b.name, maxAbortedKeysSize)
		}
		if int64(len(uploads)) == b.usage.uploadCount {
			return cmp.Or(keyErr, err, kv.ErrStopScan)
		}
		return cmp.Or(keyErr, err)
	})
	return uploads, err
}

func (b *bucketReader) listParts(request *cellindexv1.ListPartsRequest) (*cellindexv1.Response, error) {
	upload, err := b.findUpload(request.Key, request.UploadId)
	if err != nil {
		return nil, err
	}
	response := &cellindexv1.ListPartsResponse{}
	limit := resolvePageSize(request.MaxParts)
	if limit == 0 || request.PartNumberMarker >= maxPartNumber {
		return response.Envelope(), nil
	}
	parts := b.openParts(request.Key, upload.sequence)
	err = parts.scanParts(request.PartNumberMarker+1, func(part *partRecord) error {
		if len(response.Parts) == limit {
			response.IsTruncated, response.NextPartNumberMarker = true, response.Parts[limit-1].PartNumber
			return kv.ErrStopScan
		}
		response.Parts = append(response.Parts, part.describe())
		return nil
	})
	if err != nil {
		return nil, err
	}
	return response.Envelope(), nil
}
