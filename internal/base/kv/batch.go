package kv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
)

// ErrMalformedBatch reports bytes that are not a valid Batch encoding.
var ErrMalformedBatch = errors.New("malformed batch")

// OperationKind identifies a write. The values are part of the log format.
type OperationKind byte

// The kinds of Operation.
const (
	OperationSet         OperationKind = 1
	OperationDelete      OperationKind = 2
	OperationDeleteRange OperationKind = 3
	OperationTableChunk  OperationKind = 4
	OperationIngestTable OperationKind = 5
)

// Operation is one write of a Batch. Its slices alias the Batch.
type Operation struct {
	Kind OperationKind
	// Key is the written key, the start of the deleted range, or an encoded Table.
	Key []byte
	// Value is set for OperationSet and OperationTableChunk.
	Value []byte
	// End is the exclusive end of the range of an OperationDeleteRange.
	End []byte
}

// ApplyTo performs the operation on writer. It ignores tables and their chunks,
// which only a store can apply.
func (o Operation) ApplyTo(writer Writer) {
	switch o.Kind {
	case OperationSet:
		writer.Set(o.Key, o.Value)
	case OperationDelete:
		writer.Delete(o.Key)
	case OperationDeleteRange:
		writer.DeleteRange(Range{Start: o.Key, End: o.End})
	}
}

// Batch is an encoded sequence of writes: the effects that a log entry
// carries. A later write overrides an earlier one. The zero value is empty,
// *Batch is a Writer, and the concatenation of two batches is a batch.
//
// Each write is its OperationKind followed by its one or two byte strings,
// each preceded by a uvarint length.
type Batch []byte

// Set appends a write of key.
func (b *Batch) Set(key, value []byte) {
	*b = appendString(appendString(append(*b, byte(OperationSet)), key), value)
}

// Delete appends a deletion of key.
func (b *Batch) Delete(key []byte) {
	*b = appendString(append(*b, byte(OperationDelete)), key)
}

// DeleteRange appends a deletion of every key in bounds, unless bounds is empty.
func (b *Batch) DeleteRange(bounds Range) {
	if bounds.IsEmpty() {
		return
	}
	*b = appendString(appendString(append(*b, byte(OperationDeleteRange)), bounds.Start), bounds.End)
}

// All iterates over the writes in order. If the encoding is invalid, the last
// pair holds an error that wraps ErrMalformedBatch.
func (b Batch) All() iter.Seq2[Operation, error] {
	return func(yield func(Operation, error) bool) {
		for remaining := b; len(remaining) > 0; {
			operation, next, ok := decodeOperation(remaining)
			if !ok {
				yield(Operation{}, fmt.Errorf("%w: invalid operation of kind %d at offset %d of %d",
					ErrMalformedBatch, remaining[0], len(b)-len(remaining), len(b)))
				return
			}
			if !yield(operation, nil) {
				return
			}
			remaining = next
		}
	}
}

// AllValid is All for a batch that is known to be valid.
func (b Batch) AllValid() iter.Seq[Operation] {
	return func(yield func(Operation) bool) {
		for remaining := b; len(remaining) > 0; {
			operation, next, ok := decodeOperation(remaining)
			if !ok {
				panic(fmt.Errorf("%w: at offset %d of %d", ErrMalformedBatch, len(b)-len(remaining), len(b)))
			}
			if !yield(operation) {
				return
			}
			remaining = next
		}
	}
}

// DecodeFirst returns the first write of a batch that is not empty, and whether it is valid.
func (b Batch) DecodeFirst() (_ Operation, isValid bool) {
	first, _, isValid := decodeOperation(b)
	return first, isValid
}

// ApplyTo performs the writes on writer in order. After an error, writer has
// received the writes that precede the malformed one.
func (b Batch) ApplyTo(writer Writer) error {
	for operation, err := range b.All() {
		if err != nil {
			return err
		}
		operation.ApplyTo(writer)
	}
	return nil
}

func decodeOperation(data []byte) (operation Operation, remaining []byte, ok bool) {
	operation.Kind = OperationKind(data[0])
	operation.Key, remaining, ok = cutString(data[1:])
	if !ok {
		return Operation{}, nil, false
	}
	switch operation.Kind {
	case OperationSet, OperationTableChunk:
		operation.Value, remaining, ok = cutString(remaining)
	case OperationDelete:
	case OperationIngestTable:
		ok = len(operation.Key) == encodedTableSize
	case OperationDeleteRange:
		operation.End, remaining, ok = cutString(remaining)
		ok = ok && !Range{Start: operation.Key, End: operation.End}.IsEmpty()
	default:
		ok = false
	}
	return operation, remaining, ok
}

func appendString(data, value []byte) []byte {
	return append(binary.AppendUvarint(data, uint64(len(value))), value...)
}

func cutString(data []byte) (value, remaining []byte, ok bool) {
	length, headerSize := binary.Uvarint(data)
	if headerSize <= 0 || length > uint64(len(data)-headerSize) {
		return nil, nil, false
	}
	end := headerSize + int(length)
	return data[headerSize:end:end], data[end:], true
}
