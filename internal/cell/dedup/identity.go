package dedup

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/dchest/siphash"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// Identity recognizes the attempts of one mutation. Its encoding is stored.
type Identity struct {
	key routing.Key
	// requestHash covers key and the request ID.
	requestHash [2]uint64
	// fingerprint covers every field except the commit deadline, its history ID and the partition key. It exposes
	// a request ID that is reused for a different request.
	fingerprint uint64
	// locationHash is 0 if the request offers no location.
	locationHash uint32
	// partitionKey selects among the results of a DeleteObjects that several partitions have applied. It is not stored.
	partitionKey string
}

// WithLocation returns the identity of a request that offers location, which may be empty.
func (i Identity) WithLocation(location []byte) Identity {
	if len(location) > 0 {
		i.locationHash = max(uint32(xxhash.Sum64(location)), 1)
	}
	return i
}

// deriveForReuse returns the identity under which a request is rejected for a reused request ID.
// Its own request hash keeps any number of such rejections from slowing the lookups of that ID.
func (i Identity) deriveForReuse() Identity {
	i.requestHash = [2]uint64{^i.requestHash[0], i.requestHash[1] ^ i.fingerprint}
	return i
}

var encodingBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Identify returns the identity of a mutation whose routing key is key.
func Identify(key routing.Key, request *cellindexv1.Request) Identity {
	buffer := encodingBuffers.Get().(*[]byte)
	defer encodingBuffers.Put(buffer)

	identity := Identity{key: key}
	if request.GetDeleteObjects() != nil {
		identity.partitionKey = request.RoutedKey()
	}
	*buffer = append((*buffer)[:0], request.RequestID()...)
	identity.requestHash[0], identity.requestHash[1] = siphash.Hash128(
		binary.BigEndian.Uint64(key[:8]), binary.BigEndian.Uint64(key[8:]), *buffer)

	size := request.SizeVT()
	*buffer = slices.Grow((*buffer)[:0], size)[:size]
	// Only a missing required field makes this fail, and proto3 has none.
	_, _ = request.MarshalToSizedBufferVT(*buffer)
	identity.fingerprint = computeFingerprint(*buffer)
	return identity
}
