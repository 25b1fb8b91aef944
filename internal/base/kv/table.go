package kv

import (
	"encoding/binary"
	"fmt"
)

// encodedTableSize is the size of the key of an OperationIngestTable.
const encodedTableSize = 20

// Table identifies a file of sorted keys by its content. The file travels outside
// the log, and a store adds it at a cost that does not depend on the number of keys.
type Table struct {
	// Hash is an XXH64, and Checksum a CRC-32C.
	Hash     uint64
	Size     int64
	Checksum uint32
}

// FileName returns the name of the table's file on every node.
func (t Table) FileName() string { return fmt.Sprintf("%x.sst", t.encode()) }

func (t Table) encode() []byte {
	encoded := binary.BigEndian.AppendUint64(make([]byte, 0, encodedTableSize), t.Hash)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(encoded, uint64(t.Size)), t.Checksum)
}

// Table returns the table of an OperationIngestTable.
func (o Operation) Table() Table {
	return Table{
		Hash:     binary.BigEndian.Uint64(o.Key),
		Size:     int64(binary.BigEndian.Uint64(o.Key[8:])),
		Checksum: binary.BigEndian.Uint32(o.Key[16:]),
	}
}

// IngestTable appends the addition of a table's keys. It must precede every other kind of write.
func (b *Batch) IngestTable(table Table) {
	*b = appendString(append(*b, byte(OperationIngestTable)), table.encode())
}

// Tables returns the tables that the batch ingests. It decodes no other write.
func (b Batch) Tables() (tables []Table) {
	for len(b) > 0 && OperationKind(b[0]) == OperationIngestTable {
		operation, remaining, ok := decodeOperation(b)
		if !ok {
			break
		}
		tables, b = append(tables, operation.Table()), remaining
	}
	return tables
}

// CompletesTable reports whether the batch ingests a table, or holds the last chunk of one.
func (b Batch) CompletesTable() bool {
	for operation, err := range b.All() {
		if err != nil {
			break
		}
		switch operation.Kind {
		case OperationIngestTable:
			return true
		case OperationTableChunk:
			if chunk, err := operation.DecodeTableChunk(); err == nil && chunk.IsLast {
				return true
			}
		}
	}
	return false
}

// GetIngestionEpoch returns a value that is equal for two views of a store only if
// the store began no ingestion between their creations.
func GetIngestionEpoch(view Reader) uint64 {
	if stored, hasTables := view.(interface{ IngestionEpoch() uint64 }); hasTables {
		return stored.IngestionEpoch()
	}
	return 0
}
