package index

import (
	"cmp"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// rowsPerPause is the number of rows that a long scan reads between two calls of its PauseFunc.
const rowsPerPause = 4096

// A PauseFunc lets a long scan yield the processor. Its error ends the scan.
type PauseFunc func() error

// usageCounter computes a usage from the rows.
type usageCounter struct {
	bucket   *bucketReader
	pause    PauseFunc
	rowCount int
	counted  usage
}

// countUsage returns the usage of the object keys in part, which must lie in the partition.
func (b *bucketReader) countUsage(part routing.Span, pause PauseFunc) (usage, error) {
	c := usageCounter{bucket: b, pause: pause}
	countVersion := func(isLatest bool) func([]byte) error {
		scanned := &entry{isLatest: isLatest}
		return func(value []byte) error { return c.counted.countStoredEntry(scanned, value) }
	}
	for space, countRow := range map[keyspace]func(value []byte) error{
		currentKeyspace:    countVersion(true),
		historyKeyspace:    countVersion(false),
		uploadKeyspace:     c.countUpload,
		completionKeyspace: c.countCompletion,
	} {
		err := kv.Scan(b.reader, encodeSpanRange(space, part), func(_, value []byte) error {
			return cmp.Or(countRow(value), c.pauseIfDue())
		})
		if err != nil {
			return usage{}, err
		}
	}
	err := b.visitStreams(func(stream routing.Position) error { return c.countGarbage(stream, part) })
	return c.counted, err
}

func (c *usageCounter) pauseIfDue() error {
	if c.rowCount++; c.rowCount%rowsPerPause != 0 {
		return nil
	}
	return c.pause()
}

// countStoredEntry decodes value into scanned, whose isLatest says whether it is from the current keyspace.
func (u *usage) countStoredEntry(scanned *entry, value []byte) error {
	err := scanned.decode(value)
	if !scanned.isNullPointer {
		u.countEntry(scanned, +1)
	}
	return err
}

func (c *usageCounter) countUpload(value []byte) error {
	upload, err := decodeUpload(value)
	c.counted.add(&usage{uploadCount: 1, parts: upload.parts})
	return err
}

func (c *usageCounter) countCompletion([]byte) error {
	c.counted.completionCount++
	return nil
}

func (c *usageCounter) countGarbage(stream routing.Position, part routing.Span) error {
	bounds := encodeChunkRange(stream, 0, endOfChunks)
	return scanChunks(c.bucket.reader, bounds, func(_ sequence, chunk *garbageChunk, _ int) error {
		for _, item := range chunk.items {
			if item.hasKey() && isInKeyRange(item.key, part.StartKey, part.EndKey) {
				c.counted.garbage.add(item.records)
			}
		}
		return c.pauseIfDue()
	})
}
