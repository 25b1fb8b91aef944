package kv

import (
	"encoding/binary"
	"fmt"
)

// TableChunk is a consecutive part of an encoded table of sorted keys. A store
// assembles the chunks in a file and adds the whole file to its contents, at a
// cost that does not depend on the number of keys. Only nodes of protocol version 1
// log chunks; Table has replaced them.
type TableChunk struct {
	// Key identifies the table. No other table ever has the same one.
	Key    []byte
	Offset int64
	Data   []byte
	// IsLast makes the table's keys take effect, before any other write of the same Batch.
	IsLast bool
}

// WriteTableChunk appends chunk. The operation's value is a uvarint of twice the
// offset, plus 1 for a last chunk, followed by the data.
func (b *Batch) WriteTableChunk(chunk TableChunk) {
	packed := uint64(chunk.Offset) << 1
	if chunk.IsLast {
		packed |= 1
	}
	header := binary.AppendUvarint(nil, packed)
	*b = binary.AppendUvarint(
		appendString(append(*b, byte(OperationTableChunk)), chunk.Key),
		uint64(len(header)+len(chunk.Data)),
	)
	*b = append(append(*b, header...), chunk.Data...)
}

// DecodeTableChunk decodes an OperationTableChunk.
func (o Operation) DecodeTableChunk() (TableChunk, error) {
	packed, headerSize := binary.Uvarint(o.Value)
	if headerSize <= 0 {
		return TableChunk{}, fmt.Errorf("%w: the chunk of table %x has no offset", ErrMalformedBatch, o.Key)
	}
	return TableChunk{Key: o.Key, Offset: int64(packed >> 1), Data: o.Value[headerSize:], IsLast: packed&1 != 0}, nil
}
