package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vokara/cellindex/internal/kv"
)

// View is a kv.Reader of the state at the time of its creation. It is one Pebble
// iterator, so it pins memtables and files and is unaffected by an ingestion.
type View struct {
	iterator *pebble.Iterator
	// err is returned by every read if the iterator could not be created.
	err error
}

// NewView returns a view that the caller must close.
func (s *Store) NewView() *View { return s.newView(&pebble.IterOptions{UseL6Filters: true}) }

func (s *Store) newView(options *pebble.IterOptions) *View {
	iterator, err := s.db.NewIter(options)
	return &View{iterator, err}
}

// Get implements kv.Reader.
func (v *View) Get(key []byte) ([]byte, bool, error) {
	if v.err != nil {
		return nil, false, v.err
	}
	if !v.iterator.SeekPrefixGE(key) {
		return nil, false, v.iterator.Error()
	}
	value, err := v.iterator.ValueAndErr()
	return bytes.Clone(value), err == nil, err
}

// NewIterator implements kv.Reader.
func (v *View) NewIterator(bounds kv.Range) (kv.Iterator, error) {
	if v.err != nil {
		return nil, v.err
	}
	if bounds.IsEmpty() {
		bounds = kv.Range{Start: appliedKey, End: appliedKey}
	}
	return v.iterator.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{LowerBound: bounds.Start, UpperBound: bounds.End}})
}

// Close releases the view. Reads have already reported any error.
func (v *View) Close() {
	if v.err == nil {
		_ = v.iterator.Close()
	}
}

func (v *View) readApplied() (position, error) {
	value, found, err := v.Get(appliedKey)
	if !found {
		return position{}, err
	}
	if len(value) != positionSize {
		return position{}, fmt.Errorf("%w: the applied position has %d bytes, expected %d", pebble.ErrCorruption, len(value), positionSize)
	}
	return position{binary.BigEndian.Uint64(value), binary.BigEndian.Uint64(value[8:])}, nil
}
