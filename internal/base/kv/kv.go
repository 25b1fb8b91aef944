// Package kv declares the ordered key-value interfaces that separate state
// machines from storage and replication. It performs no I/O.
package kv

import "errors"

// ErrCorruption is the class of errors that report damaged durable data. The
// Raft log and the store wrap it; detect it with errors.Is. A replica that
// gets it must be rebuilt from its peers.
var ErrCorruption = errors.New("corrupt data")

// Reader reads keys in unsigned byte order. A Reader is not safe for
// concurrent use.
type Reader interface {
	// Get returns the value of key, and does not retain key. The caller may retain the value
	// and must not modify it. A read error is never reported as found == false.
	Get(key []byte) (value []byte, found bool, err error)

	// NewIterator returns an unpositioned iterator over bounds.
	NewIterator(bounds Range) (Iterator, error)
}

// Iterator scans a Range forward. Key and Value are valid until the next
// positioning call.
type Iterator interface {
	// SeekGE moves to the first key at or after key and reports whether one exists.
	SeekGE(key []byte) bool
	// Next moves to the following key and reports whether one exists.
	Next() bool
	Key() []byte
	Value() []byte
	// Close returns the first read error. A scan's result is valid only if
	// Close returns nil, because an error also makes SeekGE and Next return false.
	Close() error
}

// Writer buffers writes. Each method copies its arguments.
type Writer interface {
	Set(key, value []byte)
	Delete(key []byte)
	DeleteRange(bounds Range)
}

// Transaction is a Writer whose reads include its own writes. Its writes take
// effect atomically or not at all.
type Transaction interface {
	Reader
	Writer
}
