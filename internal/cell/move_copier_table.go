package cell

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage"
)

// A table passes through three goroutines: one scans and hashes, one encodes, and the caller of copyTable sends.
const (
	// scanBufferCount is how many batches of keys a tableScan may be ahead of their encoding.
	scanBufferCount = 8
	// maxQueuedChunkCount is how many chunks a tableEncoding may be ahead of the stream.
	maxQueuedChunkCount = 8
)

var (
	errScanIncomplete     = errors.New("the scan of a table did not complete")
	errEncodingIncomplete = errors.New("the encoding of a table did not complete")
)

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

// tableChunk is the output of the encoder after it has received copiedSize more bytes of keys and values.
type tableChunk struct {
	data       []byte
	copiedSize int
}

// tableEncoding is the slowest stage of a copy, so it does not wait for the stream while chunks has room.
type tableEncoding struct {
	// chunks carries every chunk except lastChunk.
	chunks chan tableChunk

	// These are valid once chunks is closed.
	lastChunk tableChunk
	err       error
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
	encoding := &tableEncoding{chunks: make(chan tableChunk, maxQueuedChunkCount), err: errEncodingIncomplete}
	e.reader.startTask(&tasks, func() { e.runEncoding(ctx, encoding, scan) })

	for chunk := range encoding.chunks {
		e.batch.TableChunk = chunk.data
		e.batch.CopiedSize += chunk.copiedSize
		if err := e.flushBatch(); err != nil {
			return err
		}
	}
	if encoding.err != nil {
		return encoding.err
	}
	e.batch.CopiedSize += encoding.lastChunk.copiedSize
	// The journal comes as late as possible, because the destination cannot apply it
	// before it has begun the digests of the previous round.
	if err := e.copyJournal(); err != nil {
		return err
	}
	e.batch.TableChunk, e.batch.To.Cursor = encoding.lastChunk.data, scan.cursor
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

// runEncoding does not use the copier's batch.
func (e *copier) runEncoding(ctx context.Context, encoding *tableEncoding, scan *tableScan) {
	defer close(encoding.chunks)
	table := e.reader.store.NewTableEncoder(e.WorkClass)
	err := errors.Join(e.encodeScan(ctx, encoding, scan, table), table.Close())
	encoding.lastChunk.data, encoding.err = table.TakeOutput(), err
}

// encodeScan queues every chunk of table except the last.
func (e *copier) encodeScan(
	ctx context.Context, encoding *tableEncoding, scan *tableScan, table *storage.TableEncoder,
) error {
	copiedSize := 0
	for buffer := range scan.filled {
		if err := table.AddKeys(buffer); err != nil {
			return err
		}
		scan.free <- buffer[:0]
		if copiedSize += len(buffer); copiedSize < e.limits.BatchSize {
			continue
		}
		select {
		case encoding.chunks <- tableChunk{table.TakeOutput(), copiedSize}:
			copiedSize = 0
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	encoding.lastChunk.copiedSize = copiedSize
	return scan.err
}
