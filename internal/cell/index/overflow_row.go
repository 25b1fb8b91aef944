package index

import (
	"bytes"
	"fmt"

	"github.com/vokara/cellindex/internal/base/kv"
)

// Every write of a partition stores its bucketRecord. A list that grows with each merge therefore leaves the record
// beyond maxInlineEntryCount, for an overflow row of the partition. Protocol version 5 has no longer list.
const maxInlineEntryCount = 8

// maxMergedRangeCount bounds an overflow row. It exceeds the partitions that a cursor of the change feed can hold.
const maxMergedRangeCount = 8192

// overflowMarker takes the place of such a list, whose encoding always begins with 0.
const overflowMarker = "\x01"

// overflowRowID is the last byte of the storage key.
type overflowRowID byte

const (
	changeFloorsRow overflowRowID = 'f'
	mergedRangesRow overflowRowID = 'm'
)

func (b *bucketReader) encodeOverflowKey(id overflowRowID) []byte {
	return append(overflowLayout.encodePartitionKey(b.getStart()), byte(id))
}

// readOverflowField returns the encoded list for field, which is a field of the record.
func (b *bucketReader) readOverflowField(id overflowRowID, field []byte) ([]byte, error) {
	if string(field) != overflowMarker {
		return field, nil
	}
	encoded, found, err := b.reader.Get(b.encodeOverflowKey(id))
	if err == nil && !found {
		err = fmt.Errorf("%w: partition %v lacks overflow row %q", kv.ErrCorruption, b.getPartition(), id)
	}
	return bytes.Clone(encoded), err
}

// storeOverflowField replaces the list of field with encoded, which has entryCount entries.
func (b *bucketWriter) storeOverflowField(id overflowRowID, field *[]byte, encoded []byte, entryCount int) {
	if entryCount > maxInlineEntryCount {
		b.writer.Set(b.encodeOverflowKey(id), encoded)
		encoded = []byte(overflowMarker)
	} else if string(*field) == overflowMarker {
		b.writer.Delete(b.encodeOverflowKey(id))
	}
	*field, b.modified = encoded, true
}
