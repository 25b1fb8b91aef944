package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vokara/cellindex/internal/kv"
)

// appliedKey holds the position of the last applied entry.
var appliedKey = []byte{0x00}

// position identifies a log entry.
type position struct{ index, term uint64 }

const positionSize = 16

// Store is the applied state of one replica. Apply and Ingest must not overlap;
// the other methods are safe for concurrent use.
type Store struct {
	db        *pebble.DB
	options   *pebble.Options
	directory string

	mutex   sync.Mutex
	applied position
}

// Open opens or creates the store in directory.
func (e *Engine) Open(directory string) (*Store, error) {
	options := e.newOptions(directory)
	db, err := pebble.Open(directory, options)
	if err != nil {
		return nil, fmt.Errorf("open store %s: %w", directory, err)
	}
	s := &Store{db: db, options: options, directory: directory}
	if err := errors.Join(s.loadApplied(), options.FS.RemoveAll(s.getIncomingDirectory())); err != nil {
		return nil, fmt.Errorf("open store %s: %w", directory, errors.Join(err, db.Close()))
	}
	options.Experimental.CompactionScheduler.(*storeScheduler).start()
	return s, nil
}

// Close discards unflushed writes. Close every View first.
func (s *Store) Close() error { return s.db.Close() }

// Apply atomically writes the effects of the entries up to index.
func (s *Store) Apply(index, term uint64, effects ...kv.Batch) error {
	writer := &batchWriter{batch: s.db.NewBatch()}
	defer writer.batch.Close()
	for _, batch := range effects {
		if err := batch.ApplyTo(writer); err != nil {
			return err
		}
	}
	var encoded [positionSize]byte
	writer.Set(appliedKey, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded[:0], index), term))
	if writer.err != nil {
		return writer.err
	}
	if err := writer.batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	s.setApplied(position{index, term})
	return nil
}

// Applied returns the position of the last applied entry, or zeros.
func (s *Store) Applied() (index, term uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.applied.index, s.applied.term
}

// Flush makes every applied entry durable.
func (s *Store) Flush() error { return s.db.Flush() }

// FlushedIndex returns an index up to which the log is no longer needed. A read
// error yields 0, which is always safe.
func (s *Store) FlushedIndex() uint64 {
	view := s.newView(&pebble.IterOptions{OnlyReadGuaranteedDurable: true})
	defer view.Close()
	flushed, _ := view.readApplied()
	return flushed.index
}

// DiskUsage returns the size of the store's files in bytes.
func (s *Store) DiskUsage() uint64 { return s.db.Metrics().DiskSpaceUsage() }

// EstimateSize returns the bytes that the flushed keys in bounds occupy on disk.
func (s *Store) EstimateSize(bounds kv.Range) (uint64, error) {
	return s.db.EstimateDiskUsage(bounds.Start, bounds.End)
}

func (s *Store) loadApplied() error {
	view := s.NewView()
	defer view.Close()
	applied, err := view.readApplied()
	s.setApplied(applied)
	return err
}

func (s *Store) setApplied(applied position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.applied = applied
}

// batchWriter is a kv.Writer that remembers its first error.
type batchWriter struct {
	batch *pebble.Batch
	err   error
}

func (w *batchWriter) Set(key, value []byte) { w.err = cmp.Or(w.err, w.batch.Set(key, value, nil)) }
func (w *batchWriter) Delete(key []byte)     { w.err = cmp.Or(w.err, w.batch.Delete(key, nil)) }

func (w *batchWriter) DeleteRange(bounds kv.Range) {
	w.err = cmp.Or(w.err, w.batch.DeleteRange(bounds.Start, bounds.End, nil))
}
