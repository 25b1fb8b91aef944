package index

import (
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// orderedRowsProtocolVersion is the first with a rowEncoding other than legacyRows.
const orderedRowsProtocolVersion = peerpb.ProtocolV5

// rowEncoding says which storage keys the parts, completions and releases of a bucket have. An ordered key
// starts with the object key, and a legacy key with a sequence or a hash. The values are the same.
//
// Invariant: each row has exactly one of its two keys. rowKeys.setRow and Evaluator.ApplyMigration maintain it.
type rowEncoding uint8

const (
	// legacyRows are the only ones that protocol version 4 reads.
	legacyRows rowEncoding = iota
	// With mixedRows, a read tries both keys, and a new row gets the ordered one.
	mixedRows
	// orderedRows means that the migration has finished.
	orderedRows
)

func (e rowEncoding) hasLegacyRows() bool  { return e != orderedRows }
func (e rowEncoding) hasOrderedRows() bool { return e != legacyRows }

// selectRowEncoding returns the encoding for a write in a cell with protocolVersion.
// Only the migration changes that of a stored record.
func (r *bucketRecord) selectRowEncoding(protocolVersion uint32) rowEncoding {
	if !r.isStored() && protocolVersion >= orderedRowsProtocolVersion {
		return orderedRows
	}
	return r.rows
}

// rowKeys holds the storage keys that one row can have. Each is nil if the bucket's rowEncoding excludes it.
type rowKeys struct {
	legacy, ordered []byte
}

func (k rowKeys) getWrittenKey() []byte {
	if k.ordered != nil {
		return k.ordered
	}
	return k.legacy
}

func (k rowKeys) getRow(reader kv.Reader) (value []byte, found bool, err error) {
	value, found, err = reader.Get(k.getWrittenKey())
	if err == nil && !found && k.isAmbiguous() {
		return reader.Get(k.legacy)
	}
	return value, found, err
}

func (k rowKeys) setRow(writer kv.Writer, value []byte) {
	writer.Set(k.getWrittenKey(), value)
	if k.isAmbiguous() {
		writer.Delete(k.legacy)
	}
}

func (k rowKeys) deleteRow(writer kv.Writer) {
	writer.Delete(k.getWrittenKey())
	if k.isAmbiguous() {
		writer.Delete(k.legacy)
	}
}

func (k rowKeys) isAmbiguous() bool { return k.legacy != nil && k.ordered != nil }

// setRow writes a value that was appended to valueBuffer.
func (b *bucketWriter) setRow(keys rowKeys, value []byte) {
	keys.setRow(b.writer, value)
	b.valueBuffer = value[:0]
}
