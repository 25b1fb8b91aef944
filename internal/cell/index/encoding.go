package index

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrCorrupt is wrapped by the error for a stored key or value that cannot be decoded.
var ErrCorrupt = errors.New("corrupt index record")

func newCorruptionError(recordType string, encoded []byte) error {
	return fmt.Errorf("decode %s of %d bytes starting with %.64x: %w", recordType, len(encoded), encoded, ErrCorrupt)
}

func appendInteger[T ~int | ~int32 | ~int64 | ~uint64](buffer []byte, value T) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

// appendField appends value with a length prefix.
func appendField[T text](buffer []byte, value T) []byte {
	return append(appendInteger(buffer, len(value)), value...)
}

// decoder consumes a value. After a failure every read returns zero, so the
// caller checks once, at the end. Returned slices alias the value.
type decoder struct {
	remaining []byte
	failed    bool
}

func (d *decoder) fail() { d.remaining, d.failed = nil, true }

func (d *decoder) hasMore() bool { return len(d.remaining) > 0 }

func (d *decoder) readByte() byte {
	next := d.readBytes(1)
	if next != nil {
		return next[0]
	}
	return 0
}

func (d *decoder) readUnsigned() uint64 {
	value, size := binary.Uvarint(d.remaining)
	if size <= 0 {
		d.fail()
		return 0
	}
	d.remaining = d.remaining[size:]
	return value
}

func (d *decoder) readInteger() int64 { return int64(d.readUnsigned()) }

func (d *decoder) readSequence() sequence { return sequence(d.readUnsigned()) }

func (d *decoder) readBytes(size uint64) []byte {
	if size > uint64(len(d.remaining)) {
		d.fail()
		return nil
	}
	value := d.remaining[:size:size]
	d.remaining = d.remaining[size:]
	return value
}

func (d *decoder) readField() []byte { return d.readBytes(d.readUnsigned()) }

func (d *decoder) readString() string { return string(d.readField()) }

func (d *decoder) readRemainder() []byte { return d.readBytes(uint64(len(d.remaining))) }

// finish returns an error unless the reads consumed exactly encoded.
func (d *decoder) finish(recordType string, encoded []byte) error {
	if d.failed || d.hasMore() {
		return newCorruptionError(recordType, encoded)
	}
	return nil
}
