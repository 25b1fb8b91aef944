package rangecache

import "github.com/vokara/cellindex/internal/base/kv"

// writeLogLength covers the writes that a busy store applies during a batch of reads.
const writeLogLength = 2048

// writeLog remembers the key ranges of the latest writes, so that a scan that a
// write has overtaken is not cached.
type writeLog struct {
	// writes is a ring buffer that has received count writes, in order of version.
	writes [writeLogLength]loggedWrite
	count  uint64
}

type loggedWrite struct {
	version uint64
	// bounds has an empty End if the write has the single key Start.
	bounds kv.Range
}

func (l *writeLog) addWrite(version uint64, start, end []byte) {
	write := &l.writes[l.count%writeLogLength]
	write.version = version
	write.bounds = kv.Range{Start: append(write.bounds.Start[:0], start...), End: append(write.bounds.End[:0], end...)}
	l.count++
}

// findChanges returns ranges that cover every key in bounds that has changed
// after version. They are valid until the next addWrite.
func (l *writeLog) findChanges(bounds kv.Range, version uint64) (changed []kv.Range) {
	for age := range uint64(writeLogLength) {
		// An unused element has version 0. The subtraction may wrap, as the length is a power of two.
		switch write := &l.writes[(l.count-1-age)%writeLogLength]; {
		case write.version <= version:
			return changed
		case len(write.bounds.End) > 0:
			changed = append(changed, write.bounds)
		case bounds.Contains(write.bounds.Start):
			changed = append(changed, kv.Range{Start: write.bounds.Start, End: kv.Successor(write.bounds.Start)})
		}
	}
	return []kv.Range{bounds}
}
