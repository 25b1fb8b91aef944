package storage

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/kv"
)

// An exported snapshot is a sequence of chunks: a 4-byte size, a 4-byte CRC and a
// kv.Batch of one incomplete table or of sorted keys. An empty chunk ends it.
const (
	chunkHeaderSize = 8
	targetChunkSize = 128 << 10
	maxChunkSize    = 64 << 20
	targetTableSize = 16 << 20
)

// Snapshot is a background View that knows its position in the log.
type Snapshot struct {
	*View
	applied position
}

// NewSnapshot returns a snapshot that the caller must close.
func (s *Store) NewSnapshot() *Snapshot {
	view := s.NewBackgroundView()
	applied, err := view.readApplied()
	if err != nil {
		view.Close()
		view.err = err
	}
	return &Snapshot{view, applied}
}

// Applied returns the position of the last entry that the snapshot includes.
func (s *Snapshot) Applied() (index, term uint64) { return s.applied.index, s.applied.term }

// Export writes every key to output, for ReceiveSnapshot.
func (s *Snapshot) Export(output io.Writer) error {
	if err := s.exportPartialTables(output); err != nil {
		return err
	}
	var chunk kv.Batch
	err := kv.Scan(s, kv.AllKeys(), func(key, value []byte) (err error) {
		if len(chunk) >= targetChunkSize {
			err, chunk = writeChunk(output, chunk), chunk[:0]
		}
		chunk.Set(key, value)
		return err
	})
	if err == nil && len(chunk) > 0 {
		err = writeChunk(output, chunk)
	}
	if err != nil {
		return err
	}
	return writeChunk(output, nil)
}

func writeChunk(output io.Writer, chunk kv.Batch) error {
	header := binary.BigEndian.AppendUint32(nil, uint32(len(chunk)))
	if _, err := output.Write(binary.BigEndian.AppendUint32(header, ^crc32.ChecksumIEEE(chunk))); err != nil {
		return err
	}
	if len(chunk) == 0 {
		return nil
	}
	_, err := output.Write(chunk)
	return err
}

func readChunk(input io.Reader) (kv.Batch, error) {
	var header [chunkHeaderSize]byte
	if _, err := io.ReadFull(input, header[:]); err != nil {
		return nil, err
	}
	size, expected := binary.BigEndian.Uint32(header[:]), ^binary.BigEndian.Uint32(header[4:])
	if size > maxChunkSize {
		return nil, fmt.Errorf("chunk has %d bytes, expected at most %d", size, maxChunkSize)
	}
	chunk := make(kv.Batch, size)
	if _, err := io.ReadFull(input, chunk); err != nil {
		return nil, err
	}
	if actual := crc32.ChecksumIEEE(chunk); actual != expected {
		return nil, fmt.Errorf("chunk checksum is %#x, expected %#x", actual, expected)
	}
	return chunk, nil
}

// ReceivedSnapshot is a snapshot in synced tables that are not yet part of the store.
type ReceivedSnapshot struct {
	store         *Store
	paths         []string
	partialTables []kv.TableChunk
}

func (s *Store) getIncomingDirectory() string {
	return s.engine.config.FS.PathJoin(s.directory, "incoming")
}

// ReceiveSnapshot stores the output of Snapshot.Export. The caller must close the result.
func (s *Store) ReceiveSnapshot(input io.Reader) (*ReceivedSnapshot, error) {
	received := &ReceivedSnapshot{store: s}
	err := s.engine.config.FS.MkdirAll(s.getIncomingDirectory(), 0o700)
	for isComplete := false; err == nil && !isComplete; {
		isComplete, err = received.writeTable(input)
	}
	if err != nil {
		received.Close()
		return nil, err
	}
	return received, nil
}

func (r *ReceivedSnapshot) writeTable(input io.Reader) (isLast bool, err error) {
	fs := r.store.engine.config.FS
	path := fs.PathJoin(r.store.getIncomingDirectory(), rand.Text())
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false, err
	}
	r.paths = append(r.paths, path)
	file = vfs.NewSyncingFile(snapshotFile{file}, vfs.SyncingFileOptions{BytesPerSync: snapshotSyncSize})
	table := r.store.newTableWriter(objstorageprovider.NewFileWritable(file))
	defer func() { err = errors.Join(err, table.Close()) }()
	for size := 0; size < targetTableSize; {
		chunk, err := readChunk(input)
		if len(chunk) == 0 {
			return true, err
		}
		for operation, err := range chunk.All() {
			if err == nil {
				err = r.addOperation(table, operation)
			}
			if err != nil {
				return false, err
			}
		}
		size += len(chunk)
	}
	return false, nil
}

func (r *ReceivedSnapshot) addOperation(table *sstable.Writer, operation kv.Operation) error {
	if operation.Kind != kv.OperationTableChunk {
		return table.Set(operation.Key, operation.Value)
	}
	partial, err := operation.DecodeTableChunk()
	r.partialTables = append(r.partialTables, partial)
	return err
}

func (r *ReceivedSnapshot) stagePartialTables() error {
	for _, partial := range r.partialTables {
		if err := r.store.writeStagedFile(partial); err != nil {
			return err
		}
	}
	return r.store.syncStagedFiles()
}

// Ingest durably replaces the contents of the store.
func (r *ReceivedSnapshot) Ingest() error {
	if err := errors.Join(r.store.Flush(), r.stagePartialTables()); err != nil {
		return err
	}
	r.store.state.Store(&storeState{applied: r.store.state.Load().applied})
	all := kv.AllKeys()
	_, err := r.store.db.IngestAndExcise(context.Background(), r.paths, nil, nil, pebble.KeyRange{
		Start: all.Start,
		End:   all.End,
	})
	if err != nil {
		r.store.health.fail(err)
		return err
	}
	return r.store.loadState()
}

// Close deletes the tables unless they were ingested. The next Open deletes any that remain.
func (r *ReceivedSnapshot) Close() {
	for _, path := range r.paths {
		_ = r.store.engine.config.FS.Remove(path)
	}
}
