package index

import (
	"encoding/binary"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// From protocol version 4, each delivered record has a storage key by its location until it is acknowledged.
// It replaces deliveredRecords that exceed their limits. The key is in the release keyspace, and
// deliveryIndexKind is no kind of release, so no search for releases reaches it.
const deliveryIndexKind = 'd'

func encodeDeliveryPrefix(routingKey routing.Key, location []byte) []byte {
	prefix := encodeReleasePrefix(routingKey, math.MaxUint64, deliveryIndexKind)
	return binary.BigEndian.AppendUint64(prefix, xxhash.Sum64(location))
}

func encodeDeliveryKey(id recordID, location []byte) []byte {
	return append(encodeDeliveryPrefix(id.routingKey, location), id.encode()[routing.KeySize:]...)
}

// hasIndexedDelivery reports whether a record of any key has delivered location.
func (b *bucketReader) hasIndexedDelivery(location []byte) (isFound bool, _ error) {
	err := kv.Scan(b.reader, kv.PrefixRange(encodeDeliveryPrefix(b.routingKey, location)), func(_, _ []byte) error {
		isFound = true
		return kv.ErrStopScan
	})
	return isFound, err
}
