package kv

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const checksumSize = 8

// AppendChecksum returns a copy of content with a trailing checksum.
func AppendChecksum(content []byte) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(content), xxhash.Sum64(content))
}

// VerifyChecksum reverses AppendChecksum. Its error wraps ErrCorruption.
func VerifyChecksum(stored []byte) ([]byte, error) {
	contentSize := len(stored) - checksumSize
	if contentSize < 0 {
		return nil, fmt.Errorf("%w: size is %d bytes, expected at least %d", ErrCorruption, len(stored), checksumSize)
	}
	actual, expected := xxhash.Sum64(stored[:contentSize]), binary.BigEndian.Uint64(stored[contentSize:])
	if actual != expected {
		return nil, fmt.Errorf("%w: checksum is %#x, expected %#x", ErrCorruption, actual, expected)
	}
	return stored[:contentSize], nil
}
