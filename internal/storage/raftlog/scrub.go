package raftlog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/time/rate"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/scrubio"
)

// VerifyFiles reads every synced record, which otherwise only the next Open would
// do. Damage is an error that wraps kv.ErrCorruption. It never delays the writer.
// Damage to the journal is repaired instead.
func (l *Log) VerifyFiles(ctx context.Context, limiter *rate.Limiter) error {
	l.journal.repairFiles(ctx, limiter)
	l.mu.RLock()
	segments := slices.Clone(l.segments)
	l.mu.RUnlock()
	for _, target := range segments {
		err := l.verifySegment(ctx, target, limiter)
		if errors.Is(err, os.ErrNotExist) || errors.Is(err, io.EOF) {
			err = fmt.Errorf("%w: %w", kv.ErrCorruption, err)
		}
		// Truncate may have recycled the file during the read.
		if _, isLive := l.getExtent(target); err != nil && isLive {
			return fmt.Errorf("verify %s: %w", l.getSegmentPath(target.sequence), err)
		}
	}
	return nil
}

func (l *Log) verifySegment(ctx context.Context, target *segment, limiter *rate.Limiter) error {
	synced, _ := l.getExtent(target)
	file, err := scrubio.Open(ctx, l.fs, l.getSegmentPath(target.sequence), limiter)
	if err != nil {
		return err
	}
	defer file.Close()
	content := make([]byte, synced.size)
	// The file may end before the tail, which is in a slot.
	count, err := file.ReadAt(content, 0)
	if err != nil && (int64(count) < synced.getTailOffset() || !errors.Is(err, io.EOF)) {
		return err
	}
	header, err := decodeSegmentHeader(content)
	if err != nil {
		return err
	}
	if current, _ := l.getExtent(target); current.size != synced.size {
		content = content[:synced.getTailOffset()] // The slots changed during the read.
	} else if _, _, err := restoreTail(content, header); err != nil {
		return err
	}
	for offset := header.getRecordsOffset(); offset < int64(len(content)); {
		payload, valid := decodeRecord(content[offset:], target.header.Salt)
		if !valid {
			return newInvalidRecordError(offset)
		}
		offset += int64(recordHeaderSize + len(payload))
	}
	return nil
}
