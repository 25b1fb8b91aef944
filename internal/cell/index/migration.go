package index

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// The migration takes each bucket from legacyRows through mixedRows to orderedRows. PlanMigration scans a view
// outside the log, and ApplyMigration renames the rows that still exist.
//
// Invariant: with mixedRows, a bucket that has no legacy row never gets one. A view without any therefore proves
// the end. That the scan has visited every owner proves nothing, because writes move owners behind its cursor.

// migrationRecord is the progress of a bucket with mixedRows. The zero value is not stored.
type migrationRecord struct {
	// cursor is the storage key at which the scan continues.
	cursor []byte
	// abandoned holds the uploads of canceled imports, whose parts have no owner.
	abandoned []sequenceRange
}

// sequenceRange includes both ends.
type sequenceRange struct {
	first, last sequence
}

func (r *migrationRecord) encode() (encoded []byte) {
	if len(r.cursor)+len(r.abandoned) == 0 {
		return nil
	}
	encoded = appendField(encoded, r.cursor)
	for _, uploads := range r.abandoned {
		encoded = appendInteger(appendInteger(encoded, uploads.first), uploads.last)
	}
	return encoded
}

func (r *migrationRecord) isAbandoned(upload sequence) bool {
	return slices.ContainsFunc(r.abandoned, func(s sequenceRange) bool { return s.first <= upload && upload <= s.last })
}

func (b *bucketReader) readMigration() (record migrationRecord, _ error) {
	encoded, found, err := b.reader.Get(migrationLayout.encodePartitionKey(b.getStart()))
	if !found {
		return record, err
	}
	d := decoder{remaining: encoded}
	for record.cursor = d.readField(); d.hasMore(); {
		record.abandoned = append(record.abandoned, sequenceRange{d.readSequence(), d.readSequence()})
	}
	return record, d.finish("migration record", encoded)
}

// abandonUploads makes the migration delete the ordered parts of uploads.
func (b *bucketWriter) abandonUploads(uploads sequenceRange) error {
	record, err := b.readMigration()
	record.cursor, record.abandoned = nil, append(record.abandoned, uploads)
	b.writer.Set(migrationLayout.encodePartitionKey(b.getStart()), record.encode())
	b.rows, b.modified = mixedRows, true
	return err
}

// MigrationStep is a bounded number of writes for consecutive buckets.
type MigrationStep struct {
	buckets []bucketMigration
	// Remaining is the span for the next step, or nil. Buckets before it may still need a later round.
	Remaining *routing.Span
}

// IsEmpty reports whether the step need not be applied.
func (s *MigrationStep) IsEmpty() bool { return len(s.buckets) == 0 }

// bucketMigration is one bucket's share of a step.
type bucketMigration struct {
	start routing.Position
	// The step applies only to a bucket that still has storedRows and the encoded storedRecord.
	storedRows, nextRows     rowEncoding
	storedRecord, nextRecord []byte

	renamedRows                        []rowKeys
	expiredCompletions, abandonedParts [][]byte
	// countedRowCount limits the rows by which the step advances a count of classes. That needs no condition.
	countedRowCount int
}

func (m *bucketMigration) changesRows() bool {
	return len(m.renamedRows)+len(m.expiredCompletions)+len(m.abandonedParts)+m.countedRowCount > 0 ||
		m.nextRows != m.storedRows
}

// ApplyMigration performs a step that was planned from an earlier state of the same history. Like those of
// Evaluate, its effects are complete only after Flush.
func (e *Evaluator) ApplyMigration(transaction kv.Transaction, protocolVersion uint32, step *MigrationStep) error {
	if protocolVersion < orderedRowsProtocolVersion {
		return newProtocolVersionError("the migration", orderedRowsProtocolVersion)
	}
	for i := range step.buckets {
		bucket, err := e.loadRecord(transaction, step.buckets[i].start)
		if err == nil {
			err = bucket.applyMigration(&step.buckets[i])
		}
		if err == nil {
			err = bucket.applyClassCount(step.buckets[i].countedRowCount)
		}
		if err == nil && protocolVersion >= classRowsProtocolVersion {
			err = bucket.countClassRows(step.buckets[i].countedRowCount)
		}
		if err != nil {
			return fmt.Errorf("migrate routing key %v: %w", step.buckets[i].start, err)
		}
	}
	return nil
}

func (b *bucketWriter) applyMigration(m *bucketMigration) error {
	recordKey := migrationLayout.encodePartitionKey(b.getStart())
	stored, _, err := b.reader.Get(recordKey)
	if err != nil || b.rows != m.storedRows || !bytes.Equal(stored, m.storedRecord) {
		return err
	}
	for _, keys := range m.renamedRows {
		value, found, err := b.reader.Get(keys.legacy)
		if err != nil {
			return err
		}
		if found {
			keys.setRow(b.writer, value)
		}
	}
	for _, storageKey := range m.expiredCompletions {
		_, found, err := b.reader.Get(storageKey)
		if err != nil {
			return err
		}
		if found {
			b.writer.Delete(storageKey)
			b.usage.completionCount--
		}
	}
	for _, storageKey := range m.abandonedParts {
		b.writer.Delete(storageKey)
	}
	if m.nextRecord != nil {
		b.writer.Set(recordKey, m.nextRecord)
	} else if stored != nil {
		b.writer.Delete(recordKey)
	}
	if b.rows == legacyRows {
		b.classCursor = initialClassCursor
	}
	b.rows, b.modified = m.nextRows, true
	return nil
}

// IsOrderedByObjectKey reports whether every bucket in span has finished the migration, and has no garbage of
// format version 1, which names no key. Only then can a bucket be divided at an object key.
func IsOrderedByObjectKey(view kv.Reader, span routing.Span) (bool, error) {
	isOrdered, bucket := true, bucketReader{reader: view}
	err := kv.Scan(view, encodeSpanRange(bucketKeyspace, span), func(storageKey, value []byte) error {
		if err := bucket.decodeScanned(storageKey, value); err != nil {
			return err
		}
		hasKeylessGarbage, err := bucket.hasKeylessGarbage()
		if isOrdered = bucket.rows == orderedRows && !hasKeylessGarbage; !isOrdered {
			return cmp.Or(err, kv.ErrStopScan)
		}
		return err
	})
	return isOrdered && err == nil, err
}

// hasKeylessGarbage reads only the oldest item, because those without a key precede all others.
func (b *bucketReader) hasKeylessGarbage() (isFound bool, _ error) {
	if b.usage.garbage.count == 0 || b.hasBeenSplit {
		return false, nil
	}
	err := kv.Scan(b.reader, encodeChunkRange(b.getStart(), 0, endOfChunks), func(_, value []byte) error {
		var oldest garbageChunk
		err := oldest.decode(value)
		isFound = len(oldest.items) > 0 && !oldest.items[0].hasKey()
		return cmp.Or(err, kv.ErrStopScan)
	})
	return isFound, err
}
