package index

import (
	"bytes"
	"cmp"
	"errors"
	"time"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// MigrationLimits end a step. It can exceed each by the share of one row or garbage chunk.
type MigrationLimits struct {
	// WriteCount counts the changed rows, and WriteSize their keys and values.
	WriteCount, WriteSize int
	// ScanCount counts the rows that the plan reads outside the log.
	ScanCount int
}

func (l MigrationLimits) isExhausted() bool { return min(l.WriteCount, l.WriteSize, l.ScanCount) <= 0 }

// seekCost is the number of scanned rows that take as long as a lookup.
const seekCost = 8

// migrationPlanner builds one MigrationStep.
type migrationPlanner struct {
	protocolVersion uint32
	remaining       MigrationLimits
	// spanTime has the meaning of bucketWriter.spanTime.
	spanTime time.Duration
	bucket   bucketReader
	planned  bucketMigration
}

// PlanMigration returns the next step for the buckets in span, all of which view must hold.
// spanTime must not exceed the difference of Scope.Time and Scope.SkippedTime for any later write.
func PlanMigration(
	view kv.Reader, span routing.Span, spanTime time.Duration, protocolVersion uint32, limits MigrationLimits,
) (*MigrationStep, error) {
	p := migrationPlanner{
		remaining: limits, spanTime: spanTime, protocolVersion: protocolVersion, bucket: bucketReader{reader: view},
	}
	step := &MigrationStep{}
	continueAtBucket := func() {
		step.Remaining = cmp.Or(step.Remaining, new(routing.NewSpan(p.bucket.getStart(), span.End())))
	}
	return step, kv.Scan(view, encodeSpanRange(bucketKeyspace, span), func(storageKey, value []byte) error {
		if err := p.bucket.decodeScanned(storageKey, value); err != nil {
			return err
		}
		if p.isFull() {
			continueAtBucket()
			return kv.ErrStopScan
		}
		if p.bucket.isMigrated() && !p.mayCountClassRows() {
			p.remaining.ScanCount--
			return nil
		}
		hasCursor, err := p.planBucket()
		if err == nil {
			err = p.planClassCount()
		}
		if p.planned.changesRows() || !bytes.Equal(p.planned.storedRecord, p.planned.nextRecord) {
			step.buckets = append(step.buckets, p.planned)
			p.countWrite(len(value) + len(p.planned.nextRecord))
		}
		if p.remaining.ScanCount -= 4 * seekCost; hasCursor || p.planned.changesRows() {
			continueAtBucket()
		}
		return err
	})
}

func (p *migrationPlanner) isFull() bool { return p.remaining.isExhausted() }

func (p *migrationPlanner) countWrite(size int) {
	p.remaining.WriteCount--
	p.remaining.WriteSize -= size
}

// planBucket sets planned, and reports whether a limit has interrupted its scan.
func (p *migrationPlanner) planBucket() (hasCursor bool, _ error) {
	b := &p.bucket
	record, err := b.readMigration()
	p.planned = bucketMigration{
		start: b.getStart(), storedRows: b.rows, nextRows: mixedRows, storedRecord: record.encode(),
	}
	if b.rows == orderedRows {
		p.planned.nextRows = orderedRows
	}
	if err != nil || b.rows != mixedRows {
		return false, err // With legacyRows, writes can add such rows until this step is applied.
	}
	hasOwnedRows, err := b.hasOwnedLegacyRows()
	switch {
	case err != nil:
	case len(record.abandoned) > 0:
		if record.cursor, err = p.addAbandonedParts(&record); record.cursor == nil {
			record.abandoned = nil
		}
	case hasOwnedRows:
		record.cursor, err = p.addOwnedRows(record.cursor)
	default:
		record.cursor, err = nil, p.addExpiredCompletions()
	}
	p.planned.nextRecord = record.encode()
	return record.cursor != nil, err
}

// hasOwnedLegacyRows ignores completions, which can outlive every record that names their object key.
func (b *bucketReader) hasOwnedLegacyRows() (bool, error) {
	isFound, err := hasRows(b.reader, legacyPartLayout.encodeRange(b.routingKey))
	if isFound || err != nil {
		return isFound, err
	}
	bounds := legacyReleaseLayout.encodeRange(b.routingKey)
	bounds.End = deliveryLayout.encodeKey(b.routingKey) // Every release precedes it, because of its kind.
	err = kv.Scan(b.reader, bounds, func(storageKey, _ []byte) error {
		isFound = legacyReleaseLayout.matchesKey(storageKey) && !importReceiptLayout.matchesKey(storageKey)
		if isFound {
			return kv.ErrStopScan
		}
		return nil
	})
	return isFound, err
}

// addExpiredCompletions ends the migration if no legacy completion remains.
func (p *migrationPlanner) addExpiredCompletions() error {
	b := &p.bucket
	hasCompletions, err := hasRows(b.reader, legacyCompletionLayout.encodeRange(b.routingKey))
	if err != nil || !hasCompletions {
		p.planned.nextRows = orderedRows
		return err
	}
	p.planned.expiredCompletions, err = b.listExpiredLegacyCompletions(p.spanTime, p.remaining.WriteCount)
	p.remaining.WriteCount -= len(p.planned.expiredCompletions)
	return err
}

// scanFromCursor calls visit for the bucket's rows of space, from cursor on. It returns the key at which
// to continue, or nil at the end. visit returns kv.ErrStopScan to be called again for the same row.
func (p *migrationPlanner) scanFromCursor(
	space keyspace, cursor []byte, visit func(storageKey, value []byte) error,
) (next []byte, _ error) {
	bounds := p.bucket.encodeRows(space)
	if bounds = bounds.Intersect(kv.Range{Start: cursor, End: bounds.End}); bounds.IsEmpty() {
		return nil, nil
	}
	err := kv.Scan(p.bucket.reader, bounds, func(storageKey, value []byte) error {
		err := kv.ErrStopScan
		if !p.isFull() {
			p.remaining.ScanCount--
			err = visit(storageKey, value)
		}
		if errors.Is(err, kv.ErrStopScan) {
			next = bytes.Clone(storageKey)
		}
		return err
	})
	return next, err
}

func (p *migrationPlanner) addAbandonedParts(record *migrationRecord) (next []byte, _ error) {
	return p.scanFromCursor(partKeyspace, record.cursor, func(storageKey, _ []byte) error {
		uploadKey := storageKey[:len(storageKey)-partNumberSize]
		_, upload, err := decodeShiftedKey(nil, uploadKey)
		if err == nil && record.isAbandoned(sequence(upload)) {
			p.planned.abandonedParts = append(p.planned.abandonedParts, bytes.Clone(storageKey))
			p.countWrite(len(storageKey))
		}
		return err
	})
}

// addOwnedRows scans the records that name an object key. An owner that a write moves to an earlier
// storage key is found by the next pass.
func (p *migrationPlanner) addOwnedRows(cursor []byte) (next []byte, err error) {
	spaces := []keyspace{currentKeyspace, historyKeyspace, uploadKeyspace, garbageKeyspace}
	hasParts, err := hasRows(p.bucket.reader, legacyPartLayout.encodeRange(p.bucket.routingKey))
	if !hasParts {
		spaces = []keyspace{garbageKeyspace}
	}
	for i := 0; err == nil && next == nil && i < len(spaces); i++ {
		next, err = p.scanFromCursor(spaces[i], cursor, p.addOwner)
	}
	return next, err
}

func (p *migrationPlanner) addOwner(storageKey, value []byte) (err error) {
	var upload sequence
	switch storageKey[0] {
	case garbageKeyspace:
		return p.addGarbageChunk(storageKey, value)
	case uploadKeyspace:
		var decoded uploadRecord
		decoded, err = decodeUpload(value)
		upload = decoded.sequence
	default:
		var decoded version
		err = decoded.decode(value)
		upload = decoded.upload
	}
	key := storageKey[keyPrefixSize:]
	if err == nil && upload != 0 && storageKey[0] != currentKeyspace {
		key, _, err = decodeShiftedKey(nil, storageKey)
	}
	if err != nil || upload == 0 {
		return err
	}
	return p.addPartSet(string(key), upload)
}

func (p *migrationPlanner) addGarbageChunk(storageKey, value []byte) error {
	var chunk garbageChunk
	_, number, err := decodeChunkKey(storageKey)
	err = cmp.Or(err, chunk.decode(value))
	for i := 0; err == nil && i < len(chunk.items); i++ {
		item := &chunk.items[i]
		if item.hasKey() {
			err = p.addRowIfStored(p.bucket.encodeReleaseKeys(newRelease(string(item.key), number, item)))
		}
		if err == nil && item.upload != 0 {
			err = p.addPartSet(string(item.key), item.upload)
		}
	}
	return err
}

// addPartSet adds the completion and the parts of upload, and then its manifest; see the invariant of partSet.
func (p *migrationPlanner) addPartSet(key string, upload sequence) error {
	if key != "" {
		if err := p.addRowIfStored(p.bucket.encodeCompletionKeys(key, upload)); err != nil {
			return err
		}
	}
	parts := p.bucket.openParts(key, upload)
	legacyParts := parts
	legacyParts.rows = legacyRows
	var stop error
	err := legacyParts.scanRows(1, func(number int32, value []byte) error {
		stop = p.addRow(parts.encodeKeys(number), value)
		return stop
	})
	if err := cmp.Or(err, stop); err != nil {
		return err
	}
	return p.addRowIfStored(parts.encodeKeys(manifestPartNumber))
}

func (p *migrationPlanner) addRowIfStored(keys rowKeys) error {
	p.remaining.ScanCount -= seekCost
	value, found, err := p.bucket.reader.Get(keys.legacy)
	if !found {
		return err
	}
	return p.addRow(keys, value)
}

// addRow returns kv.ErrStopScan at a limit of writes. It ignores ScanCount, so a step that repeats an owner
// always gets beyond the rows that are renamed already.
func (p *migrationPlanner) addRow(keys rowKeys, value []byte) error {
	if min(p.remaining.WriteCount, p.remaining.WriteSize) <= 0 {
		return kv.ErrStopScan
	}
	p.planned.renamedRows = append(p.planned.renamedRows, keys)
	p.countWrite(len(keys.legacy) + len(keys.ordered) + len(value))
	return nil
}
