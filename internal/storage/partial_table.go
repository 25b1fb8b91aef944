package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/vokara/cellindex/internal/base/kv"
)

// PartialTableKeyspace is the first byte of the Key of every kv.TableChunk. While the
// table is incomplete, that key holds the fileChecksum of its chunks.
const PartialTableKeyspace = 0x0f

func scanPartialTables(reader kv.Reader, visit func(tableKey []byte, table fileChecksum) error) error {
	return kv.Scan(reader, kv.PrefixRange([]byte{PartialTableKeyspace}), func(key, value []byte) error {
		var table fileChecksum
		if _, err := binary.Decode(value, binary.BigEndian, &table); err != nil {
			return err
		}
		return visit(key, table)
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
