package kv

import (
	"bytes"
	"errors"
)

// Range is the half-open key interval [Start, End).
type Range struct {
	Start, End []byte
}

// AllKeys returns the Range of all valid keys. No key starts with byte 0xff,
// so every Range has a finite End.
func AllKeys() Range {
	return Range{Start: []byte{0x00}, End: []byte{0xff}}
}

// PrefixRange returns the Range of the keys that start with prefix.
func PrefixRange(prefix []byte) Range {
	return Range{Start: prefix, End: PrefixEnd(prefix)}
}

// PrefixEnd returns the smallest key after all keys that start with prefix.
func PrefixEnd(prefix []byte) []byte {
	for length := len(prefix); length > 0; length-- {
		if prefix[length-1] != 0xff {
			end := bytes.Clone(prefix[:length])
			end[length-1]++
			return end
		}
	}
	return AllKeys().End
}

// Successor returns the smallest key after key.
func Successor(key []byte) []byte {
	return append(key[:len(key):len(key)], 0)
}

// GetKeyspace returns the first byte of key, or 0 if it is empty.
func GetKeyspace(key []byte) int {
	if len(key) == 0 {
		return 0
	}
	return int(key[0])
}

// Contains reports whether key is in the range.
func (r Range) Contains(key []byte) bool {
	return bytes.Compare(r.Start, key) <= 0 && bytes.Compare(key, r.End) < 0
}

// IsEmpty reports whether the range contains no key.
func (r Range) IsEmpty() bool {
	return bytes.Compare(r.Start, r.End) >= 0
}

// Intersect returns the keys that are in both ranges. The result may be empty.
func (r Range) Intersect(other Range) Range {
	if bytes.Compare(other.Start, r.Start) > 0 {
		r.Start = other.Start
	}
	if bytes.Compare(other.End, r.End) < 0 {
		r.End = other.End
	}
	return r
}

// ErrStopScan is returned by a Scan callback to end the scan without an error.
var ErrStopScan = errors.New("stop scan")

// Scan calls visit for each key in bounds, in order, until visit returns an
// error. The arguments of visit are valid only during the call.
func Scan(reader Reader, bounds Range, visit func(key, value []byte) error) error {
	iterator, err := reader.NewIterator(bounds)
	if err != nil {
		return err
	}
	for valid := iterator.SeekGE(bounds.Start); valid; valid = iterator.Next() {
		if err = visit(iterator.Key(), iterator.Value()); err != nil {
			break
		}
	}
	if closeErr := iterator.Close(); closeErr != nil || errors.Is(err, ErrStopScan) {
		return closeErr
	}
	return err
}

// ReadKeyspaces returns writes that reproduce keyspaces, which must be small.
func ReadKeyspaces(reader Reader, keyspaces []byte) (writes Batch, _ error) {
	for _, keyspace := range keyspaces {
		err := Scan(reader, PrefixRange([]byte{keyspace}), func(key, value []byte) error {
			writes.Set(key, value)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return writes, nil
}
