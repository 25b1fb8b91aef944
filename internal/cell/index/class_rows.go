package index

import (
	"cmp"
	"maps"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// A partition whose classBreakdown has overflowed has one row for each storage class. The migration counts its
// versions into them while writes continue. An operation that changes the usage without naming the versions discards
// the rows, so no split, merge, import or repair waits for a count.
//
// Invariant: the rows count exactly the versions whose storage key precedes classRowCursor, and none has only zeros.

// classRowsProtocolVersion is the first that stores the rows.
const classRowsProtocolVersion = peerpb.ProtocolV6

// finalClassCursor follows every storage key.
const finalClassCursor = "\xff"

// maxClassRowsPerStep bounds the rows that one step of the count writes.
const maxClassRowsPerStep = 64

// needsClassRows is false during an import, whose versions are stored but not yet in the usage.
func (r *bucketRecord) needsClassRows() bool {
	return r.usage.classes.isOverflowed && r.classRowCursor != finalClassCursor && r.exists && r.isClassCountFinished()
}

func (b *bucketReader) encodeClassRowPrefix() []byte {
	return classRowLayout.encodePartitionKey(b.getStart())
}

func (b *bucketWriter) discardClassRows() {
	if b.classRowCursor != "" {
		b.writer.DeleteRange(kv.PrefixRange(b.encodeClassRowPrefix()))
		b.classRowCursor, b.modified = "", true
	}
}

func decodeClassRow(class string, value []byte) (classTotals, error) {
	d := decoder{remaining: value}
	counted := classTotals{class, d.readTotals(), d.readTotals()}
	return counted, d.finish("class row", value)
}

// addToClassRow adds sign times change to the row of its class.
func (b *bucketWriter) addToClassRow(change classTotals, sign int64) error {
	storageKey, sum := append(b.encodeClassRowPrefix(), change.class...), classTotals{}
	value, found, err := b.reader.Get(storageKey)
	if found {
		sum, err = decodeClassRow(change.class, value)
	}
	if err != nil {
		return err
	}
	if sum.addMultiple(&change, sign); sum.isZero() {
		b.writer.Delete(storageKey)
	} else {
		b.set(storageKey, sum.noncurrent.encode(sum.current.encode(b.valueBuffer)))
	}
	return nil
}

// getClassTotals returns zeros for an entry that is no version with content.
func (e *entry) getClassTotals() classTotals {
	switch {
	case e.isDeleteMarker || e.isNullPointer:
		return classTotals{}
	case e.isLatest:
		return classTotals{class: e.getStorageClass(), current: totals{1, e.size}}
	default:
		return classTotals{class: e.getStorageClass(), noncurrent: totals{1, e.size}}
	}
}

// updateClassRows follows a change of one version.
func (b *bucketWriter) updateClassRows(key string, change *versionChange) error {
	if change.importedUsage != nil {
		b.discardClassRows()
	}
	if b.classRowCursor == "" {
		return nil
	}
	addEntry := func(target *entry, sign int64) error {
		if target == nil || target.isDeleteMarker || !b.precedesCursor(key, target, b.classRowCursor) {
			return nil
		}
		return b.addToClassRow(target.getClassTotals(), sign)
	}
	return cmp.Or(addEntry(change.after, +1), addEntry(change.before, -1))
}

// scanClassRowStep returns the totals of up to maxRowCount rows from classRowCursor on, and the next cursor.
func (b *bucketReader) scanClassRowStep(
	maxRowCount int,
) (byClass map[string]classTotals, rowCount int, nextCursor string, err error) {
	byClass = map[string]classTotals{}
	isFull := func() bool { return rowCount == maxRowCount || len(byClass) == maxClassRowsPerStep }
	nextCursor, err = b.scanEntriesFrom(b.classRowCursor, isFull, func(scanned *entry, value []byte) error {
		rowCount++
		if err := scanned.decode(value); err != nil {
			return err
		}
		if counted := scanned.getClassTotals(); !counted.isZero() {
			earlier := byClass[counted.class]
			counted.addMultiple(&earlier, +1)
			byClass[counted.class] = counted
		}
		return nil
	})
	return byClass, rowCount, cmp.Or(nextCursor, finalClassCursor), err
}

// planClassRows is planClassCount for the rows.
func (p *migrationPlanner) planClassRows() error {
	if !p.mayCountClassRows() {
		return nil
	}
	byClass, rowCount, _, err := p.bucket.scanClassRowStep(max(p.remaining.ScanCount/classCountCost, 1))
	p.planned.countedRowCount = rowCount + 1
	p.remaining.ScanCount -= rowCount * classCountCost
	for class := range byClass {
		p.countWrite(len(class))
	}
	return err
}

func (p *migrationPlanner) mayCountClassRows() bool {
	return p.protocolVersion >= classRowsProtocolVersion && p.bucket.needsClassRows()
}

// countClassRows advances classRowCursor by up to maxRowCount rows.
func (b *bucketWriter) countClassRows(maxRowCount int) error {
	if maxRowCount == 0 || !b.needsClassRows() {
		return nil
	}
	byClass, _, nextCursor, err := b.scanClassRowStep(maxRowCount)
	if err != nil {
		return err
	}
	if b.classRowCursor == "" { // A repair can leave the rows of an earlier partition with this start.
		b.writer.DeleteRange(kv.PrefixRange(b.encodeClassRowPrefix()))
	}
	b.classRowCursor, b.modified = nextCursor, true
	for _, class := range slices.Sorted(maps.Keys(byClass)) {
		if err := b.addToClassRow(byClass[class], +1); err != nil {
			return err
		}
	}
	return nil
}

// listClassRows returns nil beyond MaxStorageClassCount, because a part of them would be a wrong division.
func (b *bucketReader) listClassRows() (list []classTotals, _ error) {
	prefix := b.encodeClassRowPrefix()
	err := kv.Scan(b.reader, kv.PrefixRange(prefix), func(storageKey, value []byte) error {
		if len(list) == cellindexv1.MaxStorageClassCount {
			list = nil
			return kv.ErrStopScan
		}
		counted, err := decodeClassRow(string(storageKey[len(prefix):]), value)
		list = append(list, counted)
		return err
	})
	return list, err
}
