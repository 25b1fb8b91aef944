package index

import (
	"github.com/vokara/cellindex/internal/base/kv"
)

// A bucket with legacyRows has no counters per storage class. The migration counts its versions in the order of
// their storage keys, while writes continue.
//
// Invariant: a version is counted in its own class if its storage key precedes classCursor, and otherwise in the
// empty class. Each step reads its rows inside the log entry, so it depends on no earlier view.

// initialClassCursor precedes every storage key.
const initialClassCursor = "\x00"

// classCountCost is the number of scanned rows that a counted one is charged as, because it delays other writes.
const classCountCost = 4

// isClassCountFinished reports whether every version is counted in its own class.
func (r *bucketRecord) isClassCountFinished() bool {
	return r.rows != legacyRows && r.classCursor == ""
}

// isMigrated reports whether PlanMigration has no work for the record, other than needsClassRows.
func (r *bucketRecord) isMigrated() bool { return r.rows == orderedRows && r.classCursor == "" }

func (r *bucketRecord) hasClassCounters() bool {
	return r.isClassCountFinished() && !r.usage.classes.isOverflowed
}

// getCountedClass returns the class in which the stored target is counted.
func (b *bucketReader) getCountedClass(key string, target *entry) string {
	if b.rows == legacyRows || (b.classCursor != "" && !b.precedesCursor(key, target, b.classCursor)) {
		return ""
	}
	return target.getStorageClass()
}

func (b *bucketReader) precedesCursor(key string, target *entry, cursor string) bool {
	return string(b.encodeEntryKey(key, target)) < cursor
}

// restartUnfinishedClassCount follows a change that has replaced all counters of versions.
func (r *bucketRecord) restartUnfinishedClassCount() {
	if r.isClassCountFinished() {
		return
	}
	if r.usage.classes = (classBreakdown{}); r.rows != legacyRows {
		r.classCursor = initialClassCursor
	}
}

// countClasses advances classCursor by up to maxRowCount rows. It waits for the end of an import, whose rows
// are stored but not yet in the usage.
func (b *bucketReader) countClasses(maxRowCount int) (rowCount int, isWaiting bool, _ error) {
	if !b.exists {
		if record, err := b.readImport(); err != nil || record.isIncomplete() {
			return 0, true, err
		}
	}
	var counted usage
	isFull := func() bool { return rowCount == maxRowCount }
	nextCursor, err := b.scanEntriesFrom(b.classCursor, isFull, func(scanned *entry, value []byte) error {
		rowCount++
		return counted.countStoredEntry(scanned, value)
	})
	if err != nil {
		return 0, false, err
	}
	b.classCursor = nextCursor
	b.usage.addVersions(&usage{current: counted.current, noncurrent: counted.noncurrent}, -1)
	b.usage.addVersions(&counted, +1)
	return rowCount, false, nil
}

// scanEntriesFrom visits the partition's entries from the storage key cursor on. It returns the storage key before
// which isFull has ended the scan, or "". Only the isLatest of scanned is set.
func (b *bucketReader) scanEntriesFrom(
	cursor string, isFull func() bool, visit func(scanned *entry, value []byte) error,
) (nextCursor string, _ error) {
	for _, space := range [...]keyspace{currentKeyspace, historyKeyspace} {
		bounds, scanned := b.encodeRows(space), &entry{isLatest: space == currentKeyspace}
		bounds = bounds.Intersect(kv.Range{Start: []byte(cursor), End: bounds.End})
		if bounds.IsEmpty() || nextCursor != "" || b.usage.countVersions() == 0 {
			continue
		}
		err := kv.Scan(b.reader, bounds, func(storageKey, value []byte) error {
			if isFull() {
				nextCursor = string(storageKey)
				return kv.ErrStopScan
			}
			return visit(scanned, value)
		})
		if err != nil {
			return "", err
		}
	}
	return nextCursor, nil
}

// planClassCount sets planned.countedRowCount. Its scan also loads the blocks that the log entry will read.
func (p *migrationPlanner) planClassCount() error {
	b := &p.bucket
	if b.isClassCountFinished() {
		return p.planClassRows()
	}
	rowCount, isWaiting, err := b.countClasses(max(p.remaining.ScanCount/classCountCost, 1))
	if !isWaiting {
		p.planned.countedRowCount = rowCount + 1
		p.remaining.ScanCount -= rowCount * classCountCost
	}
	return err
}

func (b *bucketWriter) applyClassCount(maxRowCount int) error {
	if maxRowCount == 0 || b.classCursor == "" {
		return nil
	}
	b.modified = true
	_, _, err := b.countClasses(maxRowCount)
	return err
}
