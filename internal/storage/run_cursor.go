package storage

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/prefetch"
)

// maxAdjacentBlockCount ends the work of a runCursor before a scan needs the readahead of Pebble's iterator.
const maxAdjacentBlockCount = 32

// runCursor visits the records of one tableRun within bounds, straight from their data blocks.
type runCursor struct {
	// state is keyUnwritten after the last record. It is keyUndecided if only Pebble's iterator can continue:
	// after an error, in a long scan, and in a table with a range deletion or without a loaded blockIndex.
	state lookupResult
	// key and value are valid until the cursor moves.
	key, value []byte
	// age orders the cursors that have the same key. The newest run has the lowest.
	age int

	run    tableRun
	bounds kv.Range
	// table is that of run[tableIndex], and end the lower of its end and that of bounds.
	tableIndex int
	table      *openedTable
	end        []byte

	block              indexedBlock
	records            colblk.DataBlockIter
	adjacentBlockCount int
	// While isSeeking, the cursor has opened block, and finishMove must search it for seekKey.
	isSeeking bool
	seekKey   []byte
}

// beginSeek requires a key that does not precede bounds, and retains it until finishMove. The block reaches
// the CPU's caches meanwhile, so the caller should begin the seeks of all cursors first.
func (c *runCursor) beginSeek(key []byte) {
	c.adjacentBlockCount, c.isSeeking = 0, false
	c.enterTable(c.run.search(key), key)
}

// finishMove sets the state after beginSeek, enterTable or enterBlock.
func (c *runCursor) finishMove() {
	for c.isSeeking {
		c.isSeeking = false
		if record := c.records.SeekGE(c.seekKey, 0); record != nil {
			c.setRecord(record.K.UserKey, record.InPlaceValue(), interpretKind(record.Kind()))
		} else {
			c.enterNextBlock()
		}
	}
}

// enterTable begins a move to the first record from key on, in run[tableIndex] or a later table.
func (c *runCursor) enterTable(tableIndex int, key []byte) {
	if tableIndex == len(c.run) || bytes.Compare(c.run[tableIndex].Start, c.bounds.End) >= 0 {
		c.state = keyUnwritten
		return
	}
	bounded := &c.run[tableIndex]
	scanned := bounded.Intersect(kv.Range{Start: key, End: c.bounds.End})
	table := bounded.reader.open()
	if table == nil || table.overlapsDeletedRange(scanned) {
		c.state = keyUndecided
		return
	}
	if table != c.table {
		c.block = indexedBlock{}
	}
	c.tableIndex, c.table, c.end = tableIndex, table, scanned.End
	c.enterBlock(scanned.Start, func(index blockIndex) indexedBlock {
		found, _ := index.findBlock(scanned.Start)
		return found
	})
}

// enterBlock begins a move to the first record from key on, in the block that findBlock selects or a later one.
func (c *runCursor) enterBlock(key []byte, findBlock func(blockIndex) indexedBlock) {
	var found indexedBlock
	switch {
	case !c.table.index.useIfLoaded(func(index []byte) { found = findBlock(index) }):
		c.run[c.tableIndex].reader.recordIndexMiss(c.table)
		c.state = keyUndecided
	case found.Length == 0:
		c.enterNextTable()
	case found == c.block:
		c.isSeeking, c.seekKey = true, key
	case c.table.openBlock(&c.records, found.Handle) != nil:
		c.state = keyUndecided
	default:
		prefetch.LoadBytes(c.records.Handle().BlockData())
		c.block, c.isSeeking, c.seekKey = found, true, key
	}
}

func (c *runCursor) enterNextTable() { c.enterTable(c.tableIndex+1, c.bounds.Start) }

func (c *runCursor) enterNextBlock() {
	c.adjacentBlockCount++
	if c.adjacentBlockCount > maxAdjacentBlockCount {
		c.state = keyUndecided
		return
	}
	c.enterBlock(nil, func(index blockIndex) indexedBlock { return index.findNextBlock(c.block) })
}

// next requires a current record.
func (c *runCursor) next() {
	if record := c.records.Next(); record != nil {
		c.setRecord(record.K.UserKey, record.InPlaceValue(), interpretKind(record.Kind()))
	} else {
		c.enterNextBlock()
	}
	c.finishMove()
}

func (c *runCursor) setRecord(key, value []byte, state lookupResult) {
	c.key, c.value, c.state = key, value, state
	if bytes.Compare(key, c.end) >= 0 {
		c.enterNextTable()
	}
}

func (c *runCursor) precedes(other *runCursor) bool {
	order := bytes.Compare(c.key, other.key)
	return order < 0 || order == 0 && c.age < other.age
}

// close releases the block, and keeps only the memory for keys.
func (c *runCursor) close() {
	_ = c.records.Close() // It cannot fail.
	c.run, c.table, c.value, c.seekKey = nil, nil, nil, nil
}
