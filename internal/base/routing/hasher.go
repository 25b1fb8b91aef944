package routing

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"unsafe"

	"github.com/dchest/siphash"
)

const (
	// HashSeedSize is the length of a region's hash seed in bytes.
	HashSeedSize = 16
	// MaxShardsPerAccount bounds the number of cells that ListBuckets must ask.
	MaxShardsPerAccount = 64
)

// Hasher derives routing keys. It is keyed with a per-region seed, so a tenant
// cannot choose names that collide or that crowd one cell.
type Hasher struct {
	seed0, seed1     uint64
	shardsPerAccount uint64
}

// NewHasher returns the Hasher of a region. Its output is part of the stored
// format: every storage key contains a routing key.
func NewHasher(seed []byte, shardsPerAccount int) (Hasher, error) {
	if len(seed) != HashSeedSize {
		return Hasher{}, fmt.Errorf("hash seed has %d bytes, expected %d", len(seed), HashSeedSize)
	}
	if shardsPerAccount < 1 || shardsPerAccount > MaxShardsPerAccount {
		return Hasher{}, fmt.Errorf("shards per account is %d, expected 1 to %d", shardsPerAccount, MaxShardsPerAccount)
	}
	return Hasher{
		seed0:            binary.LittleEndian.Uint64(seed),
		seed1:            binary.LittleEndian.Uint64(seed[8:]),
		shardsPerAccount: uint64(shardsPerAccount),
	}, nil
}

// Seed returns the seed that was passed to NewHasher.
func (h Hasher) Seed() []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, h.seed0), h.seed1)
}

// ShardsPerAccount returns the number of shards over which an account's buckets are spread.
func (h Hasher) ShardsPerAccount() int { return int(h.shardsPerAccount) }

// Key returns the routing key of a bucket. It does not allocate.
func (h Hasher) Key(account, bucket string) Key {
	accountKey := h.deriveAccountKey(account)
	bucketHash := siphash.Hash(accountKey[0], accountKey[1], viewBytes(bucket))
	return joinKey(hashShard(accountKey, bucketHash%h.shardsPerAccount), bucketHash)
}

// AccountSpans returns the sorted spans that hold every bucket of account.
func (h Hasher) AccountSpans(account string) []Span {
	accountKey := h.deriveAccountKey(account)
	spans := make([]Span, h.shardsPerAccount)
	for shard := range h.shardsPerAccount {
		high := hashShard(accountKey, shard)
		spans[shard] = Span{First: joinKey(high, 0), Last: joinKey(high, math.MaxUint64)}
	}
	slices.SortFunc(spans, CompareStarts)
	return slices.Compact(spans)
}

// deriveAccountKey returns the SipHash key for the names inside account.
// Chaining keys avoids concatenating the account and bucket names.
func (h Hasher) deriveAccountKey(account string) [2]uint64 {
	key0, key1 := siphash.Hash128(h.seed0, h.seed1, viewBytes(account))
	return [2]uint64{key0, key1}
}

func hashShard(accountKey [2]uint64, shard uint64) uint64 {
	return siphash.Hash(accountKey[0], accountKey[1]+1+shard, nil)
}

// viewBytes returns the bytes of text without a copy. They must not be modified.
func viewBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }
