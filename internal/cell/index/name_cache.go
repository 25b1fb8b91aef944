package index

import (
	"encoding/binary"
	"hash/maphash"
	"sync/atomic"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

const nameCacheSlotCount = 1 << 13

// nameCache remembers names that a stored bucket record has confirmed, so that
// a GET need not read the record: a current version implies that its bucket
// exists, and only a routing key collision remains to be excluded. A record's
// names never change.
//
// An incomplete import has versions without a bucket. They arrive as tables, or by a move, which raises the span's
// epoch. An entry is therefore valid only for views with the same tables, and for one partition at one epoch.
//
// It is direct-mapped and holds 64-bit fingerprints under a secret seed.
type nameCache [nameCacheSlotCount]atomic.Uint64

type boundNames struct {
	start           routing.Position
	endKey          string
	account, bucket string
	spanEpoch       routing.Epoch
	ingestionEpoch  uint64
}

func bindNames(view kv.Reader, partition routing.Span, epoch routing.Epoch, account, bucket string) boundNames {
	return boundNames{partition.Start(), partition.EndKey, account, bucket, epoch, kv.GetIngestionEpoch(view)}
}

var fingerprintSeed = maphash.MakeSeed()

func (c *nameCache) findSlot(names boundNames) (slot *atomic.Uint64, fingerprint uint64) {
	bucketHash := binary.BigEndian.Uint64(names.start.Key[8:])
	if names.start.ObjectKey != "" {
		bucketHash += maphash.String(fingerprintSeed, names.start.ObjectKey)
	}
	return &c[bucketHash%nameCacheSlotCount], maphash.Comparable(fingerprintSeed, names)
}

func (c *nameCache) contains(names boundNames) bool {
	slot, fingerprint := c.findSlot(names)
	return slot.Load() == fingerprint
}

func (c *nameCache) add(names boundNames) {
	slot, fingerprint := c.findSlot(names)
	slot.Store(fingerprint)
}
