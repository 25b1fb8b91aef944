package index

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// Each delivered record has a storage key by its location until it is acknowledged.
// It replaces deliveredRecords that exceed their limits.
func encodeDeliveryPrefix(stream routing.Position, location []byte) []byte {
	return binary.BigEndian.AppendUint64(deliveryLayout.encodePartitionKey(stream), xxhash.Sum64(location))
}

func encodeDeliveryKey(stream routing.Position, record recordPosition, location []byte) []byte {
	return record.encode(encodeDeliveryPrefix(stream, location))
}

// hasIndexedDelivery reports whether a record of any key in the partition has delivered location.
func (b *bucketReader) hasIndexedDelivery(location []byte) (isFound bool, _ error) {
	err := b.visitStreams(func(stream routing.Position) (err error) {
		if !isFound {
			isFound, err = hasRows(b.reader, kv.PrefixRange(encodeDeliveryPrefix(stream, location)))
		}
		return err
	})
	return isFound, err
}
