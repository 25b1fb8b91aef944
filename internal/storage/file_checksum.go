package storage

import (
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"sync"

	"github.com/vokara/cellindex/internal/base/kv"
)

// fileChecksum describes the first Size bytes of a file that only grows.
type fileChecksum struct {
	Size     int64
	Checksum uint32
}

func (c fileChecksum) addData(data []byte) fileChecksum {
	return fileChecksum{c.Size + int64(len(data)), crc32.Update(c.Checksum, crc32.IEEETable, data)}
}

func (c fileChecksum) verifyContent(file io.ReaderAt) error {
	hash := crc32.NewIEEE()
	size, err := io.Copy(hash, io.NewSectionReader(file, 0, c.Size))
	if err == nil && (fileChecksum{size, hash.Sum32()}) != c {
		return fmt.Errorf(
			"%w: %d bytes have checksum %#x, expected %d with %#x",
			kv.ErrCorruption,
			size,
			hash.Sum32(),
			c.Size,
			c.Checksum,
		)
	}
	return err
}

// metadataChecksums describes the manifests and options that Pebble has written
// since the store was opened, which include the current ones. Pebble cannot verify
// them: its options have no checksum, and it takes a damaged manifest record for a
// torn write. It is safe for concurrent use.
//
// Invariant: each path names a file with that content. guardedFS maintains it by
// adding data after a write, and removing a path before its file.
type metadataChecksums struct {
	mutex  sync.Mutex
	byPath map[string]fileChecksum
}

func (m *metadataChecksums) setChecksum(path string, checksum fileChecksum) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.byPath == nil {
		m.byPath = map[string]fileChecksum{}
	}
	m.byPath[path] = checksum
}

func (m *metadataChecksums) removeChecksum(path string) (removed fileChecksum, found bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	removed, found = m.byPath[path]
	delete(m.byPath, path)
	return removed, found
}

func (m *metadataChecksums) listChecksums() map[string]fileChecksum {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return maps.Clone(m.byPath)
}
