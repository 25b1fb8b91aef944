package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
)

// backgroundRetryDelay separates the attempts of a failing flush or compaction,
// which Pebble repeats at once.
const backgroundRetryDelay = 500 * time.Millisecond

// classifyError makes Pebble's reports of damaged or missing files a kv.ErrCorruption.
func classifyError(err error) error {
	if err == nil || errors.Is(err, kv.ErrCorruption) {
		return err
	}
	if pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", kv.ErrCorruption, err)
	}
	return err
}

// health carries faults from Pebble's background goroutines to a store's callers.
//
// Corruption, failed reads, panics and failed writes of metadata fail the store until
// it is opened again: it opens no view, applies nothing and changes no file. A failed
// write of a table, as on a full disk, is retried, and reaches only a caller that
// waits for a flush or a compaction.
type health struct {
	// failed ends with the first permanent fault as its cause.
	failed context.Context
	fail   context.CancelCauseFunc
	// closing ends when Store.Close begins.
	closing    context.Context
	beginClose context.CancelFunc

	// flushErrors holds the error of the last flush, if that failed.
	flushErrors chan error
	// compactionErr is nil unless the last compaction failed with an I/O error.
	compactionErr  atomic.Pointer[error]
	isRetryDelayed atomic.Bool
}

func newHealth() *health {
	h := &health{flushErrors: make(chan error, 1)}
	h.failed, h.fail = context.WithCancelCause(context.Background())
	h.closing, h.beginClose = context.WithCancel(context.Background())
	return h
}

func (h *health) getFailure() error {
	if h.failed.Err() == nil {
		return nil
	}
	return context.Cause(h.failed)
}

// containPanic must be deferred by each method that Pebble calls to access a file. Pebble's
// goroutines do not recover, so a panic would end the process and all its other stores.
//
// A caller of Pebble may defer it only if the callee unlocks during a panic, as DB.Metrics does not.
func (h *health) containPanic(err *error) {
	if value := recover(); value != nil {
		*err = fmt.Errorf("panic in the store: %v\n%s", value, debug.Stack())
		h.fail(*err)
	}
}

func (h *health) delayRetry() { h.isRetryDelayed.Store(true) }

func (h *health) waitForRetry() {
	wasRetryDelayed := h.isRetryDelayed.Swap(false)
	if wasRetryDelayed {
		concurrent.Sleep(h.closing, backgroundRetryDelay)
	}
}

// waitForRetryIfFailed precedes each read. Pebble reads a damaged table again without a pause,
// until the store is closed.
func (h *health) waitForRetryIfFailed() {
	if h.isRetryDelayed.Load() && h.getFailure() != nil {
		h.waitForRetry()
	}
}

// recordReadError returns err, the result of opening or reading a file. An I/O error or a truncated
// table fails the store: Pebble would retry without a pause and forever, and a leader would keep
// failing the calls that another replica can answer. A lack of descriptors only delays the retry.
func (h *health) recordReadError(err error) error {
	switch {
	case errors.Is(err, fs.ErrNotExist): // Pebble decides whether the file must exist.
	case errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE):
		h.waitForRetry()
	case errors.Is(err, io.EOF): // Pebble reads only within the size that the table had.
		h.fail(fmt.Errorf("%w: a table is truncated: %w", kv.ErrCorruption, err))
	case isIOError(err):
		h.fail(err)
	}
	return err
}

// recordFlush is called by one flush at a time. Pebble also reports an error
// for a flush that succeeds without output, so only I/O errors count.
func (h *health) recordFlush(err error) {
	h.clearFlushError()
	if isIOError(err) {
		h.flushErrors <- err
	}
}

func (h *health) recordCompaction(err error) {
	if isIOError(err) {
		h.compactionErr.Store(&err)
	} else {
		h.compactionErr.Store(nil)
	}
}

func isIOError(err error) bool {
	_, isErrno := errors.AsType[syscall.Errno](err)
	return isErrno
}

func (h *health) clearFlushError() {
	select {
	case <-h.flushErrors: //nolint:errcheck // A later attempt supersedes it.
	default:
	}
}

// waitForFlush waits until flushed is closed or the next attempt fails.
func (h *health) waitForFlush(flushed <-chan struct{}) error {
	h.clearFlushError()
	select {
	case err := <-h.flushErrors:
		return fmt.Errorf("flush memtable: %w", err)
	case <-flushed:
	case <-h.failed.Done():
	}
	return h.getFailure()
}
