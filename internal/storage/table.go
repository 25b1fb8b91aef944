package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/scheduling"
)

// TableEncoder encodes sorted keys as a table that any store can ingest. It is not
// safe for concurrent use.
type TableEncoder struct {
	writer   *sstable.Writer
	output   tableBuffer
	pacer    *scheduling.Pacer
	keyCount int
}

// NewTableEncoder returns an encoder that the caller must close. Its work is charged to class.
func (s *Store) NewTableEncoder(class scheduling.WorkClass) *TableEncoder {
	e := &TableEncoder{pacer: s.Budget().NewPacer(class)}
	e.writer = sstable.NewWriter(&e.output, s.options.MakeWriterOptions(len(s.options.Levels)-1, s.db.TableFormat()))
	return e
}

// AddKey adds a key that follows all earlier ones.
func (e *TableEncoder) AddKey(key, value []byte) error {
	e.keyCount++
	if e.keyCount%pacedStepCount == 0 {
		e.pacer.YieldIfDue()
	}
	return e.writer.Set(key, value)
}

// AddKeys adds a batch of sorted sets that follow all earlier ones.
func (e *TableEncoder) AddKeys(sets kv.Batch) error {
	for operation, err := range sets.All() {
		if err == nil {
			err = e.AddKey(operation.Key, operation.Value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// GetOutputSize returns the size of what TakeOutput would return.
func (e *TableEncoder) GetOutputSize() int {
	e.output.mutex.Lock()
	defer e.output.mutex.Unlock()
	return e.output.data.Len()
}

// Close encodes the rest of the table.
func (e *TableEncoder) Close() error { return e.writer.Close() }

// TakeOutput returns the bytes encoded since its previous call, which may be none.
func (e *TableEncoder) TakeOutput() []byte {
	e.output.mutex.Lock()
	defer e.output.mutex.Unlock()
	taken := bytes.Clone(e.output.data.Bytes())
	e.output.data.Reset()
	return taken
}

// tableBuffer is an objstorage.Writable in memory. A table writer calls it from a
// goroutine of its own.
type tableBuffer struct {
	mutex sync.Mutex
	data  bytes.Buffer // It doubles, whereas append would copy a large table four times.
}

func (b *tableBuffer) Write(data []byte) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.data.Write(data)
	return nil
}

func (b *tableBuffer) Finish() error { return nil }
func (b *tableBuffer) Abort()        {}

// CheckTable verifies the checksums of an encoded table, and returns the smallest
// range that holds its keys. A leader calls it before it proposes a last chunk,
// because a table that cannot be ingested would fail every replica.
func (s *Store) CheckTable(encoded []byte) (_ kv.Range, err error) {
	reader, err := sstable.NewMemReader(encoded, s.options.MakeReaderOptions())
	if err != nil {
		return kv.Range{}, err
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	format, err := reader.TableFormat()
	switch {
	case err != nil:
		return kv.Range{}, err
	case format > s.db.TableFormat():
		return kv.Range{}, fmt.Errorf("the table has format %v, expected at most %v", format, s.db.TableFormat())
	case reader.Attributes.Intersects(sstable.AttributeRangeDels | sstable.AttributeRangeKeySets |
		sstable.AttributeRangeKeyUnsets | sstable.AttributeRangeKeyDels):
		return kv.Range{}, errors.New("the table has range operations, expected only keys")
	}
	if err := reader.ValidateBlockChecksums(); err != nil {
		return kv.Range{}, err
	}
	return readTableBounds(reader)
}

func readTableBounds(reader *sstable.Reader) (bounds kv.Range, err error) {
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return kv.Range{}, err
	}
	if first := iterator.First(); first != nil {
		bounds.Start = bytes.Clone(first.K.UserKey)
	}
	if last := iterator.Last(); last != nil {
		bounds.End = kv.Successor(last.K.UserKey)
	}
	if bounds.Start == nil || bounds.End == nil {
		err = errors.New("the table has no readable key")
	}
	return bounds, errors.Join(err, iterator.Close())
}

func (s *Store) readFileBounds(path string) (kv.Range, error) {
	file, err := s.engine.config.FS.Open(path)
	if err != nil {
		return kv.Range{}, err
	}
	defer file.Close()
	reader, err := s.newTableReader(file)
	if err != nil {
		return kv.Range{}, err
	}
	bounds, err := readTableBounds(reader)
	return bounds, errors.Join(err, reader.Close())
}

// newTableReader returns a reader that uses no cache and does not close file.
func (s *Store) newTableReader(file sstable.ReadableFile) (*sstable.Reader, error) {
	readable, err := sstable.NewSimpleReadable(borrowedFile{file})
	if err != nil {
		return nil, err
	}
	return sstable.NewReader(context.Background(), readable, s.options.MakeReaderOptions())
}

type borrowedFile struct{ sstable.ReadableFile }

func (borrowedFile) Close() error { return nil }
