package storage

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/vokara/cellindex/internal/base/kv"
)

// maxReusedEffectsSize is the largest buffer that an Overlay keeps for later transactions.
const maxReusedEffectsSize = 4 << 20

// maxReusedKeyCount bounds the map that an Overlay keeps, because each later transaction clears all of it.
const maxReusedKeyCount = 2048

const (
	minDoubledEffectsSize = 1 << 20
	// minSpareSize leaves room for the header of a write, and for the deletions that follow it.
	minSpareSize = 16 << 10
)

// Overlay lets a leader read the effects that it has evaluated and the store has
// not applied. It is not safe for concurrent use. Meanwhile the store may apply
// only effects that the overlay still holds.
type Overlay struct {
	store *Store
	seed  maphash.Seed
	// layers holds the unapplied transactions, oldest first, and then the open one.
	layers []*Transaction
	free   []*Transaction

	// reportProgress may be nil. See SetProgressHandler.
	reportProgress func()
	progressSize   int
}

// NewOverlay returns an empty overlay.
func (s *Store) NewOverlay() *Overlay { return &Overlay{store: s, seed: maphash.MakeSeed()} }

// SetProgressHandler makes each transaction call handler whenever its effects have grown by size bytes.
func (o *Overlay) SetProgressHandler(size int, handler func()) {
	o.progressSize, o.reportProgress = size, handler
}

// Begin opens a transaction. At most one is open at a time.
func (o *Overlay) Begin() *Transaction {
	var t *Transaction
	if last := len(o.free) - 1; last >= 0 {
		t, o.free = o.free[last], o.free[:last]
	} else {
		t = &Transaction{overlay: o, latest: map[uint64]int{}}
		t.scanned.transaction = t
	}
	t.isOpen, t.reportedSize = true, 0
	o.layers = append(o.layers, t)
	return t
}

// ReleaseOldest forgets the oldest non-empty transaction, which the store has applied.
func (o *Overlay) ReleaseOldest() { o.release(0) }

func (o *Overlay) release(layerIndex int) {
	t := o.layers[layerIndex]
	o.layers, o.free = slices.Delete(o.layers, layerIndex, layerIndex+1), append(o.free, t)
	if cap(t.effects) > maxReusedEffectsSize {
		t.effects = nil
	}
	t.effects, t.rangeDeletions = t.effects[:0], t.rangeDeletions[:0]
	t.offsets = t.offsets[:0]
	t.scanned.reset()
	if len(t.latest) > maxReusedKeyCount {
		t.latest = map[uint64]int{}
	}
	clear(t.latest)
}

// Transaction is a kv.Transaction over the store and the overlay.
type Transaction struct {
	overlay *Overlay
	isOpen  bool
	// view is opened by the first read that reaches the store.
	view    *View
	effects kv.Batch
	// latest maps a key's hash to the offset in effects of the last write with that
	// hash. rangeDeletions holds offsets too.
	latest         map[uint64]int
	rangeDeletions []int
	// offsets lists all writes in order.
	offsets []int
	scanned scannedWrites
	// reportedSize is the size of effects at the last call of Overlay.reportProgress.
	reportedSize int
}

// Set implements kv.Writer.
func (t *Transaction) Set(key, value []byte) {
	t.indexNextWrite(key)
	t.reserveSpace(len(key) + len(value))
	t.effects.Set(key, value)
}

// reserveSpace doubles a large buffer that lacks room for size bytes. append would grow it by a
// quarter at a time, and allocate five times its final size.
func (t *Transaction) reserveSpace(size int) {
	if len(t.effects) >= minDoubledEffectsSize && cap(t.effects)-len(t.effects) < size+minSpareSize {
		t.effects = append(make(kv.Batch, 0, 2*len(t.effects)+size), t.effects...)
	}
}

// PrepareToRepeatEffects makes room for as many bytes as large effects already have, and for some headers.
// Doubling could leave them a buffer of four times that size until they are applied.
func (t *Transaction) PrepareToRepeatEffects() {
	const headerDivisor = 64
	capacity := 2*len(t.effects) + len(t.effects)/headerDivisor + minSpareSize
	if len(t.effects) >= minDoubledEffectsSize && cap(t.effects) < capacity {
		t.effects = append(make(kv.Batch, 0, capacity), t.effects...)
	}
}

