package index

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

const (
	// completionRetention is the span time for which a completion can be repeated.
	completionRetention = 24 * time.Hour
	// maxExpiredPerCompletion is above 1 so that expiry outpaces insertion.
	maxExpiredPerCompletion = 8
	// completionWriteIDProtocolVersion is the first that decodes a record with a write ID.
	completionWriteIDProtocolVersion = peerpb.ProtocolV5
)

// completionRecord lets a completion be repeated under a new request ID, as S3
// clients do after a timeout.
type completionRecord struct {
	expiry        time.Duration
	requestDigest []byte
	response      *cellindexv1.CompleteMultipartUploadResponse
}

func (c *completionRecord) encode(buffer []byte) []byte {
	buffer = appendField(appendInteger(buffer, c.expiry), c.requestDigest)
	buffer = appendInteger(appendField(appendField(buffer, c.response.VersionId), c.response.Etag), c.response.Size)
	if c.response.WriteId == 0 {
		return buffer
	}
	return appendInteger(buffer, c.response.WriteId)
}

func decodeCompletion(encoded []byte) (completionRecord, error) {
	d := decoder{remaining: encoded}
	completion := completionRecord{
		expiry:        time.Duration(d.readInteger()),
		requestDigest: d.readField(),
		response: &cellindexv1.CompleteMultipartUploadResponse{
			VersionId: d.readString(),
			Etag:      d.readString(),
			Size:      d.readInteger(),
		},
	}
	if d.hasMore() {
		completion.response.WriteId = d.readInteger()
	}
	return completion, d.finish("completion", encoded)
}

func hashCompletionRequest(request *cellindexv1.CompleteMultipartUploadRequest) []byte {
	digest := sha256.New()
	buffer := appendField(nil, request.Key)
	for _, part := range request.Parts {
		buffer = appendField(appendInteger(buffer, part.PartNumber), trimQuotes(part.Etag))
		digest.Write(buffer)
		buffer = buffer[:0]
	}
	return digest.Sum(nil)
}

func (b *bucketReader) encodeCompletionKeys(key string, upload sequence) (keys rowKeys) {
	if b.rows.hasLegacyRows() {
		keys.legacy = encodeSequenceKey(legacyCompletionKeyspace, b.routingKey, upload)
	}
	if b.rows.hasOrderedRows() {
		keys.ordered = encodeUploadSuffix(completionKeyspace, b.routingKey, key, upload)
	}
	return keys
}

// recordCompletion also deletes a few expired records, which bounds their
// number by the bucket's busiest retention period without a background task.
func (b *bucketWriter) recordCompletion(
	upload sequence,
	request *cellindexv1.CompleteMultipartUploadRequest,
	response *cellindexv1.CompleteMultipartUploadResponse,
) (err error) {
	var expiredKeys [][]byte
	if b.rows == legacyRows {
		expiredKeys, err = b.listExpiredLegacyCompletions(b.spanTime, maxExpiredPerCompletion)
	} else {
		expiredKeys, err = b.advanceCompletionCursor()
	}
	if err != nil {
		return err
	}
	for _, storageKey := range expiredKeys {
		var key []byte // A legacy record has none, and never meets a split.
		if b.rows != legacyRows {
			if key, _, err = decodeShiftedKey(nil, storageKey); err != nil {
				return err
			}
		}
		b.writer.Delete(storageKey)
		b.addUsage(string(key), &usage{completionCount: -1})
	}
	completion := completionRecord{b.spanTime + completionRetention, hashCompletionRequest(request), response}
	b.set(b.encodeCompletionKeys(request.Key, upload).getWrittenKey(), completion.encode(b.valueBuffer))
	b.addUsage(request.Key, &usage{completionCount: 1})
	return nil
}

// listExpiredLegacyCompletions stops at the first record that has not expired at spanTime.
func (b *bucketReader) listExpiredLegacyCompletions(spanTime time.Duration, maxCount int) (keys [][]byte, _ error) {
	err := kv.Scan(b.reader, legacyCompletionLayout.encodeRange(b.routingKey), func(storageKey, value []byte) error {
		oldest, err := decodeCompletion(value)
		if err == nil && (oldest.expiry >= spanTime || len(keys) == maxCount) {
			return kv.ErrStopScan
		}
		keys = append(keys, bytes.Clone(storageKey))
		return err
	})
	return keys, err
}

// advanceCompletionCursor returns the expired records among the next maxExpiredPerCompletion. The order by object
// key says nothing about age, so a stored cursor cycles through all records.
func (b *bucketWriter) advanceCompletionCursor() (expiredKeys [][]byte, _ error) {
	cursorKey := b.encodeCompletionCursorKey()
	cursor, hasCursor, err := b.reader.Get(cursorKey)
	if err != nil {
		return nil, err
	}
	bounds := b.encodeRows(completionKeyspace)
	// The cursor can be from before a split.
	if continued := append(bounds.Start[:keyPrefixSize:keyPrefixSize], cursor...); bounds.Contains(continued) {
		bounds.Start = continued
	}
	var next []byte
	visitedCount := 0
	err = kv.Scan(b.reader, bounds, func(storageKey, value []byte) error {
		if visitedCount++; visitedCount > maxExpiredPerCompletion {
			next = bytes.Clone(storageKey[keyPrefixSize:])
			return kv.ErrStopScan
		}
		visited, err := decodeCompletion(value)
		if visited.expiry < b.spanTime {
			expiredKeys = append(expiredKeys, bytes.Clone(storageKey))
		}
		return err
	})
	if next != nil {
		b.writer.Set(cursorKey, next)
	} else if hasCursor {
		b.writer.Delete(cursorKey)
	}
	return expiredKeys, err
}

func (b *bucketWriter) repeatCompletion(
	request *cellindexv1.CompleteMultipartUploadRequest,
) (*cellindexv1.Response, error) {
	rejection := newNoSuchUpload(request.Key, request.UploadId)
	upload, valid := parseSequence(request.UploadId)
	if !valid {
		return nil, rejection
	}
	encoded, found, err := b.encodeCompletionKeys(request.Key, upload).getRow(b.reader)
	if err != nil || !found {
		return nil, cmp.Or(err, rejection)
	}
	completion, err := decodeCompletion(encoded)
	if err != nil || completion.expiry < b.spanTime ||
		!bytes.Equal(completion.requestDigest, hashCompletionRequest(request)) {
		return nil, cmp.Or(err, rejection)
	}
	return completion.response.Envelope(), nil
}
