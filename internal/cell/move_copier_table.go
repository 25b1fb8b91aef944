package cell

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage"
)

// scanBufferCount is how many batches of keys a tableScan may be ahead of their encoding.
const scanBufferCount = 8

var errScanIncomplete = errors.New("the scan of a table did not complete")

// tableScan reads and hashes the keys of one table on a goroutine of its own,
// because that takes as long as encoding them.
type tableScan struct {
	// Buffers circulate between the two channels, each of which can hold them all.
	filled, free chan kv.Batch

	// These are valid once filled is closed.
	cursor   string
	keyCount int64
	err      error
}

func (e *copier) copyTable(bounds kv.Range) error {
	scan := &tableScan{
		filled: make(chan kv.Batch, scanBufferCount),
		free:   make(chan kv.Batch, scanBufferCount),
		err:    errScanIncomplete,
	}
	for range scanBufferCount - 1 {
		scan.free <- nil
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	e.reader.startTask(&tasks, func() { e.runScan(ctx, scan, bounds) })

	table := e.reader.store.NewTableEncoder(e.WorkClass)
	if err := errors.Join(e.encodeScan(scan, table), table.Close()); err != nil {
		return err
	}
	// The journal comes as late as possible, because the destination cannot apply it
	// before it has begun the digests of the previous round.
	if err := e.copyJournal(); err != nil {
		return err
	}
	e.batch.TableChunk, e.batch.To.Cursor = table.TakeOutput(), scan.cursor
	e.batch.To.CopiedKeyCount += scan.keyCount
	return e.flushBatch()
}

// runScan uses the copier's view and digest, but not its batch.
func (e *copier) runScan(ctx context.Context, scan *tableScan, bounds kv.Range) {
	defer close(scan.filled)
	var buffer kv.Batch
	scan.cursor, scan.err = e.scanKeys(bounds, e.limits.TableSize, func(key, value []byte) error {
		scan.keyCount++
		e.digest.add(key, value)
		buffer.Set(key, value)
		if len(buffer) < e.limits.BatchSize {
			return nil
		}
		scan.filled <- buffer
		select {
		case next := <-scan.free:
			buffer = slices.Grow(next, e.limits.BatchSize)
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	if scan.err == nil {
		scan.filled <- buffer
	}
}

// encodeScan sends every chunk of table except the last.
func (e *copier) encodeScan(scan *tableScan, table *storage.TableEncoder) error {
	for buffer := range scan.filled {
		if err := table.AddKeys(buffer); err != nil {
			return err
		}
		scan.free <- buffer[:0]
		e.batch.CopiedSize += len(buffer)
		if e.batch.CopiedSize < e.limits.BatchSize {
			continue
		}
		e.batch.TableChunk = table.TakeOutput()
		if err := e.flushBatch(); err != nil {
			return err
		}
	}
	return scan.err
}