// Delete implements kv.Writer.
func (t *Transaction) Delete(key []byte) {
	t.indexNextWrite(key)
	t.effects.Delete(key)
}

func (t *Transaction) indexNextWrite(key []byte) {
	if o := t.overlay; o.reportProgress != nil && len(t.effects)-t.reportedSize >= o.progressSize {
		t.reportedSize = len(t.effects)
		o.reportProgress()
	}
	t.latest[maphash.Bytes(t.overlay.seed, key)] = len(t.effects)
	t.offsets = append(t.offsets, len(t.effects))
}

// DeleteRange implements kv.Writer.
func (t *Transaction) DeleteRange(bounds kv.Range) {
	if !bounds.IsEmpty() {
		t.rangeDeletions = append(t.rangeDeletions, len(t.effects))
		t.offsets = append(t.offsets, len(t.effects))
		t.effects.DeleteRange(bounds)
	}
}

// PrefetchKeys implements kv.Prefetcher.
func (t *Transaction) PrefetchKeys(keys [][]byte) { t.getView().PrefetchKeys(keys) }

// Get implements kv.Reader.
func (t *Transaction) Get(key []byte) ([]byte, bool, error) {
	hash := maphash.Bytes(t.overlay.seed, key)
	for _, layer := range slices.Backward(t.overlay.layers) {
		if write := layer.findWrite(hash, key); write.Kind != 0 {
			return bytes.Clone(write.Value), write.Kind == kv.OperationSet, nil
		}
	}
	return t.getView().Get(key)
}

// NewIterator implements kv.Reader. The iterator does not see later writes.
func (t *Transaction) NewIterator(bounds kv.Range) (kv.Iterator, error) {
	merged, err := t.getView().NewIterator(bounds)
	if err != nil {
		return nil, err
	}
	for _, layer := range t.overlay.layers {
		merged = layer.mergeWrites(merged, bounds)
	}
	return merged, nil
}

// Size returns the size of the effects in bytes.
func (t *Transaction) Size() int { return len(t.effects) }

// GetEffects returns the writes so far. They are valid while the transaction is open.
func (t *Transaction) GetEffects() kv.Batch { return slices.Clip(t.effects) }

// Commit returns the effects and, unless they are empty, keeps them in the overlay.
// The caller must not modify them.
func (t *Transaction) Commit() kv.Batch {
	if len(t.effects) == 0 {
		t.Discard()
		return nil
	}
	t.close()
	if cap(t.effects) > maxReusedEffectsSize {
		return slices.Clip(t.effects)
	}
	return bytes.Clone(t.effects)
}

// Discard drops the writes of a transaction that is still open.
func (t *Transaction) Discard() {
	if t.isOpen {
		t.close()
		t.overlay.release(len(t.overlay.layers) - 1)
	}
}

func (t *Transaction) close() {
	if t.view != nil {
		t.view.Close()
	}
	t.isOpen, t.view = false, nil
}

func (t *Transaction) getView() *View {
	if t.view == nil {
		t.view = t.overlay.store.NewView()
	}
	return t.view
}

// findWrite returns the last write that covers key, or the zero Operation.
func (t *Transaction) findWrite(hash uint64, key []byte) (last kv.Operation) {
	offset, isWritten := t.latest[hash]
	for _, deletionOffset := range t.rangeDeletions {
		if deletion := t.decodeWrite(deletionOffset); deletionOffset >= offset && coversKey(deletion, key) {
			return deletion
		}
	}
	if !isWritten {
		return last
	}
	if write := t.decodeWrite(offset); coversKey(write, key) {
		return write
	}
	// Another key has the same hash.
	for _, offset := range t.offsets {
		if write := t.decodeWrite(offset); coversKey(write, key) {
			last = write
		}
	}
	return last
}

// decodeWrite panics on an invalid write, because t has encoded it itself.
func (t *Transaction) decodeWrite(offset int) kv.Operation {
	write, isValid := t.effects[offset:].DecodeFirst()
	if !isValid {
		panic(fmt.Errorf("%w: invalid write at offset %d of %d", kv.ErrMalformedBatch, offset, len(t.effects)))
	}
	return write
}

func coversKey(write kv.Operation, key []byte) bool {
	return bytes.Equal(write.Key, key) || kv.Range{Start: write.Key, End: write.End}.Contains(key)
}
