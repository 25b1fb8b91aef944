package cell

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/cell/dedup"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// Digest hashes keys of a move with their values.
type Digest struct {
	hash   *xxhash.Digest
	buffer []byte
	// keyCount may be nil.
	keyCount *atomic.Int64
}

// NewDigest returns the digest of no keys.
func NewDigest() *Digest { return &Digest{hash: xxhash.New()} }

// Sum returns the hash of the keys so far.
func (d *Digest) Sum() uint64 { return d.hash.Sum64() }

func (d *Digest) add(key, value []byte) {
	d.buffer = binary.LittleEndian.AppendUint64(d.buffer[:0], uint64(len(key))<<32|uint64(len(value)))
	d.buffer = append(append(d.buffer, key...), value...)
	_, _ = d.hash.Write(d.buffer)
	if d.keyCount != nil {
		d.keyCount.Add(1)
	}
}

// DigestScope selects index data of a move.
type DigestScope struct {
	// The keys between two cursors.
	StartCursor, EndCursor string
	// JournaledKeys lists further keys and ranges, in the form of their deletions.
	JournaledKeys kv.Batch
	// KeyCount, unless it is nil, is incremented as each key is hashed.
	KeyCount *atomic.Int64
}

// ComputeDigest hashes the stored values in scope.
func (v MoveView) ComputeDigest(scope DigestScope) (*Digest, error) {
	digest := NewDigest()
	digest.keyCount = scope.KeyCount
	err := v.addRangeToDigest(
		digest,
		v.view.NewPacedReader(v.WorkClass),
		getCursorRange(scope.StartCursor, scope.EndCursor),
	)
	if err != nil {
		return nil, err
	}
	for operation, err := range scope.JournaledKeys.All() {
		switch {
		case err != nil:
		case operation.Kind == kv.OperationDeleteRange:
			err = v.addRangeToDigest(digest, v.view, kv.Range{Start: operation.Key, End: operation.End})
		default:
			err = v.addKeyToDigest(digest, operation.Key)
		}
		if err != nil {
			return nil, err
		}
	}
	return digest, nil
}

func (v MoveView) addKeyToDigest(digest *Digest, key []byte) error {
	value, found, err := v.view.Get(key)
	if found {
		digest.add(key, value)
	}
	return err
}

func (v MoveView) addRangeToDigest(digest *Digest, reader kv.Reader, keys kv.Range) error {
	for _, bounds := range index.SpanRanges(v.move.Span) {
		bounds = bounds.Intersect(keys)
		if bounds.IsEmpty() {
			continue
		}
		err := kv.Scan(reader, bounds, func(key, value []byte) error {
			digest.add(key, value)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// ScanJournaledKeys calls visit with the index keys below since.Cursor that a source has
// written after since.Sequence. Each list is a DigestScope.JournaledKeys of about batchSize bytes.
func (v MoveView) ScanJournaledKeys(since ownership.Progress, batchSize int, visit func(kv.Batch) error) error {
	copied := kv.Range{Start: kv.PrefixEnd([]byte{dedup.Keyspace}), End: []byte(since.Cursor)}
	journaled := kv.Range{
		Start: encodeJournalKey(v.move, since.Sequence+1),
		End:   kv.PrefixEnd(encodeMoveKey(journalKeyspace, v.move)),
	}
	list := newKeyList()
	err := kv.Scan(v.view, journaled, func(_, changes []byte) error {
		if _, err := appendChangesIn(list, changes, copied); err != nil || len(list.deletions) < batchSize {
			return err
		}
		full := list.deletions
		list = newKeyList()
		return visit(full)
	})
	if err != nil || len(list.deletions) == 0 {
		return err
	}
	return visit(list.deletions)
}

// keyList is a kv.Writer that lists each written key once.
type keyList struct {
	deletions kv.Batch
	isListed  map[string]bool
}

func newKeyList() *keyList { return &keyList{isListed: map[string]bool{}} }

func (l *keyList) Set(key, _ []byte) { l.Delete(key) }

func (l *keyList) Delete(key []byte) {
	if !l.isListed[string(key)] {
		l.isListed[string(key)] = true
		l.deletions.Delete(key)
	}
}

func (l *keyList) DeleteRange(bounds kv.Range) { l.deletions.DeleteRange(bounds) }
