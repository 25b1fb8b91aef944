package index

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// Each delivered record has a storage key by its location until it is acknowledged.
// It replaces deliveredRecords that exceed their limits.
func encodeDeliveryPrefix(routingKey routing.Key, location []byte) []byte {
	return binary.BigEndian.AppendUint64(deliveryLayout.encodeKey(routingKey), xxhash.Sum64(location))
}

func encodeDeliveryKey(id recordID, location []byte) []byte {
	return append(encodeDeliveryPrefix(id.routingKey, location), id.encode()[routing.KeySize:]...)
}

// hasIndexedDelivery reports whether a record of any key has delivered location.
func (b *bucketReader) hasIndexedDelivery(location []byte) (bool, error) {
	return hasRows(b.reader, kv.PrefixRange(encodeDeliveryPrefix(b.routingKey, location)))
}
