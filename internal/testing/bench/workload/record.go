package workload

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"maps"

	"github.com/cespare/xxhash/v2"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// writeID identifies one write: a random writer number above a sequence number.
type writeID uint64

const (
	writerBits   = 26
	sequenceBits = 36
	// preloadWriteID is the writeID of every preloaded record.
	preloadWriteID writeID = 0
)

func (id writeID) writer() uint64 { return uint64(id) >> sequenceBits }

// record determines every field of one written version. Its ETag is a
// reversible encoding of objectIndex and write that is as incompressible as an
// MD5 digest, and its other fields act as checksums.
type record struct {
	keyHash     uint64
	objectIndex uint64
	write       writeID
}

func hashKey(bucketIndex int, key string) uint64 {
	return mixBits(xxhash.Sum64String(key) + uint64(bucketIndex))
}

func (r record) encodeETag() string {
	high := r.objectIndex ^ mixBits(r.keyHash+uint64(r.write))
	low := uint64(r.write) ^ mixBits(r.keyHash^high)
	var digest [16]byte
	binary.BigEndian.PutUint64(digest[:], high)
	binary.BigEndian.PutUint64(digest[8:], low)
	return hex.EncodeToString(digest[:])
}

// decodeRecord returns an error unless a generator wrote etag and size to key.
func decodeRecord(bucketIndex int, key, etag string, size int64) (record, error) {
	digest, err := hex.AppendDecode(make([]byte, 0, 16), []byte(etag))
	if err != nil || len(digest) != 16 {
		return record{}, fmt.Errorf("key %q has ETag %q, expected 32 hexadecimal digits", key, etag)
	}
	high, low := binary.BigEndian.Uint64(digest), binary.BigEndian.Uint64(digest[8:])
	decoded := record{keyHash: hashKey(bucketIndex, key)}
	decoded.write = writeID(low ^ mixBits(decoded.keyHash^high))
	decoded.objectIndex = high ^ mixBits(decoded.keyHash+uint64(decoded.write))
	if expected := decoded.size(); size != expected {
		return record{}, fmt.Errorf("key %q with ETag %s has size %d, expected %d", key, etag, size, expected)
	}
	return decoded, nil
}

func (r record) hash() uint64 { return mixBits(r.keyHash ^ mixBits(uint64(r.write)) ^ r.objectIndex) }

// size is spread over the orders of magnitude from 1 KiB to 1 GiB.
func (r record) size() int64 {
	hash := r.hash()
	return int64(hash >> (34 + hash%21))
}

func (r record) appendLocation(location []byte, spec *Spec) []byte {
	random := hashStream(r.hash())
	for len(location) < spec.LocationBytes {
		location = binary.LittleEndian.AppendUint64(location, random.next())
	}
	return location[:spec.LocationBytes]
}

func (r record) buildUserMetadata(spec *Spec) map[string]string {
	if spec.UserMetadataBytes == 0 {
		return nil
	}
	random := hashStream(^r.hash())
	return map[string]string{"m": string(random.appendHex(nil, spec.UserMetadataBytes-1))}
}

func (d *Dataset) newPutRequest(id objectID, key string, write writeID) *cellindexv1.Request {
	bucket, written := &d.Buckets[id.bucketIndex], record{hashKey(id.bucketIndex, key), id.index, write}
	request := &cellindexv1.PutObjectRequest{
		Account:      bucket.Account,
		Bucket:       bucket.Name,
		Key:          key,
		Size:         written.size(),
		Etag:         written.encodeETag(),
		Location:     written.appendLocation(make([]byte, 0, d.Spec.LocationBytes), &d.Spec),
		ContentType:  d.Spec.ContentType,
		UserMetadata: written.buildUserMetadata(&d.Spec),
	}
	return request.Envelope()
}

// NewPreloadRequest returns the PUT of one preloaded object.
func (d *Dataset) NewPreloadRequest(bucketIndex int, objectIndex uint64) *cellindexv1.Request {
	id := newPreloadedID(bucketIndex, objectIndex)
	return d.newPutRequest(id, string(d.appendKey(make([]byte, 0, 96), id)), preloadWriteID)
}

// checkObject returns an error unless a generator wrote every field of actual to key.
func (d *Dataset) checkObject(id objectID, key string, actual *cellindexv1.Object) (writeID, error) {
	expected, err := decodeRecord(id.bucketIndex, key, actual.GetEtag(), actual.GetSize())
	if err != nil {
		return 0, err
	}
	if actual.Key != key || expected.objectIndex != id.index || actual.ContentType != d.Spec.ContentType ||
		!bytes.Equal(actual.Location, expected.appendLocation(make([]byte, 0, 32), &d.Spec)) ||
		!maps.Equal(actual.UserMetadata, expected.buildUserMetadata(&d.Spec)) {
		return 0, fmt.Errorf("key %q has a record that no generator wrote: %v", key, actual)
	}
	return expected.write, nil
}
