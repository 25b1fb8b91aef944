package storage

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/memtable"
	"github.com/vokara/cellindex/internal/storage/rangecache"
)

const (
	// A scan is costly if it takes maxUncachedStepCount steps more than two per row. The range cache then saves
	// more than it spends on writes, at any rate of them.
	maxUncachedStepCount = 256
	stepsPerSeek         = 64
)

// scanIterator is the kv.Iterator of a View. It merges the memtables with the tables, and reports
// runs of tombstones.
type scanIterator struct {
	view *View
	// sources and tables are nil after Close. The reference keeps the memtables even if view is closed.
	sources           *readSources
	bounds            kv.Range
	active, frozen    memtable.Cursor
	hasRangeDeletions bool
	tables            *tableScan
	// tableState is pebble.IterAtLimit if tables must step before its next use.
	tableState pebble.IterValidityState

	// written is the cursor with the next write, or nil. limit is the successor of its key, or nil.
	// tables stops there, because it could cross any number of tombstones that the scan does not need.
	written            *memtable.Cursor
	limit, limitBuffer []byte

	key, value []byte
	isValid    bool

	// start is the argument of the first SeekGE.
	start                            []byte
	callCount, seekCount, writeCount int
	// ranges, unless it is nil, is told if the scan was costly.
	ranges *rangecache.Partition
	// isStopped means that the scan has exceeded the view's budget.
	isStopped bool
}

func (v *View) newScanIterator(bounds kv.Range) (*scanIterator, error) {
	sources := v.state.sources
	if !sources.tryAcquire() {
		return nil, errViewClosed // v is a paced reader.
	}
	keys := slices.Concat(bounds.Start, bounds.End) // The caller may reuse their memory.
	bounds = kv.Range{Start: keys[:len(bounds.Start)], End: keys[len(bounds.Start):]}
	i := &scanIterator{view: v, sources: sources, bounds: bounds, tables: newTableScan(sources, bounds, &v.budget)}
	if sources.tables == nil || v.pacer != nil {
		i.tables.switchToIterator()
	}
	prepareToBlock := v.store.engine.config.Loop.PrepareToBlock
	i.active.Open(&v.state.memtables[0], i.bounds, prepareToBlock)
	i.frozen.Open(&v.state.memtables[1], i.bounds, prepareToBlock)
	i.hasRangeDeletions = i.active.HasRangeDeletions() || i.frozen.HasRangeDeletions()
	return i, nil
}

func (i *scanIterator) Key() []byte   { return i.key }
func (i *scanIterator) Value() []byte { return i.value }

func (i *scanIterator) SeekGE(key []byte) bool {
	if i.start == nil {
		i.start = bytes.Clone(key)
	}
	i.seekCount++
	if bytes.Compare(key, i.bounds.Start) < 0 {
		key = i.bounds.Start
	}
	i.active.SeekGE(key)
	i.frozen.SeekGE(key)
	i.selectWrite()
	i.tableState = i.tables.seekGE(key, i.limit)
	return i.Next()
}

func (i *scanIterator) Next() bool {
	i.callCount++
	for i.isValid = false; !i.isValid; {
		i.positionTables()
		order := 1
		switch {
		case i.tableState == pebble.IterValid && i.written == nil:
			order = -1
		case i.tableState == pebble.IterValid:
			order = bytes.Compare(i.tables.key, i.written.Key)
		case i.written == nil || i.tables.getError() != nil:
			return false
		}
		if order <= 0 {
			i.tableState = pebble.IterAtLimit
		}
		if order < 0 {
			i.key, i.value, i.isValid = i.tables.key, i.tables.value, true
		} else {
			i.takeWrite()
		}
	}
	return true
}

// positionTables moves tables to its next key that no range deletion of a memtable hides, or to limit.
func (i *scanIterator) positionTables() {
	if i.tableState == pebble.IterAtLimit {
		i.tableState = i.tables.next(i.limit)
	}
	for i.hasRangeDeletions && i.tableState == pebble.IterValid {
		end := i.active.FindDeletionEnd(i.tables.key)
		if end == nil {
			end = i.frozen.FindDeletionEnd(i.tables.key)
		}
		if end == nil {
			return
		}
		i.tableState = i.tables.seekGE(end, i.limit)
	}
}

// takeWrite moves the cursors past the next write, which becomes the current row unless it is deleted.
func (i *scanIterator) takeWrite() {
	i.key, i.value = i.written.Key, i.written.Value
	isHidden := i.written == &i.frozen && i.active.FindDeletionEnd(i.key) != nil
	if !isHidden {
		i.view.budget.countKey()
	}
	i.isValid = i.written.State == memtable.Present && !isHidden
	i.writeCount++
	if i.written == &i.active && i.frozen.State != memtable.Unwritten && bytes.Equal(i.frozen.Key, i.key) {
		i.frozen.Next()
	}
	i.written.Next()
	i.selectWrite()
}

func (i *scanIterator) selectWrite() {
	i.written, i.limit = nil, nil
	if i.active.State != memtable.Unwritten {
		i.written = &i.active
	}
	if i.frozen.State != memtable.Unwritten && (i.written == nil || bytes.Compare(i.frozen.Key, i.active.Key) < 0) {
		i.written = &i.frozen
	}
	if i.written != nil {
		i.limitBuffer = append(append(i.limitBuffer[:0], i.written.Key...), 0)
		i.limit = i.limitBuffer
	}
}

// countSteps includes the deleted and overwritten keys that the scan has passed.
func (i *scanIterator) countSteps() int { return i.tables.countSteps() + i.writeCount }

func (i *scanIterator) Close() error {
	if i.sources == nil {
		return nil
	}
	stepCount := i.countSteps()
	if i.ranges != nil && (i.isStopped || stepCount+i.seekCount*stepsPerSeek > 2*i.callCount+maxUncachedStepCount) {
		i.ranges.RecordCostlyScan(i.bounds, i.start)
	}
	// The end of the tombstones is unknown after a stop.
	if !i.isStopped && stepCount > i.callCount*maxStepsPerKey+minTombstoneRunLength {
		end := i.bounds.End
		if i.isValid {
			end = kv.Successor(i.key)
		}
		i.view.store.sweeper.requestSweep(kv.Range{Start: i.start, End: end})
	}
	err := i.tables.close()
	i.view.store.releaseSources(i.sources)
	i.sources, i.tables = nil, nil
	if i.isStopped {
		return cmp.Or(err, kv.ErrScanLimit)
	}
	return err
}
