package index

import (
	"errors"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

func (b *bucketReader) listMultipartUploads(
	request *cellindexv1.ListMultipartUploadsRequest,
) (*cellindexv1.Response, error) {
	query := b.newListing(request.Prefix, request.Delimiter, request.KeyMarker, request.MaxUploads)
	iterator, err := b.reader.NewIterator(query.encodeBounds(uploadKeyspace))
	if err != nil {
		return nil, err
	}
	uploads := &uploadCursor{iterator: iterator, routingKey: b.routingKey, request: request}
	found, err := query.collectPage(uploads)
	if err != nil {
		return nil, err
	}
	response := &cellindexv1.ListMultipartUploadsResponse{
		Uploads:          uploads.result,
		CommonPrefixes:   found.commonPrefixes,
		IsTruncated:      found.isTruncated,
		NextPartitionKey: found.nextPartitionKey,
	}
	if found.isTruncated {
		response.NextKeyMarker = found.lastCommonPrefix
		if response.NextKeyMarker == "" {
			last := uploads.result[len(uploads.result)-1]
			response.NextKeyMarker, response.NextUploadIdMarker = last.Key, last.UploadId
		}
	}
	return response.Envelope(), nil
}

// uploadCursor iterates over open uploads.
type uploadCursor struct {
	iterator   kv.Iterator
	routingKey routing.Key
	request    *cellindexv1.ListMultipartUploadsRequest
	result     []*cellindexv1.MultipartUpload

	objectKey []byte
	err       error
}

func (c *uploadCursor) seekStart() bool {
	upload, valid := parseSequence(c.request.UploadIdMarker)
	if !valid {
		return c.seek(c.request.KeyMarker + "\x00")
	}
	return c.loadKey(c.iterator.SeekGE(encodeUploadKey(c.routingKey, c.request.KeyMarker, upload+1)))
}

func (c *uploadCursor) seek(key string) bool {
	return c.loadKey(c.iterator.SeekGE(encodeShiftedKey(uploadKeyspace, c.routingKey, key)))
}

func (c *uploadCursor) next() bool   { return c.loadKey(c.iterator.Next()) }
func (c *uploadCursor) key() []byte  { return c.objectKey }
func (c *uploadCursor) isFull() bool { return false }
func (c *uploadCursor) close() error { return errors.Join(c.err, c.iterator.Close()) }

func (c *uploadCursor) loadKey(valid bool) bool {
	if valid {
		c.objectKey, _, c.err = decodeShiftedKey(c.objectKey[:0], c.iterator.Key())
	}
	return valid && c.err == nil
}

func (c *uploadCursor) collect() error {
	upload, err := decodeUpload(c.iterator.Value())
	storageClass, owner := decodeListedAttributes(upload.attributes)
	c.result = append(c.result, &cellindexv1.MultipartUpload{
		Key:          string(c.objectKey),
		UploadId:     upload.sequence.String(),
		InitiatedMs:  upload.initiatedMs,
		StorageClass: string(storageClass),
		Owner:        string(owner),
	})
	return err
}
