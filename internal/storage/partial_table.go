package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/vokara/cellindex/internal/base/kv"
)

// PartialTableKeyspace is the first byte of the Key of every kv.TableChunk.
const PartialTableKeyspace = 0x0f

// ErrChunkOutOfOrder reports a chunk that does not continue its table, as after
// the table was abandoned.
var ErrChunkOutOfOrder = errors.New("table chunk is out of order")

// readPartialTable returns the value of an incomplete table's key, which describes
// its chunks, or the zero fileChecksum if tableKey is absent.
func readPartialTable(reader kv.Reader, tableKey []byte) (table fileChecksum, err error) {
	value, found, err := reader.Get(tableKey)
	if found {
		_, err = binary.Decode(value, binary.BigEndian, &table)
	}
	return table, err
}

func scanPartialTables(reader kv.Reader, visit func(tableKey []byte, table fileChecksum) error) error {
	return kv.Scan(reader, kv.PrefixRange([]byte{PartialTableKeyspace}), func(key, value []byte) error {
		var table fileChecksum
		if _, err := binary.Decode(value, binary.BigEndian, &table); err != nil {
			return err
		}
		return visit(key, table)
	})
}

// WriteTableChunk adds chunk to its table, or writes nothing and returns an error.
// Deleting chunk.Key abandons the table.
//
// The table must pass CheckTable and lie in one keyspace, and nothing may have
// written to its range since that range was last deleted. Transactions see its
// keys only once the store has applied the last chunk.
func (t *Transaction) WriteTableChunk(chunk kv.TableChunk) error {
	table, err := readPartialTable(t, chunk.Key)
	if err != nil {
		return err
	}
	if chunk.Offset != table.Size {
		return fmt.Errorf("%w: it starts at offset %d, expected %d", ErrChunkOutOfOrder, chunk.Offset, table.Size)
	}
	value, err := binary.Append(nil, binary.BigEndian, table.addData(chunk.Data))
	if err != nil {
		return err
	}
	t.effects.WriteTableChunk(chunk)
	if chunk.IsLast {
		t.Delete(chunk.Key)
	} else {
		t.Set(chunk.Key, value)
	}
	return nil
}

// exportPartialTables writes each incomplete table of the snapshot as one chunk,
// so that the receiver can apply the table's later chunks.
func (s *Snapshot) exportPartialTables(output io.Writer) error {
	return scanPartialTables(s, func(key []byte, expected fileChecksum) error {
		data, err := s.readStagedFile(key, expected)
		if err != nil {
			return fmt.Errorf("read staged table %x: %w", key, err)
		}
		var chunk kv.Batch
		chunk.WriteTableChunk(kv.TableChunk{Key: key, Data: data})
		return writeChunk(output, chunk)
	})
}

// readStagedFile does not take an absent or empty file for corruption, because
// the store may have completed the table since the snapshot.
func (s *Snapshot) readStagedFile(tableKey []byte, expected fileChecksum) ([]byte, error) {
	file, err := s.store.engine.config.FS.Open(s.store.getStagedPath(tableKey))
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.LimitReader(file, expected.Size))
	switch {
	case err != nil:
	case len(data) == 0:
		err = errors.New("the file was removed")
	default:
		err = expected.verifyContent(bytes.NewReader(data))
	}
	return data, errors.Join(err, file.Close())
}
