package routing

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/bits"
)

// KeySize is the length of a routing key in bytes.
const KeySize = 16

// Key is the routing key of a bucket: an 8-byte hash of one shard of its
// account, followed by an 8-byte hash of the account and bucket names.
type Key [KeySize]byte

// MaxKey is the highest routing key. The zero Key is the lowest.
var MaxKey = joinKey(math.MaxUint64, math.MaxUint64)

// ParseKey converts the wire form of a routing key.
func ParseKey(encoded []byte) (Key, error) {
	if len(encoded) != KeySize {
		return Key{}, fmt.Errorf("routing key has %d bytes, expected %d", len(encoded), KeySize)
	}
	return Key(encoded), nil
}

func joinKey(high, low uint64) (key Key) {
	binary.BigEndian.PutUint64(key[:8], high)
	binary.BigEndian.PutUint64(key[8:], low)
	return key
}

func (k *Key) high() uint64 { return binary.BigEndian.Uint64(k[:8]) }
func (k *Key) low() uint64  { return binary.BigEndian.Uint64(k[8:]) }

// Compare orders keys as unsigned byte strings.
func (k Key) Compare(other Key) int {
	if order := cmp.Compare(k.high(), other.high()); order != 0 {
		return order
	}
	return cmp.Compare(k.low(), other.low())
}

// Next returns k+1. MaxKey wraps to the zero Key.
func (k Key) Next() Key {
	low, carry := bits.Add64(k.low(), 1, 0)
	return joinKey(k.high()+carry, low)
}

// Previous returns k-1. The zero Key wraps to MaxKey.
func (k Key) Previous() Key {
	low, borrow := bits.Sub64(k.low(), 1, 0)
	return joinKey(k.high()-borrow, low)
}

func (k Key) String() string { return hex.EncodeToString(k[:]) }
