package cell

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/vokara/cellindex/internal/index"
	"github.com/vokara/cellindex/internal/kv"
)

// Digest hashes consecutive keys of a move with their values.
type Digest struct {
	hash   *xxhash.Digest
	buffer []byte
}

// NewDigest returns the digest of no keys.
func NewDigest() *Digest { return &Digest{hash: xxhash.New()} }

// Sum returns the hash of the keys so far.
func (d *Digest) Sum() uint64 { return d.hash.Sum64() }

func (d *Digest) add(key, value []byte) {
	d.buffer = binary.LittleEndian.AppendUint64(d.buffer[:0], uint64(len(key))<<32|uint64(len(value)))
	d.buffer = append(append(d.buffer, key...), value...)
	_, _ = d.hash.Write(d.buffer)
}

// AddToDigest adds the span's index data between two cursors to digest.
func (v MoveView) AddToDigest(digest *Digest, startCursor, endCursor string) error {
	for _, bounds := range index.SpanRanges(v.move.Span) {
		if bounds = bounds.Intersect(getCursorRange(startCursor, endCursor)); bounds.IsEmpty() {
			continue
		}
		err := kv.Scan(v.view, bounds, func(key, value []byte) error {
			digest.add(key, value)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
