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
func (l *Log) VerifyFiles(ctx context.Context, limiter *rate.Limiter) error {
	l.mu.RLock()
	segments := slices.Clone(l.segments)
	l.mu.RUnlock()
	for _, target := range segments {
		err := l.verifySegment(ctx, target, limiter)
		if errors.Is(err, os.ErrNotExist) || errors.Is(err, io.EOF) {
			err = fmt.Errorf("%w: %w", kv.ErrCorruption, err)
		}
		// Truncate may have recycled the file during the read.
		if _, isLive := l.getSyncedSize(target); err != nil && isLive {
			return fmt.Errorf("verify %s: %w", l.getSegmentPath(target.sequence), err)
		}
	}
	return nil
}

func (l *Log) getSyncedSize(target *segment) (size int64, isLive bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return target.size, target.sequence >= l.segments[0].sequence
}

func (l *Log) verifySegment(ctx context.Context, target *segment, limiter *rate.Limiter) error {
	size, _ := l.getSyncedSize(target)
	if size == headerSize {
		return nil // addSegment lists a segment before it has its header and its name.
	}
	file, err := scrubio.Open(ctx, l.fs, l.getSegmentPath(target.sequence), limiter)
	if err != nil {
		return err
	}
	defer file.Close()
	content := make([]byte, size)
	if _, err := file.ReadAt(content, 0); err != nil {
		return err
	}
	if _, err := decodeSegmentHeader(content); err != nil {
		return err
	}
	for offset := headerSize; offset < len(content); {
		payload, valid := decodeRecord(content[offset:], target.header.Salt)
		if !valid {
			return newInvalidRecordError(int64(offset))
		}
		offset += recordHeaderSize + len(payload)
	}
	return nil
}
